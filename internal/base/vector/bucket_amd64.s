#include "go_asm.h"
#include "textflag.h"

DATA  few<>+0(SB)/8, $0.0
DATA  few<>+8(SB)/8, $1.0
DATA  few<>+16(SB)/8, $2.0
GLOBL few<>(SB), RODATA|NOPTR, $24

// outwards has the direction in which each figure widens the bounds.
DATA  outwards<>+0(SB)/8, $0.0
DATA  outwards<>+8(SB)/8, $-1.0
DATA  outwards<>+16(SB)/8, $1.0
DATA  outwards<>+24(SB)/8, $0.0
GLOBL outwards<>(SB), RODATA|NOPTR, $32

#define ALL(word, x, y) \
	MOVQ         $(word), AX; \
	VMOVQ        AX, x;       \
	VPBROADCASTQ x, y

// AMONG sets a register to the number of two sets that have lane CX.
#define AMONG(first, second, y) \
	XORL         AX, AX;     \
	BTQ          CX, first;  \
	ADCL         $0, AX;     \
	BTQ          CX, second; \
	ADCL         $0, AX;     \
	VBROADCASTSD (R11)(AX*8), y

// LANE takes the next lane: its value in Y0, its limits in Y1, each figure's readings in Y2, and in Y3 those of them that are missing.
#define LANE \
	TZCNTQ       R10, CX;                    \
	VBROADCASTSD (SI)(CX*8), Y0;             \
	VBROADCASTSD (DX)(CX*8), Y3;             \
	LEAQ         (CX*4), AX;                 \
	VMOVUPD      (R15)(AX*8), Y1;            \
	AMONG(R8, R9, Y2);                       \
	VSUBPD       Y2, Y13, Y2;                \
	VBLENDPD     $1, Y3, Y2, Y2;             \
	VADDPD       Y2, Y8, Y8;                 \
	VSUBPD       Y3, Y2, Y3

// CUT adds the digits of Y0 to Y6 and Y7, by the constants in Y12 and Y15, and notes in Y9 what that leaves.
#define CUT \
	VADDPD Y12, Y0, Y4; \
	VPADDQ Y4, Y6, Y6;  \
	VSUBPD Y12, Y4, Y4; \
	VSUBPD Y4, Y0, Y0;  \
	VADDPD Y15, Y0, Y4; \
	VPADDQ Y4, Y7, Y7;  \
	VSUBPD Y15, Y4, Y4; \
	VXORPD Y4, Y0, Y0;  \
	VORPD  Y0, Y9, Y9

// WHOLE is CUT for whole numbers.
#define WHOLE \
	VADDPD Y12, Y0, Y4; \
	VPADDQ Y4, Y6, Y6

// DECIMAL is CUT for short decimals, whose powers are in Y15.
#define DECIMAL \
	VMULPD Y15, Y0, Y4; \
	VADDPD Y12, Y4, Y4; \
	VPADDQ Y4, Y6, Y6;  \
	VSUBPD Y12, Y4, Y4; \
	VDIVPD Y15, Y4, Y4; \
	VXORPD Y4, Y0, Y0;  \
	VORPD  Y0, Y9, Y9

// BOUND passes over a NaN.
#define BOUND(y) \
	VMINPD Y10, y, Y10; \
	VMAXPD Y11, y, Y11

// PAGES prepares for TURN: R14 is at the page before the first, and SI and DX are at its values and counts.
#define PAGES \
	MOVQ   first+8(FP), AX;             \
	DECQ   AX;                          \
	IMUL3Q $BucketPage__size, AX, R14;  \
	LEAQ   Bucket_Pages(DI)(R14*1), R14; \
	IMUL3Q $(8*const_Lanes), AX, SI;    \
	LEAQ   Bucket_Limits(DI)(SI*4), R15; \
	MOVQ   SI, DX;                      \
	ADDQ   Bucket_Values(DI), SI;       \
	ADDQ   Bucket_Counts(DI), DX

// TURN goes on to the next page that has some lanes, and leaves those in R10.
#define TURN(lanes, turn, done) \
turn:                            \
	ADDQ  $BucketPage__size, R14; \
	CMPQ  R14, last-8(SP);       \
	JAE   done;                  \
	ADDQ  $(8*const_Lanes), SI;  \
	ADDQ  $(8*const_Lanes), DX;  \
	ADDQ  $(32*const_Lanes), R15; \
	MOVQ  lanes(R14), R10;       \
	TESTQ R10, R10;              \
	JZ    turn

