#include "textflag.h"

// PEAK goes through the levels from SI to DX, two blocks at a time. Y0 and Y1 have the first block and the last.
#define PEAK(op, pair, single, join) \
pair:                        \
	CMPQ SI, CX;             \
	JAE  single;             \
	op   (SI), Y0, Y0;       \
	op   32(SI), Y1, Y1;     \
	ADDQ $64, SI;            \
	JMP  pair;               \
single:                      \
	CMPQ SI, DX;             \
	JAE  join;               \
	op   (SI), Y0, Y0;       \
join:                        \
	op           Y1, Y0, Y0; \
	VEXTRACTI128 $1, Y0, X1; \
	op           X1, X0, X0; \
	VPSHUFD      $0x4e, X0, X1; \
	op           X1, X0, X0; \
	VPSHUFD      $0xb1, X0, X1; \
	op           X1, X0, X0; \
	VMOVD        X0, AX;     \
	MOVL         AX, peak+24(FP); \
	VZEROUPPER;              \
	RET

// RUNS is the loop for codes that one instruction loads into Y0, and of which eight have so many bytes.
#define RUNS(load, bytes, run, block) \
run:                        \
	VPBROADCASTD (R8), Y2;  \
	MOVQ         R10, CX;   \
block:                      \
	load;                   \
	PREFETCHT0 (R11);       \
	VPMULLD    Y1, Y0, Y0;  \
	VPADDD     (DI), Y2, Y3; \
	VPADDD     Y0, Y3, Y3;  \
	VMOVDQU    Y3, (DI);    \
	ADDQ       $bytes, SI;  \
	ADDQ       $bytes, R11; \
	ADDQ       $32, DI;     \
	SUBQ       $8, CX;      \
	JNZ        block;       \
	ADDQ       $4, R8;      \
	DECQ       R9;          \
	JNZ        run;         \
	VZEROUPPER;             \
	RET

#define NO_CODES VPXOR Y0, Y0, Y0
#define BYTES VPMOVZXBD (SI), Y0
#define WORDS VPMOVZXWD (SI), Y0
#define LONGS VMOVDQU (SI), Y0

// func runsKernel(dst *int32, codes *byte, n, width int, bases *int32, runs int, each int32, ahead *byte)
TEXT ·runsKernel(SB), NOSPLIT, $0-64
	MOVQ         dst+0(FP), DI
	MOVQ         codes+8(FP), SI
	MOVQ         n+16(FP), R10
	MOVQ         width+24(FP), AX
	MOVQ         bases+32(FP), R8
	MOVQ         runs+40(FP), R9
	VBROADCASTSS each+48(FP), Y1
	MOVQ         ahead+56(FP), R11
	TESTQ        R11, R11
	CMOVQEQ      DI, R11
	CMPQ         AX, $1
	JEQ          runOfBytes
	JLT          runOfNone
	CMPQ         AX, $2
	JEQ          runOfWords
	RUNS(LONGS, 32, runOfLongs, longs)
	RUNS(WORDS, 16, runOfWords, words)
	RUNS(BYTES, 8, runOfBytes, bytes)
	RUNS(NO_CODES, 0, runOfNone, none)

// func drainKernel(dst, onto *float64, v *int32, n int, factor float64)
TEXT ·drainKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         onto+8(FP), DX
	MOVQ         v+16(FP), SI
	MOVQ         n+24(FP), CX
	VBROADCASTSD factor+32(FP), Y2
	VPXOR        Y3, Y3, Y3
	XORQ         AX, AX

next:
	VCVTDQ2PD (SI)(AX*4), Y0
	VCVTDQ2PD 16(SI)(AX*4), Y1
	VMOVDQU   Y3, (SI)(AX*4)
	VMULPD    Y2, Y0, Y0
	VMULPD    Y2, Y1, Y1
	TESTQ     DX, DX
	JZ        store
	VADDPD    (DX)(AX*8), Y0, Y0
	VADDPD    32(DX)(AX*8), Y1, Y1

store:
	VMOVUPD Y0, (DI)(AX*8)
	VMOVUPD Y1, 32(DI)(AX*8)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JB      next
	VZEROUPPER
	RET

// ADD_UP leaves the sums of the next eight steps in Y0, and clears those. Y3 is 0, Y4 the sum so far, and Y7 all ones.
#define ADD_UP \
	VMOVDQU      (SI)(AX*4), Y0; \
	VMOVDQU      Y3, (SI)(AX*4); \
	VPSLLDQ      $4, Y0, Y1; \
	VPADDD       Y1, Y0, Y0; \
	VPSLLDQ      $8, Y0, Y1; \
	VPADDD       Y1, Y0, Y0; \
	VPSHUFD      $0xff, Y0, Y1; \
	VPERM2I128   $0x08, Y1, Y1, Y1; \
	VPADDD       Y1, Y0, Y0; \
	VPERMD       Y0, Y7, Y5; \
	VPADDD       Y4, Y0, Y0; \
	VPADDD       Y5, Y4, Y4

