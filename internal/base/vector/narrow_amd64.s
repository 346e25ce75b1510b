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

// A sweep has, for each quarter, its heights, its figures, and the sums of its upper bytes. Y12 and Y13 count the readings
// in bytes, in the order in which two quarters are packed.
#define SWEPT(step) \
	step(0, Y0, Y4, Y8);  \
	step(1, Y1, Y5, Y9);  \
	step(2, Y2, Y6, Y10); \
	step(3, Y3, Y7, Y11)

DATA  oneBytes<>+0(SB)/8, $0x0101010101010101
DATA  oneBytes<>+8(SB)/8, $0x0101010101010101
DATA  oneBytes<>+16(SB)/8, $0x0101010101010101
DATA  oneBytes<>+24(SB)/8, $0x0101010101010101
GLOBL oneBytes<>(SB), RODATA|NOPTR, $32

#define COUNT_TWO(a, b, count) \
	VPACKSSWB b, a, Y14;                \
	VPMINUB   oneBytes<>(SB), Y14, Y14; \
	VPADDB    Y14, count, count

// Each of these takes some heights, and may use a register that can be theirs.
#define TAKE_LOW(heights, figure, upper, spare) VPADDW heights, figure, figure
#define TAKE_PICK(heights, figure, upper, spare) VPMAXUW heights, figure, figure

#define TAKE_HIGH(heights, figure, upper, spare) \
	VPADDW heights, figure, figure; \
	VPSRLW $8, heights, spare;      \
	VPADDW spare, upper, upper

#define MASKED(set, i, heights, y) \
	VPBROADCASTW (set+2*i)(DX), y;    \
	VPAND        eachBit<>(SB), y, y; \
	VPCMPEQW     eachBit<>(SB), y, y; \
	VPAND        heights, y, y

// TAKE_SOME takes the lanes of the set that lies so far after DX.
#define TAKE_SOME(take, set) \
	MASKED(set, 0, Y0, Y14);  \
	take(Y14, Y4, Y8, Y15);   \
	MASKED(set, 1, Y1, Y15);  \
	COUNT_TWO(Y14, Y15, Y12); \
	take(Y15, Y5, Y9, Y15);   \
	MASKED(set, 2, Y2, Y14);  \
	take(Y14, Y6, Y10, Y15);  \
	MASKED(set, 3, Y3, Y15);  \
	COUNT_TWO(Y14, Y15, Y13); \
	take(Y15, Y7, Y11, Y15)

#define STEP(move) \
	move (SI), Y0, Y0;   \
	move 32(SI), Y1, Y1; \
	move 64(SI), Y2, Y2; \
	move 96(SI), Y3, Y3; \
	ADDQ R8, SI

#define PASS(take, move, loop, enter) \
loop:                       \
	COUNT_TWO(Y0, Y1, Y12); \
	COUNT_TWO(Y2, Y3, Y13); \
	take(Y0, Y4, Y8, Y15);  \
	take(Y1, Y5, Y9, Y15);  \
	take(Y2, Y6, Y10, Y15); \
	take(Y3, Y7, Y11, Y15); \
enter:                      \
	STEP(move);             \
	DECQ CX;                \
	JNZ  loop

// SWEEP takes CX steps. It subtracts the changes if R9 is negative.
#define SWEEP(take, moves, rising, rise, falling, fall, ends) \
	CMPQ  (DX), $0;                    \
	JEQ   moves;                       \
	TAKE_SOME(take, 0);                \
moves:                                 \
	TESTQ CX, CX;                      \
	JZ    swept;                       \
	TESTQ R9, R9;                      \
	JS    fall;                        \
	JMP   rise;                        \
	PASS(take, VPADDW, rising, rise);  \
	JMP   ends;                        \
	PASS(take, VPSUBW, falling, fall); \
ends:                                  \
	TAKE_SOME(take, 8);                \
	JMP   swept

#define ENTER(i, heights, figure, upper) \
	VMOVDQU (32*i)(AX), heights;    \
	VPXOR   figure, figure, figure; \
	VPXOR   upper, upper, upper