#define TURN_HOLED(turn) \
	TURN(BucketPage_Holed, turn, settle); \
	MOVQ BucketPage_Outside(R14), R8;     \
	MOVQ (BucketPage_Outside+8)(R14), R9

#define TURN_COMPLETE(turn) \
	TURN(BucketPage_Complete, turn, across); \
	TZCNTQ R10, CX;                          \
	ANDL   $~3, CX;                          \
	SHRQ   CX, R10

// KEEP takes a lane's figures in Y0, and repeats a loop while lanes are left.
#define KEEP(add, loop, turn) \
	VMOVUPD Y0, (BX); \
	BOUND(Y0);        \
	add;              \
	ADDQ    $32, BX;  \
	LEAQ    -1(R10), AX; \
	ANDQ    AX, R10;  \
	JNZ     loop;     \
	JMP     turn

// FOUR takes the next four lanes: values in Y0, and counts in Y3. Those that are not wanted are 0, and NaN in Y2.
#define FOUR \
	MOVL      R10, AX;                 \
	ANDL      $15, AX;                 \
	SHLL      $5, AX;                  \
	VMOVUPD   (R11)(AX*1), Y2;         \
	VANDNPD   (SI)(CX*8), Y2, Y0;      \
	VANDNPD   (DX)(CX*8), Y2, Y3;      \
	VADDPD    Y3, Y8, Y8

#define NEXT(add, loop, turn) \
	VORPD Y0, Y2, Y2; \
	BOUND(Y2);        \
	add;              \
	INCL  BX;         \
	ADDQ  $4, CX;     \
	SHRQ  $4, R10;    \
	JNZ   loop;       \
	JMP   turn

// The macros from here to WIDE_NEXT are those above in AVX-512, for complete lanes.
#define WIDE_WHOLE \
	VADDPD Z12, Z0, Z4; \
	VPADDQ Z4, Z6, Z6

#define WIDE_CUT \
	WIDE_WHOLE;         \
	VSUBPD Z12, Z4, Z4; \
	VSUBPD Z4, Z0, Z0;  \
	VADDPD Z15, Z0, Z4; \
	VPADDQ Z4, Z7, Z7;  \
	VSUBPD Z15, Z4, Z4; \
	VPTERNLOGQ $0xf6, Z4, Z0, Z9

#define WIDE_DECIMAL \
	VMULPD Z15, Z0, Z4; \
	VADDPD Z12, Z4, Z4; \
	VPADDQ Z4, Z6, Z6;  \
	VSUBPD Z12, Z4, Z4; \
	VDIVPD Z15, Z4, Z4; \
	VPTERNLOGQ $0xf6, Z4, Z0, Z9

#define WIDE_TURN(turn) \
	TURN(BucketPage_Complete, turn, halve); \
	TZCNTQ R10, CX;                         \
	ANDL   $~7, CX;                         \
	SHRQ   CX, R10

// EIGHT leaves the lanes that are wanted in K1.
#define EIGHT \
	KMOVB     R10, K1;            \
	VMOVUPD.Z (SI)(CX*8), K1, Z0; \
	VMOVUPD.Z (DX)(CX*8), K1, Z3; \
	VADDPD    Z3, Z8, Z8

#define WIDE_NEXT(add, loop, turn) \
	VMINPD Z10, Z0, K1, Z10; \
	VMAXPD Z11, Z0, K1, Z11; \
	add;                     \
	ADDL   $2, BX;           \
	ADDQ   $8, CX;           \
	SHRQ   $8, R10;          \
	JNZ    loop;             \
	JMP    turn

#define HALVE(join, y, z) \
	VEXTRACTF64X4 $1, z, Y0; \
	join          Y0, y, y