// RAISE stores four of onto at an offset, plus the factor (Y2) times the sums in a register, where those are not 0.
#define RAISE(sums, offset) \
	VCVTDQ2PD sums, Y1;                   \
	VCMPPD    $4, Y3, Y1, Y6;             \
	VANDPD    Y2, Y6, Y6;                 \
	VFMADD213PD offset(DX)(AX*8), Y6, Y1; \
	VMOVUPD   Y1, offset(DI)(AX*8)

// func drainStepsKernel(dst, onto *float64, steps *int32, n int, factor float64) (sum int32)
TEXT ·drainStepsKernel(SB), NOSPLIT, $0-44
	MOVQ         dst+0(FP), DI
	MOVQ         onto+8(FP), DX
	MOVQ         steps+16(FP), SI
	MOVQ         n+24(FP), CX
	VBROADCASTSD factor+32(FP), Y2
	VPXOR        Y3, Y3, Y3
	VPXOR        Y4, Y4, Y4
	VPCMPEQD     Y7, Y7, Y7
	XORQ         AX, AX

next:
	ADD_UP
	RAISE(X0, 0)
	VEXTRACTI128 $1, Y0, X0
	RAISE(X0, 32)
	ADDQ         $8, AX
	CMPQ         AX, CX
	JB           next
	VMOVD        X4, AX
	MOVL         AX, sum+40(FP)
	VZEROUPPER
	RET

// func narrowClimbKernel(dst, onto, steps *int32, n int, mark int32) (sum int32)
TEXT ·narrowClimbKernel(SB), NOSPLIT, $0-44
	MOVQ         dst+0(FP), DI
	MOVQ         onto+8(FP), DX
	MOVQ         steps+16(FP), SI
	MOVQ         n+24(FP), CX
	VBROADCASTSS mark+32(FP), Y2
	VPXOR        Y3, Y3, Y3
	VPXOR        Y4, Y4, Y4
	VPCMPEQD     Y7, Y7, Y7
	XORQ         AX, AX
	CMPL         mark+32(FP), $0
	JNE          marked

added:
	ADD_UP
	VPADDD  (DX)(AX*4), Y0, Y0
	VMOVDQU Y0, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JB      added
	JMP     done

marked:
	ADD_UP
	VPCMPEQD  Y3, Y0, Y0
	VBLENDVPS Y0, (DX)(AX*4), Y2, Y0
	VMOVDQU   Y0, (DI)(AX*4)
	ADDQ      $8, AX
	CMPQ      AX, CX
	JB        marked

done:
	VMOVD X4, AX
	MOVL  AX, sum+40(FP)
	VZEROUPPER
	RET

// func peakKernel(levels *int32, n int, least bool) (peak int32)
TEXT ·peakKernel(SB), NOSPLIT, $0-28
	MOVQ    levels+0(FP), SI
	MOVQ    n+8(FP), AX
	LEAQ    -32(SI)(AX*4), DX
	LEAQ    -32(DX), CX
	VMOVDQU (SI), Y0
	VMOVDQU (DX), Y1
	ADDQ    $32, SI
	CMPB    least+16(FP), $0
	JNE     lesserPair
	PEAK(VPMAXSD, greaterPair, greaterSingle, greaterJoin)
	PEAK(VPMINSD, lesserPair, lesserSingle, lesserJoin)

// func stepsKernel(steps *int32, pieces, ends *uint32, runs, slots int, kinds uint32, weights *int32)
TEXT ·stepsKernel(SB), NOSPLIT, $0-56
	MOVQ steps+0(FP), DI
	MOVQ pieces+8(FP), R8
	MOVQ ends+16(FP), R9
	MOVQ runs+24(FP), R10
	MOVL kinds+40(FP), R11
	MOVQ weights+48(FP), R12
	MOVL $1023, R13
	MOVL (R9), AX
	LEAQ (R8)(AX*4), SI

run:
	ADDQ $4, R9
	MOVL (R9), AX
	LEAQ (R8)(AX*4), CX
	CMPQ SI, CX
	JAE  ended

piece:
	MOVL    (SI), AX
	RORXL   $20, AX, BX
	BTL     BX, R11
	JCC     passed
	MOVBLZX 3(SI), BX
	MOVL    (R12)(BX*4), BX
	RORXL   $10, AX, DX
	ANDL    R13, AX
	ANDL    R13, DX
	ADDL    BX, (DI)(AX*4)
	SUBL    BX, (DI)(DX*4)

passed:
	ADDQ $4, SI
	CMPQ SI, CX
	JB   piece

ended:
	MOVQ slots+32(FP), AX
	LEAQ (DI)(AX*4), DI
	DECQ R10
	JNZ  run
	RET
