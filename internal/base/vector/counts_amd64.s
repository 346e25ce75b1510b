#include "go_asm.h"
#include "textflag.h"

// Packing leaves the first two of each four counts in one half of a vector, and the last two in the other. Once
// its middle quarters have changed places, this order puts them back.
DATA  pairs<>+0(SB)/8, $0x0b0a030209080100
DATA  pairs<>+8(SB)/8, $0x0f0e07060d0c0504
GLOBL pairs<>(SB), RODATA|NOPTR, $16

// EIGHT leaves in a register the low 32 bits of what make gives for each of eight counts.
#define EIGHT(make, at, v) \
	make(at, v);      \
	make(at+32, Y4);  \
	VSHUFPS $0x88, Y4, v, v

// BYTES leaves in a register what make gives for each of 32 counts, as bytes that saturate.
#define BYTES(make, at, v) \
	EIGHT(make, at, v);       \
	EIGHT(make, at+64, Y1);   \
	EIGHT(make, at+128, Y2);  \
	EIGHT(make, at+192, Y3);  \
	VPACKSSDW Y1, v, v;       \
	VPACKSSDW Y3, Y2, Y2;     \
	VPACKSSWB Y2, v, v;       \
	VPERMQ    $0xd8, v, v;    \
	VPSHUFB   Y14, v, v

// BITS stores the signs of the bytes in Y1 and Y2.
#define BITS(result) \
	VPMOVMSKB Y1, AX;  \
	VPMOVMSKB Y2, BX;  \
	SHLQ      $32, BX; \
	ORQ       BX, AX;  \
	MOVQ      AX, result

// ABOVE stores which of the bytes in Y5 and Y6 are above those in Y7, and adds 1 to those.
#define ABOVE(result) \
	VPCMPGTB Y7, Y5, Y1; \
	VPCMPGTB Y7, Y6, Y2; \
	BITS(result);        \
	VPSUBB   Y8, Y7, Y7

#define SHORT(at, v) VSUBPD (at)(SI), Y15, v

// UPPER brings down the half of each count that has its exponent.
#define UPPER(at, v) VPSHUFD $0xb1, (at)(SI), v

// func shortKernel(counts *[64]float64, total float64, lanes uint64) (one, two, three, some uint64)
TEXT ·shortKernel(SB), NOSPLIT, $0-56
	MOVQ           counts+0(FP), SI
	VBROADCASTSD   total+8(FP), Y15
	VBROADCASTI128 pairs<>(SB), Y14
	BYTES(SHORT, 0, Y5)
	BYTES(UPPER, 0, Y9)
	MOVQ           lanes+16(FP), AX
	SHRQ           $32, AX
	JZ             compare
	BYTES(SHORT, 256, Y6)
	BYTES(UPPER, 256, Y10)

compare:
	VPXOR    Y7, Y7, Y7
	VPCMPEQB Y8, Y8, Y8
	VPCMPGTB Y7, Y9, Y1
	VPCMPGTB Y7, Y10, Y2
	BITS(some+48(FP))
	ABOVE(one+24(FP))
	ABOVE(two+32(FP))
	ABOVE(three+40(FP))
	VZEROUPPER
	RET

// func shortfallKernel(s *Shortfall, counts *float64, n int, slots float64, before, after *BucketLanes)
TEXT ·shortfallKernel(SB), NOSPLIT, $0-48
	MOVQ         s+0(FP), DI
	MOVQ         counts+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD slots+24(FP), Z12
	MOVQ         before+32(FP), R8
	MOVQ         after+40(FP), R9
	MOVQ         $0x3ff0000000000000, AX
	VPBROADCASTQ AX, Z13
	LEAQ         Shortfall_Totals(DI), DX
	XORL         AX, AX

loop:
	VMOVUPD  (SI), Z0
	VADDPD   (DX), Z0, Z1
	VMOVUPD  Z1, (DX)
	VPTESTMQ Z0, Z0, K3
	KMOVB    K3, Shortfall_Seen(DI)(AX*1)
	KMOVB    (R8)(AX*1), K1
	KMOVB    (R9)(AX*1), K2
	VADDPD   Z13, Z0, K1, Z0
	VADDPD   Z13, Z0, K2, Z0
	VCMPPD   $1, Z12, Z0, K3
	KMOVB    K3, Shortfall_Short(DI)(AX*1)
	ADDQ     $64, SI
	ADDQ     $64, DX
	INCL     AX
	SUBQ     $8, CX
	JG       loop
	VZEROUPPER
	RET
