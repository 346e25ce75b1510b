#include "go_asm.h"
#include "textflag.h"

#define ROW (2*const_Lanes)

DATA  eachBit<>+0(SB)/8, $0x0008000400020001
DATA  eachBit<>+8(SB)/8, $0x0080004000200010
DATA  eachBit<>+16(SB)/8, $0x0800040002000100
DATA  eachBit<>+24(SB)/8, $0x8000400020001000
GLOBL eachBit<>(SB), RODATA|NOPTR, $32

// QUARTERS applies a macro to each sixteen lanes of a row.
#define QUARTERS(step) \
	step(0, Y0); \
	step(1, Y1); \
	step(2, Y2); \
	step(3, Y3)

#define NARROWED(i, y) \
	VMOVDQU   (64*i)(SI), y;       \
	VPACKUSDW (64*i+32)(SI), y, y; \
	VPERMQ    $0xd8, y, y;         \
	VMOVDQU   y, (32*i)(DI)

// func toNarrowKernel(dst *NarrowRow, r *Row)
TEXT ·toNarrowKernel(SB), NOSPLIT, $0-16
	MOVQ dst+0(FP), DI
	MOVQ r+8(FP), SI
	QUARTERS(NARROWED)
	VZEROUPPER
	RET

#define WIDENED(i, y) \
	VPMOVZXWD (32*i)(SI), y;    \
	VMOVDQU   y, (64*i)(DI);    \
	VPMOVZXWD (32*i+16)(SI), y; \
	VMOVDQU   y, (64*i+32)(DI)

// func fromNarrowKernel(dst *Row, r *NarrowRow)
TEXT ·fromNarrowKernel(SB), NOSPLIT, $0-16
	MOVQ dst+0(FP), DI
	MOVQ r+8(FP), SI
	QUARTERS(WIDENED)
	VZEROUPPER
	RET

#define ABSENT(i, y) VPCMPEQW (32*i)(SI), Y4, y

#define SIGNS(a, b, r) \
	VPACKSSWB b, a, a;     \
	VPERMQ    $0xd8, a, a; \
	VPMOVMSKB a, r

// func narrowPresentKernel(r *NarrowRow) uint64
TEXT ·narrowPresentKernel(SB), NOSPLIT, $0-16
	MOVQ  r+0(FP), SI
	VPXOR Y4, Y4, Y4
	QUARTERS(ABSENT)
	SIGNS(Y0, Y1, AX)
	SIGNS(Y2, Y3, BX)
	SHLQ  $32, BX
	ORQ   BX, AX
	NOTQ  AX
	MOVQ  AX, ret+8(FP)
	VZEROUPPER
	RET

#define DENSE(i, y) \
	VPMOVSXBW (16*i)(SI), y; \
	VMOVDQU   y, (32*i)(DI)