// SETTLE takes the constants, each added BX times, from Y6 and Y7. It leaves in AX which lanes fit below Y1.
#define SETTLE \
	VMOVD        BX, X0;              \
	VPBROADCASTD X0, Y0;              \
	VPMULLD      Y0, Y12, Y12;        \
	VPMULLD      Y0, Y15, Y15;        \
	VPSUBQ       Y12, Y6, Y6;         \
	VPSUBQ       Y15, Y7, Y7;         \
	VPXOR        Y0, Y0, Y0;          \
	VPADDQ       Y9, Y9, Y9;          \
	VPCMPEQQ     Y0, Y9, Y9;          \
	VSUBPD       Y10, Y0, Y0;         \
	VMAXPD       Y11, Y0, Y0;         \
	VCMPPD       $1, Y1, Y0, Y0;      \
	VANDPD       Y0, Y9, Y9;          \
	VMOVMSKPD    Y9, AX

#define CLEAR \
	VPXOR Y6, Y6, Y6; \
	VPXOR Y7, Y7, Y7; \
	VPXOR Y8, Y8, Y8; \
	VPXOR Y9, Y9, Y9; \
	ALL(0x7ff<<52, X10, Y10); \
	VSUBPD Y10, Y9, Y11

#define OWN(field) (field+8*const_Complete)(DI)

// func bucketKernel(h *Bucket, first, end int)
TEXT ·bucketKernel(SB), NOSPLIT, $8-24
	MOVQ   h+0(FP), DI
	MOVQ   end+16(FP), AX
	IMUL3Q $BucketPage__size, AX, AX
	LEAQ   Bucket_Pages(DI)(AX*1), AX
	MOVQ   AX, last-8(SP)
	MOVB   $(1<<const_Complete), Bucket_unfit(DI)

	LEAQ         ·dropLanes(SB), R11
	CLEAR
	PAGES
	VPXOR        Y5, Y5, Y5
	XORL         BX, BX
	CMPB         ·hasWide(SB), $0
	JNE          wide
	VBROADCASTSD OWN(Bucket_coarse), Y12
	VBROADCASTSD OWN(Bucket_powers), Y15
	CMPB         Bucket_by(DI), $const_OfSum
	JEQ          wholeSums
	JA           wholePicks
	VBROADCASTSD OWN(Bucket_fine), Y15
	VBROADCASTSD Bucket_power(DI), Y14
	TURN_COMPLETE(wholeMeans)

fourMeans:
	FOUR
	VMULPD      Y14, Y3, Y3
	VMAXPD      Y14, Y3, Y3
	VMOVAPD     Y0, Y1
	VDIVPD      Y3, Y0, Y0
	VFMSUB231PD Y3, Y0, Y1
	VORPD       Y1, Y5, Y5
	NEXT(CUT, fourMeans, wholeMeans)
	TURN_COMPLETE(wholeSums)

fourSums:
	FOUR
	NEXT(WHOLE, fourSums, wholeSums)
	TURN_COMPLETE(wholePicks)

fourPicks:
	FOUR
	NEXT(DECIMAL, fourPicks, wholePicks)

wide:
	VBROADCASTSD X10, Z10
	VBROADCASTSD X11, Z11
	VBROADCASTSD OWN(Bucket_coarse), Z12
	VBROADCASTSD OWN(Bucket_powers), Z15
	CMPB         Bucket_by(DI), $const_OfSum
	JEQ          wideSums
	JA           widePicks
	VBROADCASTSD OWN(Bucket_fine), Z15
	VBROADCASTSD Bucket_power(DI), Z14
	WIDE_TURN(wideMeans)

eightMeans:
	EIGHT
	VMULPD      Z14, Z3, Z3
	VMOVAPD     Z0, Z1
	VDIVPD.Z    Z3, Z0, K1, Z0
	VFMSUB231PD Z3, Z0, Z1
	VORPD       Z1, Z5, Z5
	WIDE_NEXT(WIDE_CUT, eightMeans, wideMeans)
	WIDE_TURN(wideSums)

eightSums:
	EIGHT
	WIDE_NEXT(WIDE_WHOLE, eightSums, wideSums)
	WIDE_TURN(widePicks)

eightPicks:
	EIGHT
	WIDE_NEXT(WIDE_DECIMAL, eightPicks, widePicks)

halve:
	HALVE(VORPD, Y5, Z5)
	HALVE(VPADDQ, Y6, Z6)
	HALVE(VPADDQ, Y7, Z7)
	HALVE(VADDPD, Y8, Z8)
	HALVE(VORPD, Y9, Z9)
	HALVE(VMINPD, Y10, Z10)
	HALVE(VMAXPD, Y11, Z11)

