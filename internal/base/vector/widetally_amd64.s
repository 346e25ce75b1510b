#include "go_asm.h"
#include "textflag.h"

#define ONE 0x3ff0000000000000

// A sweep has, for each half of a row, its heights, its figures, the sums of its upper bytes, and its counts. Z14 has 1 in each word.
#define HALVES(step) \
	step(0, Z0, Z2, Z4, Z6); \
	step(1, Z1, Z3, Z5, Z7)

#define COUNT(heights, count) \
	VPMINUW Z14, heights, Z9; \
	VPADDW  Z9, count, count

#define TAKE_LOW(i, heights, figure, upper, count) \
	COUNT(heights, count); \
	VPADDW heights, figure, figure

#define TAKE_HIGH(i, heights, figure, upper, count) \
	TAKE_LOW(i, heights, figure, upper, count); \
	VPSRLW $8, heights, Z9;                     \
	VPADDW Z9, upper, upper

#define TAKE_PICK(i, heights, figure, upper, count) \
	COUNT(heights, count); \
	VPMAXUW heights, figure, figure

// TAKE_SOME takes the lanes of a set.
#define TAKE_SOME(take, set) \
	KMOVQ       set, K1;        \
	KSHIFTRQ    $32, K1, K2;    \
	VMOVDQU16.Z Z0, K1, Z8;     \
	take(0, Z8, Z2, Z4, Z6);    \
	VMOVDQU16.Z Z1, K2, Z8;     \
	take(1, Z8, Z3, Z5, Z7)

#define PASS(take, move, loop, enter) \
loop:                    \
	HALVES(take);        \
enter:                   \
	move (SI), Z0, Z0;   \
	move 64(SI), Z1, Z1; \
	ADDQ R8, SI;         \
	DECQ CX;             \
	JNZ  loop

// SWEEP takes CX steps. It subtracts the changes if R9 is negative.
#define SWEEP(take, rising, rise, falling, fall, ends) \
	TAKE_SOME(take, R12);              \
	TESTQ CX, CX;                      \
	JZ    swept;                       \
	TESTQ R9, R9;                      \
	JS    fall;                        \
	JMP   rise;                        \
	PASS(take, VPADDW, rising, rise);  \
	JMP   ends;                        \
	PASS(take, VPSUBW, falling, fall); \
ends:                                  \
	TAKE_SOME(take, R13);              \
	JMP   swept

#define ENTER(i, heights, figure, upper, count) \
	VMOVDQU16 (64*i)(AX), heights;    \
	VPXORD    figure, figure, figure; \
	VPXORD    upper, upper, upper;    \
	VPXORD    count, count, count

// NEGATE is for Least, which has no upper bytes.
#define NEGATE(i, heights, figure, upper, count) \
	VPSUBW heights, upper, heights; \
	VPSUBW figure, upper, figure

// WIDEN leaves the words of a register in two others.
#define WIDEN(z, first, second) \
	VMOVDQA64     z, Z8;      \
	VEXTRACTI64X4 $1, z, Y9;  \
	VPMOVZXWD     Y8, first;  \
	VPMOVZXWD     Y9, second

#define GIVE(at, z) \
	VPADDD    (at)(DI), z, Z8; \
	VMOVDQU32 Z8, (at)(DI)

#define MOVE(at, z) \
	GIVE(at, z);            \
	VMOVDQU32 (at)(BX), Z8; \
	VPSUBD    z, Z8, Z8;    \
	VMOVDQU32 Z8, (at)(BX)

#define KEEP_COUNTS(keep, i, count) \
	WIDEN(count, Z10, Z11);       \
	keep(Tally_Count+128*i, Z10); \
	keep(Tally_Count+128*i+64, Z11)

// KEEP_SUMS finds the sums of the lower bytes, which have not wrapped around, and joins them with those of the upper.
#define KEEP_SUMS(keep, i, figure, upper, count) \
	VPSLLW $8, upper, Z8;      \
	VPSUBW Z8, figure, figure; \
	WIDEN(figure, Z10, Z11);   \
	WIDEN(upper, Z12, Z13);    \
	VPSLLD $8, Z12, Z12;       \
	VPSLLD $8, Z13, Z13;       \
	VPADDD Z12, Z10, Z10;      \
	VPADDD Z13, Z11, Z11;      \
	keep(128*i, Z10);          \
	keep(128*i+64, Z11);       \
	KEEP_COUNTS(keep, i, count)

#define GIVE_SUMS(i, heights, figure, upper, count) KEEP_SUMS(GIVE, i, figure, upper, count)
#define MOVE_SUMS(i, heights, figure, upper, count) KEEP_SUMS(MOVE, i, figure, upper, count)

// CHOOSE keeps the greater figure once each is negated in the lanes of K1. Z4 is 0.
#define CHOOSE(at, z) \
	VMOVDQU32 (at)(DI), Z8;   \
	VPSUBD    Z8, Z4, K1, Z8; \
	VPSUBD    z, Z4, K1, z;   \
	VPMAXUD   Z8, z, z;       \
	VPSUBD    z, Z4, K1, z;   \
	VMOVDQU32 z, (at)(DI)

#define KEEP_PICKS(i, heights, figure, upper, count) \
	WIDEN(figure, Z10, Z11); \
	CHOOSE(128*i, Z10);      \
	CHOOSE(128*i+64, Z11);   \
	KEEP_COUNTS(GIVE, i, count)