// func narrowDenseKernel(dst *uint16, changes *byte, n int)
TEXT ·narrowDenseKernel(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ changes+8(FP), SI
	MOVQ n+16(FP), CX

loop:
	QUARTERS(DENSE)
	ADDQ $const_Lanes, SI
	ADDQ $ROW, DI
	SUBQ $const_Lanes, CX
	JG   loop
	VZEROUPPER
	RET

// SPREAD takes two bytes of the masks. Each half of the vector gets the changes that follow those of the half before.
#define SPREAD(i, y) \
	MOVBLZX     (2*i)(BX), AX;            \
	MOVBLZX     (2*i+1)(BX), DX;          \
	POPCNTL     AX, R9;                   \
	VMOVQ       (SI), X4;                 \
	VMOVQ       (SI)(R9*1), X5;           \
	VPSHUFB     (R8)(AX*8), X4, X4;       \
	VPSHUFB     (R8)(DX*8), X5, X5;       \
	POPCNTL     DX, DX;                   \
	ADDL        R9, DX;                   \
	ADDQ        DX, SI;                   \
	VPUNPCKLQDQ X5, X4, X4;               \
	VPMOVSXBW   X4, y;                    \
	VMOVDQU     y, (32*i)(DI)

// func narrowSpreadKernel(dst *uint16, changes, masks *byte, n int)
TEXT ·narrowSpreadKernel(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ changes+8(FP), SI
	MOVQ masks+16(FP), BX
	MOVQ n+24(FP), CX
	ADDQ BX, CX
	CMPB ·hasWide(SB), $0
	JNE  wide
	LEAQ ·spreads(SB), R8

loop:
	QUARTERS(SPREAD)
	ADDQ $ROW, DI
	ADDQ $8, BX
	CMPQ BX, CX
	JB   loop
	VZEROUPPER
	RET

wide:
	KMOVQ         (BX), K1
	POPCNTQ       (BX), AX
	VMOVDQU8      (SI), Z0
	VPEXPANDB.Z   Z0, K1, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VPMOVSXBW     Y0, Z0
	VPMOVSXBW     Y1, Z1
	VMOVDQU16     Z0, (DI)
	VMOVDQU16     Z1, 64(DI)
	ADDQ          AX, SI
	ADDQ          $ROW, DI
	ADDQ          $8, BX
	CMPQ          BX, CX
	JB            wide
	VZEROUPPER
	RET

#define LOAD(i, y) VMOVDQU (32*i)(AX), y

#define RISE(i, y) \
	VPADDW  (32*i)(SI), y, y; \
	VMOVDQU y, (32*i)(DI)

#define FALL(i, y) \
	VPSUBW  (32*i)(SI), y, y; \
	VMOVDQU y, (32*i-ROW)(AX)

// func narrowRiseKernel(dst, before *NarrowRow, changes *uint16, stride, rows int)
TEXT ·narrowRiseKernel(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ before+8(FP), AX
	MOVQ changes+16(FP), SI
	MOVQ stride+24(FP), DX
	MOVQ rows+32(FP), CX
	ADDQ DX, DX
	QUARTERS(LOAD)

loop:
	QUARTERS(RISE)
	ADDQ DX, SI
	ADDQ $ROW, DI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

// func narrowFallKernel(last *NarrowRow, changes *uint16, stride, rows int)
TEXT ·narrowFallKernel(SB), NOSPLIT, $0-32
	MOVQ last+0(FP), AX
	MOVQ changes+8(FP), SI
	MOVQ stride+16(FP), DX
	MOVQ rows+24(FP), CX
	ADDQ DX, DX
	QUARTERS(LOAD)

loop:
	QUARTERS(FALL)
	SUBQ DX, SI
	SUBQ $ROW, AX
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

// The two kernels that tally have, for each quarter, its figures, its counts, and the sums of its upper bytes. Y14 is 0.
#define TALLIES(step) \
	step(0, Y0, Y4, Y8);  \
	step(1, Y1, Y5, Y9);  \
	step(2, Y2, Y6, Y10); \
	step(3, Y3, Y7, Y11)

#define BEGIN(i, figure, count, upper) \
	VPXOR        figure, figure, figure; \
	VPXOR        upper, upper, upper;    \
	VPBROADCASTW X12, count

// SOME takes in Y12 the lanes that the set at DX has.
#define SOME(i) \
	VPBROADCASTW (2*i)(DX), Y12;          \
	VPANDN       eachBit<>(SB), Y12, Y12; \
	VPCMPEQW     Y14, Y12, Y12;           \
	VPAND        (32*i)(SI), Y12, Y12

#define COUNT(count) \
	VPCMPEQW Y14, Y12, Y13; \
	VPADDW   Y13, count, count

#define SUM(figure, count, upper) \
	COUNT(count);               \
	VPADDW Y12, figure, figure; \
	VPSRLW $8, Y12, Y12;        \
	VPADDW Y12, upper, upper

// PICK has the sign in the words of Y8.
#define PICK(figure, count) \
	COUNT(count);         \
	VPSIGNW Y8, Y12, Y12; \
	VPMAXUW Y12, figure, figure

#define SUM_SOME(i, figure, count, upper) SOME(i); SUM(figure, count, upper)
#define SUM_ALL(i, figure, count, upper) VMOVDQU (32*i)(SI), Y12; SUM(figure, count, upper)
#define PICK_SOME(i, figure, count, upper) SOME(i); PICK(figure, count)
#define PICK_ALL(i, figure, count, upper) VMOVDQU (32*i)(SI), Y12; PICK(figure, count)

// ROWS tallies CX rows from SI on. The sets of the first and the last lie at DX.
#define ROWS(some, all) \
	TALLIES(some);   \
	ADDQ $ROW, SI;   \
	ADDQ $8, DX;     \
	SUBQ $2, CX;     \
	JL   tallied;    \
	JEQ  last;       \
between:             \
	TALLIES(all);    \
	ADDQ $ROW, SI;   \
	DECQ CX;         \
	JNZ  between;    \
last:                \
	TALLIES(some);   \
tallied:

// HALVES widens the first eight words of a register into another, and the last eight in place.
#define HALVES(y, first) \
	VPERMQ     $0xd8, y, y;   \
	VPUNPCKLWD Y14, y, first; \
	VPUNPCKHWD Y14, y, y

#define GIVE(at, y) \
	VPADDD  (at)(DI), y, y; \
	VMOVDQU y, (at)(DI)

#define MOVE(at, y) \
	VMOVDQU (at)(BX), Y13; \
	VPSUBD  y, Y13, Y13;   \
	VMOVDQU Y13, (at)(BX); \
	GIVE(at, y)

#define KEEP_COUNTS(keep, i, count) \
	HALVES(count, Y12);          \
	keep(Tally_Count+64*i, Y12); \
	keep(Tally_Count+64*i+32, count)

// KEEP_SUMS finds the sums of the lower bytes, which have not wrapped around, and joins them with those of the upper.
#define KEEP_SUMS(keep, i, figure, count, upper) \
	VPSLLW $8, upper, Y12;        \
	VPSUBW Y12, figure, figure;   \
	HALVES(figure, Y12);          \
	HALVES(upper, Y13);           \
	VPSLLD $8, Y13, Y13;          \
	VPSLLD $8, upper, upper;      \
	VPADDD Y13, Y12, Y12;         \
	VPADDD upper, figure, figure; \
	keep(64*i, Y12);              \
	keep(64*i+32, figure);        \
	KEEP_COUNTS(keep, i, count)

#define GIVE_SUMS(i, figure, count, upper) KEEP_SUMS(GIVE, i, figure, count, upper)
#define MOVE_SUMS(i, figure, count, upper) KEEP_SUMS(MOVE, i, figure, count, upper)

// func narrowSumKernel(t, rest *Tally, rows *NarrowRow, n int, first, last uint64)
TEXT ·narrowSumKernel(SB), NOSPLIT, $0-48
	MOVQ  t+0(FP), DI
	MOVQ  rest+8(FP), BX
	MOVQ  rows+16(FP), SI
	MOVQ  n+24(FP), CX
	LEAQ  first+32(FP), DX
	VPXOR Y14, Y14, Y14
	VMOVD CX, X12
	TALLIES(BEGIN)
	ROWS(SUM_SOME, SUM_ALL)
	TESTQ BX, BX
	JNZ   move
	TALLIES(GIVE_SUMS)
	VZEROUPPER
	RET

move:
	TALLIES(MOVE_SUMS)
	VZEROUPPER
	RET

// CHOOSE has the sign in the numbers of Y9.
#define CHOOSE(at, y) \
	VMOVDQU (at)(DI), Y13; \
	VPSIGND Y9, Y13, Y13;  \
	VPSIGND Y9, y, y;      \
	VPMAXUD Y13, y, y;     \
	VPSIGND Y9, y, y;      \
	VMOVDQU y, (at)(DI)

#define KEEP_PICKS(i, figure, count, upper) \
	VPSIGNW Y8, figure, figure; \
	HALVES(figure, Y12);        \
	CHOOSE(64*i, Y12);          \
	CHOOSE(64*i+32, figure);    \
	KEEP_COUNTS(GIVE, i, count)

// func narrowPickKernel(t *Tally, sign int, rows *NarrowRow, n int, first, last uint64)
TEXT ·narrowPickKernel(SB), NOSPLIT, $0-48
	MOVQ         t+0(FP), DI
	MOVQ         rows+16(FP), SI
	MOVQ         n+24(FP), CX
	LEAQ         first+32(FP), DX
	VPXOR        Y14, Y14, Y14
	VMOVD        CX, X12
	TALLIES(BEGIN)
	VMOVQ        sign+8(FP), X9
	VPBROADCASTW X9, Y8
	VPBROADCASTD X9, Y9
	ROWS(PICK_SOME, PICK_ALL)
	TALLIES(KEEP_PICKS)
	VZEROUPPER
	RET
