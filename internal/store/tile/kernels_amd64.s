#include "textflag.h"

// kernels.go says what each kernel does. A row is eight vectors, and 256 bytes.

#define ROW 256

// EACH applies a macro to the offset and the register of each of a row's vectors.
#define EACH(do) do(0, Y0); do(32, Y1); do(64, Y2); do(96, Y3); do(128, Y4); do(160, Y5); do(192, Y6); do(224, Y7)

#define LOAD(at, v) VMOVDQU at(DI), v
#define STORE(at, v) VMOVDQU v, at(DI)

// Shifting by these puts each of eight nibbles at the top of its lane.
DATA  nibbleShifts<>+0(SB)/8, $0x000000180000001c
DATA  nibbleShifts<>+8(SB)/8, $0x0000001000000014
DATA  nibbleShifts<>+16(SB)/8, $0x000000080000000c
DATA  nibbleShifts<>+24(SB)/8, $0x0000000000000004
GLOBL nibbleShifts<>(SB), RODATA|NOPTR, $32

// PUT16 writes Y0 and Y1 plus the bias, passes so many bytes of input, and repeats a loop or returns.
#define PUT16(bytes, loop) \
	VPADDD  Y2, Y0, Y0;  \
	VPADDD  Y2, Y1, Y1;  \
	VMOVDQU Y0, (DI);    \
	VMOVDQU Y1, 32(DI);  \
	ADDQ    $bytes, SI;  \
	ADDQ    $64, DI;     \
	SUBQ    $16, CX;     \
	JG      loop;        \
	VZEROUPPER;          \
	RET

// func widenKernel(dst *int32, src *byte, n, width int, bias int32)
TEXT ·widenKernel(SB), NOSPLIT, $0-36
	MOVQ         dst+0(FP), DI
	MOVQ         src+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         width+24(FP), DX
	VBROADCASTSS bias+32(FP), Y2
	VMOVDQU      nibbleShifts<>(SB), Y3
	CMPQ         DX, $8
	JEQ          bytes
	JA           wider
	TESTQ        DX, DX
	JZ           none

nibbles:
	VPBROADCASTD (SI), Y0
	VPBROADCASTD 4(SI), Y1
	VPSLLVD      Y3, Y0, Y0
	VPSLLVD      Y3, Y1, Y1
	VPSRAD       $28, Y0, Y0
	VPSRAD       $28, Y1, Y1
	PUT16(8, nibbles)

none:
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	PUT16(0, none)

bytes:
	VPMOVSXBD (SI), Y0
	VPMOVSXBD 8(SI), Y1
	PUT16(16, bytes)

wider:
	CMPQ DX, $16
	JNE  words

halves:
	VPMOVSXWD (SI), Y0
	VPMOVSXWD 16(SI), Y1
	PUT16(32, halves)

words:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	PUT16(64, words)

// SPREAD moves the next changes to the lanes of one byte of the mask, and adds them. The table's entry
// serves twice: as the order of the changes, and as the sign that drops those of the other lanes.
#define SPREAD(at, v) \
	MOVBLZX (at/32)(SI), AX; \
	POPCNTL AX, BX;          \
	SHLL    $5, AX;          \
	VMOVDQU (R8)(AX*1), Y8;  \
	VPERMD  (DX), Y8, Y9;    \
	VPSIGND Y8, Y9, Y9;      \
	VPADDD  Y9, v, v;        \
	LEAQ    (DX)(BX*4), DX

#define CHANGE(at, v) VPADDD at(DX), v, v

// func expandKernel(rows *row, masks *byte, stride int, changes *int32, n int)
TEXT ·expandKernel(SB), NOSPLIT, $0-40
	MOVQ rows+0(FP), DI
	MOVQ masks+8(FP), SI
	MOVQ stride+16(FP), R9
	MOVQ changes+24(FP), DX
	MOVQ n+32(FP), CX
	LEAQ ·spread(SB), R8
	EACH(LOAD)

loop:
	CMPQ (SI), $-1
	JEQ  all
	EACH(SPREAD)

next:
	ADDQ $ROW, DI
	EACH(STORE)
	ADDQ R9, SI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

all:
	EACH(CHANGE)
	ADDQ $ROW, DX
	JMP  next

// KEEP32 adds the kept heights of four vectors to Y8, and leaves in a register a bit for each that is not 0.
// Packing keeps a height above 0, and Y13 undoes the way in which it mixes the lanes.
#define KEEP32(at, a, b, c, d, bits) \
	VPAND     at(SI), a, Y9;        \
	VPAND     (at+32)(SI), b, Y10;  \
	VPAND     (at+64)(SI), c, Y11;  \
	VPAND     (at+96)(SI), d, Y12;  \
	VPADDD    Y9, Y10, Y14;         \
	VPADDD    Y14, Y8, Y8;          \
	VPADDD    Y11, Y12, Y14;        \
	VPADDD    Y14, Y8, Y8;          \
	VPACKSSDW Y10, Y9, Y9;          \
	VPACKSSDW Y12, Y11, Y11;        \
	VPACKSSWB Y11, Y9, Y9;          \
	VPERMD    Y9, Y13, Y9;          \
	VPCMPGTB  Y15, Y9, Y9;          \
	VPMOVMSKB Y9, bits

DATA  packedOrder<>+0(SB)/8, $0x0000000400000000
DATA  packedOrder<>+8(SB)/8, $0x0000000500000001
DATA  packedOrder<>+16(SB)/8, $0x0000000600000002
DATA  packedOrder<>+24(SB)/8, $0x0000000700000003
GLOBL packedOrder<>(SB), RODATA|NOPTR, $32

// func sumRowsKernel(sums *int32, present *uint64, rows *row, n int, keep *row)
TEXT ·sumRowsKernel(SB), NOSPLIT, $0-40
	MOVQ    keep+32(FP), DI
	EACH(LOAD)
	MOVQ    sums+0(FP), DI
	MOVQ    present+8(FP), DX
	MOVQ    rows+16(FP), SI
	MOVQ    n+24(FP), CX
	VMOVDQU packedOrder<>(SB), Y13
	VPXOR   Y15, Y15, Y15

loop:
	VPXOR        Y8, Y8, Y8
	KEEP32(0, Y0, Y1, Y2, Y3, AX)
	KEEP32(128, Y4, Y5, Y6, Y7, BX)
	MOVL         AX, (DX)
	MOVL         BX, 4(DX)
	VEXTRACTI128 $1, Y8, X9
	VPADDD       X9, X8, X8
	VPSHUFD      $0x4e, X8, X9
	VPADDD       X9, X8, X8
	VPSHUFD      $0xb1, X8, X9
	VPADDD       X9, X8, X8
	VMOVD        X8, (DI)
	ADDQ         $4, DI
	ADDQ         $8, DX
	ADDQ         $ROW, SI
	DECQ         CX
	JNZ          loop
	VZEROUPPER
	RET