// NEGATE is for Least, which has no upper bytes.
#define NEGATE(i, heights, figure, upper) \
	VPSUBW heights, upper, heights; \
	VPSUBW figure, upper, figure

#define LEAVE(i, heights, figure, upper) \
	VMOVDQU  heights, (32*i)(AX); \
	VPCMPEQW Y14, heights, heights

#define GIVE_SWEPT(i, count, figure, upper) GIVE_SUMS(i, figure, count, upper)
#define MOVE_SWEPT(i, count, figure, upper) MOVE_SUMS(i, figure, count, upper)
#define PICK_SWEPT(i, count, figure, upper) \
	HALVES(figure, Y12);     \
	CHOOSE(64*i, Y12);       \
	CHOOSE(64*i+32, figure); \
	KEEP_COUNTS(GIVE, i, count)

// func sweepKernel(s *Sweep, t, rest *Tally, changes *uint16, stride, rows int, first, last uint64) uint64
TEXT ·sweepKernel(SB), NOSPLIT, $0-72
	MOVQ    s+0(FP), AX
	MOVQ    changes+24(FP), SI
	MOVQ    stride+32(FP), R8
	MOVQ    rows+40(FP), CX
	LEAQ    first+48(FP), DX
	MOVQ    R8, R9
	MOVBLZX Sweep_By(AX), R10
	SWEPT(ENTER)
	VPXOR   Y12, Y12, Y12
	VPXOR   Y13, Y13, Y13
	CMPL    R10, $const_Least
	JA      picks
	JEQ     least
	CMPB    Sweep_Low(AX), $0
	JEQ     high
	SWEEP(TAKE_LOW, moves1, rising1, rise1, falling1, fall1, ends1)

high:
	SWEEP(TAKE_HIGH, moves2, rising2, rise2, falling2, fall2, ends2)

least:
	SWEPT(NEGATE)
	NOTQ R9

picks:
	SWEEP(TAKE_PICK, moves3, rising3, rise3, falling3, fall3, ends3)

swept:
	MOVL $1, R11
	CMPL R10, $const_Least
	JNE  leave
	SWEPT(NEGATE)
	NEGL R11

leave:
	VPXOR      Y14, Y14, Y14
	SWEPT(LEAVE)
	SIGNS(Y0, Y1, AX)
	SIGNS(Y2, Y3, BX)
	SHLQ       $32, BX
	ORQ        BX, AX
	NOTQ       AX
	MOVQ       AX, ret+64(FP)
	VPUNPCKLBW Y14, Y12, Y0
	VPUNPCKHBW Y14, Y12, Y1
	VPUNPCKLBW Y14, Y13, Y2
	VPUNPCKHBW Y14, Y13, Y3
	MOVQ       t+8(FP), DI
	MOVQ       rest+16(FP), BX
	CMPL       R10, $const_Sum
	JNE        picked
	TESTQ      BX, BX
	JNZ        move
	SWEPT(GIVE_SWEPT)
	VZEROUPPER
	RET

move:
	SWEPT(MOVE_SWEPT)
	VZEROUPPER
	RET

picked:
	VMOVD        R11, X9
	VPBROADCASTD X9, Y9
	SWEPT(PICK_SWEPT)
	VZEROUPPER
	RET

// func patchNarrowKernel(changes *uint16, small *byte, size, stride int)
TEXT ·patchNarrowKernel(SB), NOSPLIT, $0-32
	MOVQ changes+0(FP), DI
	MOVQ small+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ stride+24(FP), R8
	SUBL $const_Lanes, R8
	ADDQ SI, CX

loop:
	MOVWLZX (SI), AX
	MOVWLSX 1(SI), DX
	ANDL    $4095, AX
	MOVL    AX, BX
	SHRL    $6, BX
	IMULL   R8, BX
	ADDL    BX, AX
	SARL    $4, DX
	ADDW    DX, (DI)(AX*2)
	ADDQ    $const_smallPatch, SI
	CMPQ    SI, CX
	JB      loop
	RET