// func wideSweepKernel(s *Sweep, t, rest *Tally, changes *uint16, stride, rows int, first, last uint64) uint64
TEXT ·wideSweepKernel(SB), NOSPLIT, $0-72
	MOVQ         s+0(FP), AX
	MOVQ         changes+24(FP), SI
	MOVQ         stride+32(FP), R8
	MOVQ         rows+40(FP), CX
	MOVQ         first+48(FP), R12
	MOVQ         last+56(FP), R13
	MOVQ         R8, R9
	MOVBLZX      Sweep_By(AX), R10
	HALVES(ENTER)
	MOVL         $1, DX
	VPBROADCASTW DX, Z14
	CMPL         R10, $const_Least
	JA           picks
	JEQ          least
	CMPB         Sweep_Low(AX), $0
	JEQ          high
	SWEEP(TAKE_LOW, rising1, rise1, falling1, fall1, ends1)

high:
	SWEEP(TAKE_HIGH, rising2, rise2, falling2, fall2, ends2)

least:
	HALVES(NEGATE)
	NOTQ R9

picks:
	SWEEP(TAKE_PICK, rising3, rise3, falling3, fall3, ends3)

swept:
	KXORW  K1, K1, K1
	CMPL   R10, $const_Least
	JNE    leave
	HALVES(NEGATE)
	KXNORW K1, K1, K1

leave:
	VMOVDQU16 Z0, (AX)
	VMOVDQU16 Z1, 64(AX)
	VPTESTMW  Z0, Z0, K2
	VPTESTMW  Z1, Z1, K3
	KUNPCKDQ  K2, K3, K2
	KMOVQ     K2, DX
	MOVQ      DX, ret+64(FP)
	MOVQ      t+8(FP), DI
	MOVQ      rest+16(FP), BX
	CMPL      R10, $const_Sum
	JNE       picked
	TESTQ     BX, BX
	JNZ       move
	HALVES(GIVE_SUMS)
	VZEROUPPER
	RET

move:
	HALVES(MOVE_SUMS)
	VZEROUPPER
	RET

picked:
	HALVES(KEEP_PICKS)
	VZEROUPPER
	RET

// POUR adds the counts of the next eight lanes, and leaves them in Z0. K1 has the lanes that are wanted.
#define POUR \
	BZHIL       CX, R9, R10;                   \
	KMOVB       R10, K1;                       \
	PREFETCHT0  (R11)(AX*8);                   \
	VCVTDQ2PD.Z Tally_Count(SI)(AX*4), K1, Z0; \
	VADDPD      (DI)(AX*8), Z0, K1, Z1;        \
	VMOVUPD     Z1, K1, (DI)(AX*8)

#define NEXT(loop) \
	MOVL $255, R9; \
	ADDQ $8, AX;   \
	SUBQ $8, CX;   \
	JG   loop;     \
	VZEROUPPER;    \
	RET

#define KEEP_VALUES(loop) \
	PREFETCHT0 (R12)(AX*8);        \
	VMOVUPD    Z1, K1, (DX)(AX*8); \
	NEXT(loop)

// func widePourKernel(counts, values *float64, t *Tally, s *Scaling, first, n int, by Combiner)
//
// It begins with the cache line of the first count, so that no store straddles two.
TEXT ·widePourKernel(SB), NOSPLIT, $0-49
	MOVQ         counts+0(FP), DI
	MOVQ         values+8(FP), DX
	MOVQ         t+16(FP), SI
	MOVQ         s+24(FP), R8
	MOVQ         first+32(FP), AX
	LEAQ         Tally_Figure(SI)(AX*4), SI
	LEAQ         Scaling_Bases(R8)(AX*8), BX
	MOVQ         Scaling_Ahead(R8), AX
	LEAQ         (DI)(AX*8), R11
	LEAQ         (DX)(AX*8), R12
	VBROADCASTSD Scaling_Factor(R8), Z13
	MOVL         DI, AX
	SHRL         $3, AX
	ANDL         $7, AX
	MOVL         $255, R9
	SHLXL        AX, R9, R9
	MOVQ         n+40(FP), CX
	ADDQ         AX, CX
	NEGQ         AX
	TESTQ        DX, DX
	JZ           onlyCounts
	CMPB         by+48(FP), $const_Sum
	JNE          pick

sums:
	POUR
	VCVTDQ2PD.Z (SI)(AX*4), K1, Z1
	VFMADD231PD (BX)(AX*8), Z0, K1, Z1
	VFMADD213PD (DX)(AX*8), Z13, K1, Z1
	KEEP_VALUES(sums)

onlyCounts:
	POUR
	NEXT(onlyCounts)

pick:
	POUR
	VPTESTMQ    Z0, Z0, K1
	VCVTDQ2PD.Z (SI)(AX*4), K1, Z1
	VADDPD      (BX)(AX*8), Z1, K1, Z1
	VMULPD      Z13, Z1, Z1
	CMPL        (Scaling_Power+4)(R8), $(ONE>>32) // no other power of ten begins so
	JEQ         whole
	VDIVPD.BCST Scaling_Power(R8), Z1, Z1

whole:
	CMPB   by+48(FP), $const_Least
	JEQ    lesser
	VMAXPD (DX)(AX*8), Z1, K1, Z1
	KEEP_VALUES(pick)

lesser:
	VMINPD (DX)(AX*8), Z1, K1, Z1
	KEEP_VALUES(pick)