across:
	VBROADCASTSD OWN(Bucket_most), Y1
	SETTLE
	ADDL         $1, AX                       // which carries into bit 4 if all fit
	NOTL         AX
	SHRL         $1, AX
	ANDB         AX, Bucket_unfit(DI)
	VPADDQ       Y5, Y5, Y5
	VPTEST       Y5, Y5
	SETNE        Bucket_Rounded(DI)
	VPUNPCKLQDQ  Y7, Y6, Y0
	VPUNPCKHQDQ  Y7, Y6, Y1
	VPADDQ       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VEXTRACTF128 $1, Y8, X1
	VADDPD       X1, X8, X8
	VPERMILPD    $1, X8, X1
	VADDPD       X1, X8, X8
	VEXTRACTF128 $1, Y10, X1
	VMINPD       X1, X10, X10
	VPERMILPD    $1, X10, X1
	VMINPD       X1, X10, X10
	VMOVLPD      X0, OWN(Bucket_high)
	VMOVHPD      X0, OWN(Bucket_low)
	VMOVLPD      X8, OWN(Bucket_Readings)
	VMOVLPD      X10, OWN(Bucket_Least)
	VEXTRACTF128 $1, Y11, X1
	VMAXPD       X1, X11, X11
	VPERMILPD    $1, X11, X1
	VMAXPD       X1, X11, X11
	VMOVLPD      X11, OWN(Bucket_Greatest)

	LEAQ         Bucket_room(DI), BX
	LEAQ         few<>(SB), R11
	VBROADCASTSD Bucket_Slots(DI), Y13
	CLEAR
	PAGES
	VMOVUPD      Bucket_coarse(DI), Y12
	CMPB         Bucket_by(DI), $const_OfSum
	JEQ          holedSums
	JA           holedPicks
	VMOVUPD      Bucket_fine(DI), Y15
	VBROADCASTSD Bucket_power(DI), Y14
	TURN_HOLED(means)

mean:
	LANE
	VFMADD231PD Y1, Y3, Y0
	VMULPD      Y14, Y2, Y2
	VDIVPD      Y2, Y0, Y0
	KEEP(CUT, mean, means)

holedSums:
	VPXOR Y15, Y15, Y15
	TURN_HOLED(sums)
	MOVQ  BucketPage_Doubtful(R14), R12
	MOVQ  (BucketPage_Doubtful+8)(R14), R13

sum:
	LANE
	AMONG(R12, R13, Y4)
	VMULPD      outwards<>(SB), Y1, Y5
	VCMPPD      $2, Y15, Y5, Y5        // where a further reading would not widen
	VANDPD      Y5, Y4, Y4
	VSUBPD      Y4, Y3, Y3
	VMAXPD      Y15, Y3, Y3
	VFMADD231PD Y1, Y3, Y0
	KEEP(WHOLE, sum, sums)

holedPicks:
	VMOVUPD Bucket_powers(DI), Y15
	TURN_HOLED(picks)
	VMOVDQU BucketPage_AtLimit(R14), X14
	VPERMQ  $0x92, Y14, Y14

pick:
	LANE
	XORL      $63, CX
	VMOVD     CX, X4
	VPSLLQ    X4, Y14, Y4
	VBLENDVPD Y4, Y1, Y0, Y0
	KEEP(DECIMAL, pick, picks)

// THREE stores the figures of the lanes with holes.
#define THREE(x, y, field) \
	VMOVUPD      x, field(DI); \
	VEXTRACTF128 $1, y, x;     \
	VMOVLPD      x, (field+16)(DI)

settle:
	LEAQ    Bucket_room(DI), AX
	SUBQ    AX, BX
	SHRQ    $5, BX
	MOVQ    BX, Bucket_holed(DI)
	JZ      done
	VMOVUPD Bucket_most(DI), Y1
	SETTLE
	NOTL    AX
	ANDL    $7, AX
	ORB     AX, Bucket_unfit(DI)
	THREE(X6, Y6, Bucket_high)
	THREE(X7, Y7, Bucket_low)
	THREE(X8, Y8, Bucket_Readings)
	THREE(X10, Y10, Bucket_Least)
	THREE(X11, Y11, Bucket_Greatest)

done:
	VZEROUPPER
	RET
