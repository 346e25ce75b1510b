#include "go_asm.h"
#include "textflag.h"

#define ROW (4*const_Lanes)

// EACH applies a macro to each quarter of a row: its offset, two registers and a mask.
#define EACH(step) \
	step(0, Z0, Z4, K1);   \
	step(64, Z1, Z5, K2);  \
	step(128, Z2, Z6, K3); \
	step(192, Z3, Z7, K4)

#define LOAD(at, heights, changes, k) VMOVDQU32 at(AX), heights

#define DENSE(at, heights, changes, k) VPMOVSXBD (at/4)(SI), changes

// MASK takes the mask at R8, and leaves its number of bits in AX.
#define MASK \
	MOVQ    (R8), AX; \
	ANDQ    R10, AX;  \
	KMOVQ   AX, K1;   \
	POPCNTQ AX, AX

#define SPARSE \
	VMOVDQU8      (SI), Z4;   \
	VPEXPANDB.Z   Z4, K1, Z4; \
	VEXTRACTI32X4 $1, Z4, X5; \
	VEXTRACTI32X4 $2, Z4, X6; \
	VEXTRACTI32X4 $3, Z4, X7; \
	VPMOVSXBD     X4, Z4;     \
	VPMOVSXBD     X5, Z5;     \
	VPMOVSXBD     X6, Z6;     \
	VPMOVSXBD     X7, Z7

#define RISE(at, heights, changes, k) \
	VPADDD    at(BX), changes, changes;  \
	VPADDD    changes, heights, heights; \
	VMOVDQU32 heights, at(DI)

#define FALL(at, heights, changes, k) \
	VPADDD    at(BX), changes, changes;  \
	VPSUBD    changes, heights, heights; \
	VMOVDQU32 heights, at(DI)

// NEXT moves on by a row in some direction, and repeats a loop or returns.
#define NEXT(move, pointer, loop) \
	move R9, pointer; \
	move $ROW, BX;    \
	move $ROW, DI;    \
	DECQ CX;          \
	JNZ  loop;        \
	VZEROUPPER;       \
	RET

// func wideHeightsKernel(t *Tile, first, known *Row, n int, back bool)
TEXT ·wideHeightsKernel(SB), NOSPLIT, $0-33
	MOVQ    t+0(FP), DX
	MOVQ    first+8(FP), DI
	MOVQ    known+16(FP), AX
	MOVQ    n+24(FP), CX
	MOVBLZX back+32(FP), R12
	EACH(LOAD)

	// R13 is the first row whose changes are needed, and R9 how far apart rows lie.
	MOVQ  Tile_rows(DX), R13
	DECQ  R13
	IMULQ R12, R13
	MOVQ  R13, BX
	SHLQ  $8, BX
	LEAQ  Tile_patches(DX)(BX*1), BX
	MOVQ  Tile_changes(DX), SI
	MOVQ  Tile_lanes(DX), R9
	CMPB  Tile_dense(DX), $0
	JNE   dense
	CMPQ  (Tile_masks+8)(DX), $0
	JNE   sparse
	LEAQ  ·noChanges(SB), SI
	XORL  R9, R9

dense:
	IMULQ R9, R13
	ADDQ  R13, SI
	TESTL R12, R12
	JNZ   denseBack

denseOn:
	EACH(DENSE)
	EACH(RISE)
	NEXT(ADDQ, SI, denseOn)

denseBack:
	EACH(DENSE)
	EACH(FALL)
	NEXT(SUBQ, SI, denseBack)

sparse:
	MOVQ            Tile_steps(DX), AX
	VBROADCASTI32X4 (AX), Z7
	MOVL            $15, AX
	VPBROADCASTB    AX, Z6
	MOVQ            (Tile_changes+8)(DX), R8
	XORL            AX, AX

widen:
	VPMOVZXBW  (SI)(AX*1), Z4
	VPSLLW     $4, Z4, Z5
	VPTERNLOGD $0xa8, Z6, Z5, Z4         // (Z4 | Z5) & Z6
	VPSHUFB    Z4, Z7, Z4
	VMOVDQU8   Z4, Tile_wide(DX)(AX*2)
	ADDQ       $32, AX
	CMPQ       AX, R8
	JB         widen
	LEAQ       Tile_wide(DX), SI
	MOVQ       Tile_masks(DX), R8
	ADDQ       $7, R9
	ANDQ       $~7, R9
	MOVQ       $-1, R11
	BZHIQ      R9, R11, R10
	SHRQ       $3, R9
	TESTL      R12, R12
	JNZ        count

sparseOn:
	MASK
	SPARSE
	ADDQ AX, SI
	EACH(RISE)
	NEXT(ADDQ, R8, sparseOn)

	// Going back begins at the end of the changes.
