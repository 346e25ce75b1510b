#include "go_asm.h"
#include "textflag.h"

// HALF lists at DI the places of the heights of half a row that lie in their ranges, and counts the other readings.
#define HALF(offset, lanes, least, sizes, first, outside) \
	VMOVDQU64     offset(SI), Z0;             \
	VPSUBW        least, Z0, Z1;              \
	VPCMPUW       $1, sizes, Z1, lanes, K3;   \
	VPTESTMW      Z0, Z0, lanes, K4;          \
	KANDND        K4, K3, K4;                 \
	VPSUBW        Z15, outside, K4, outside;  \
	VPANDD        Z14, Z0, Z0;                \
	VPADDW        first, Z0, Z0;              \
	VPCOMPRESSW.Z Z0, K3, Z1;                 \
	VMOVDQU64     Z1, (DI);                   \
	KMOVD         K3, AX;                     \
	POPCNTL       AX, AX;                     \
	LEAQ          (DI)(AX*2), DI

// WIDEN adds 16 narrow counts to those outside.
#define WIDEN(y, offset) \
	VPMOVZXWD y, Z0;                                       \
	VPADDD    (BeyondCounts_Outside+offset)(R8), Z0, Z0;   \
	VMOVDQU32 Z0, (BeyondCounts_Outside+offset)(R8)

// ABOVE moves the lanes in AX up, and puts 16 earlier ones below them.
#define ABOVE(offset) \
	VPMULLD offset(SI), Z1, Z0;     \
	VPCMPD  $6, offset(DI), Z0, K1; \
	KMOVW   K1, BX;                 \
	SHLQ    $16, AX;                \
	ORQ     BX, AX

// ADD_LANES adds 16 lanes, as far as K1 has them, and moves that on.
#define ADD_LANES(offset) \
	VMOVDQU32.Z offset(SI), K1, Z0; \
	VPADDD      offset(DI), Z0, Z0; \
	VMOVDQU32   Z0, offset(DI);     \
	KSHIFTRQ    $16, K1, K1

// func beyondCountsKernel(c *BeyondCounts, rows *NarrowRow, n int, lanes uint64)
TEXT ·beyondCountsKernel(SB), NOSPLIT, $0-32
	MOVQ         c+0(FP), R8
	MOVQ         rows+8(FP), SI
	MOVQ         n+16(FP), CX
	KMOVQ        lanes+24(FP), K1
	KSHIFTRQ     $32, K1, K2
	VMOVDQU64    BeyondCounts_Least(R8), Z2
	VMOVDQU64    (BeyondCounts_Least+64)(R8), Z3
	VMOVDQU64    BeyondCounts_Sizes(R8), Z4
	VMOVDQU64    (BeyondCounts_Sizes+64)(R8), Z5
	VMOVDQU64    ·firstCounts(SB), Z6
	VMOVDQU64    ·firstCounts+64(SB), Z7
	VPXOR        X8, X8, X8
	VPXOR        X9, X9, X9
	VPTERNLOGD   $0xff, Z15, Z15, Z15
	VPSRLW       $8, Z15, Z14
	LEAQ         BeyondCounts_places(R8), DI
	MOVQ         DI, DX

row:
	HALF(0, K1, Z2, Z4, Z6, Z8)
	HALF(64, K2, Z3, Z5, Z7, Z9)
	ADDQ $128, SI
	DECQ CX
	JG   row

	WIDEN(Y8, 0)
	VEXTRACTI64X4 $1, Z8, Y8
	WIDEN(Y8, 64)
	WIDEN(Y9, 128)
	VEXTRACTI64X4 $1, Z9, Y9
	WIDEN(Y9, 192)

	// The list is padded with a place that means nothing.
	MOVQ $(const_Lanes*const_countsApart*0x0001000100010001), AX
	MOVQ AX, (DI)
	ADDQ $BeyondCounts_HeightCounts, R8

four:
	MOVWLZX (DX), AX
	MOVWLZX 2(DX), BX
	MOVWLZX 4(DX), CX
	MOVWLZX 6(DX), SI
	INCL    (R8)(AX*4)
	INCL    (R8)(BX*4)
	INCL    (R8)(CX*4)
	INCL    (R8)(SI*4)
	ADDQ    $8, DX
	CMPQ    DX, DI
	JB      four
	VZEROUPPER
	RET

// func beyondLanesKernel(r, bounds *Row, sign int32) (lanes uint64)
TEXT ·beyondLanesKernel(SB), NOSPLIT, $0-32
	MOVQ         r+0(FP), SI
	MOVQ         bounds+8(FP), DI
	MOVL         sign+16(FP), AX
	VPBROADCASTD AX, Z1
	ABOVE(192)
	ABOVE(128)
	ABOVE(64)
	ABOVE(0)
	MOVQ         AX, lanes+24(FP)
	VZEROUPPER
	RET

// func addLanesKernel(dst, r *Row, lanes uint64)
TEXT ·addLanesKernel(SB), NOSPLIT, $0-24
	MOVQ  dst+0(FP), DI
	MOVQ  r+8(FP), SI
	KMOVQ lanes+16(FP), K1
	ADD_LANES(0)
	ADD_LANES(64)
	ADD_LANES(128)
	ADD_LANES(192)
	VZEROUPPER
	RET