count:
	MOVQ  (Tile_masks+8)(DX), DX
	VPXOR Y5, Y5, Y5

whole:
	CMPQ     DX, $64
	JB       part
	SUBQ     $64, DX
	VPOPCNTQ (R8)(DX*1), Z4
	VPADDQ   Z4, Z5, Z5
	JMP      whole

part:
	BZHIQ      DX, R11, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (R8), K1, Z4
	VPOPCNTQ   Z4, Z4
	VPADDQ     Z4, Z5, Z5
	VPMOVQW    Z5, X5
	VPHADDW    X5, X5, X5
	VPHADDW    X5, X5, X5
	VPHADDW    X5, X5, X5
	VPEXTRW    $0, X5, AX
	ADDQ       AX, SI
	IMULQ      R9, R13
	ADDQ       R13, R8

sparseBack:
	MASK
	SUBQ AX, SI
	SPARSE
	EACH(FALL)
	NEXT(SUBQ, R8, sparseBack)

// The two kernels for rows have 1 in each lane of Z14.
#define BEGIN(at, figure, count, k) \
	VPXORD figure, figure, figure; \
	VPXORD count, count, count;    \
	KMOVW  DX, k;                  \
	SHRQ   $16, DX

#define COUNT(at, count) \
	VMOVDQU32 at(SI), Z8;  \
	VPMINUD   Z14, Z8, Z9; \
	VPADDD    Z9, count, count

#define SUM(at, figure, count, k) \
	COUNT(at, count); \
	VPADDD Z8, figure, figure

#define GREATEST(at, figure, count, k) \
	COUNT(at, count); \
	VPMAXUD Z8, figure, figure

// LEAST keeps the greatest of the heights taken from Z13, which is 0.
#define LEAST(at, figure, count, k) \
	COUNT(at, count);    \
	VPSUBD  Z8, Z13, Z8; \
	VPMAXUD Z8, figure, figure

#define JOIN(op, z, k, place) \
	VMOVDQU32 place, Z8;    \
	op        z, Z8, k, Z8; \
	VMOVDQU32 Z8, place

#define KEEP_SUM(at, figure, count, k) \
	JOIN(VPADDD, figure, k, at(DI)); \
	JOIN(VPADDD, count, k, (Tally_Count+at)(DI))

#define TAKE(at, figure, count, k) \
	JOIN(VPSUBD, figure, k, at(BX)); \
	JOIN(VPSUBD, count, k, (Tally_Count+at)(BX))

#define KEEP_GREATEST(at, figure, count, k) \
	JOIN(VPMAXUD, figure, k, at(DI)); \
	JOIN(VPADDD, count, k, (Tally_Count+at)(DI))

#define KEEP_LEAST(at, figure, count, k) \
	VPSUBD    at(DI), Z13, Z8;   \
	VPMAXUD   figure, Z8, k, Z8; \
	VPSUBD    Z8, Z13, Z8;       \
	VMOVDQU32 Z8, at(DI);        \
	JOIN(VPADDD, count, k, (Tally_Count+at)(DI))

#define ROWS(step, loop) \
loop:             \
	EACH(step);    \
	ADDQ $ROW, SI; \
	DECQ CX;       \
	JNZ  loop

// func wideSumRowsKernel(t, rest *Tally, rows *Row, n int, lanes uint64)
TEXT ·wideSumRowsKernel(SB), NOSPLIT, $0-40
	MOVQ         t+0(FP), DI
	MOVQ         rest+8(FP), BX
	MOVQ         rows+16(FP), SI
	MOVQ         n+24(FP), CX
	MOVQ         lanes+32(FP), DX
	MOVL         $1, AX
	VPBROADCASTD AX, Z14
	EACH(BEGIN)
	ROWS(SUM, rows)
	EACH(KEEP_SUM)
	TESTQ        BX, BX
	JZ           done
	EACH(TAKE)

done:
	VZEROUPPER
	RET

// func widePickRowsKernel(t *Tally, rows *Row, n int, lanes uint64, least bool)
TEXT ·widePickRowsKernel(SB), NOSPLIT, $0-33
	MOVQ         t+0(FP), DI
	MOVQ         rows+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         lanes+24(FP), DX
	MOVL         $1, AX
	VPBROADCASTD AX, Z14
	VPXORD       Z13, Z13, Z13
	EACH(BEGIN)
	CMPB         least+32(FP), $0
	JNE          leastRows
	ROWS(GREATEST, greatestRows)
	EACH(KEEP_GREATEST)
	VZEROUPPER
	RET

	ROWS(LEAST, leastRows)
	EACH(KEEP_LEAST)
	VZEROUPPER
	RET
