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
	VMOVUPD      Bucket_Limits(DI)(AX*8), Y1; \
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

#define BOUND \
	VMINPD Y0, Y10, Y10; \
	VMAXPD Y0, Y11, Y11

// KEEP takes a lane's figures in Y0, and repeats a loop while lanes are left.
#define KEEP(add, loop) \
	VMOVUPD Y0, (BX); \
	BOUND;            \
	add;              \
	ADDQ    $32, BX;  \
	LEAQ    -1(R10), AX; \
	ANDQ    AX, R10;  \
	JNZ     loop

// FOUR takes the next four lanes: values in Y0, and counts in Y3. Those that are not wanted are 0.
#define FOUR \
	MOVL      R10, AX;                 \
	ANDL      $15, AX;                 \
	SHLL      $5, AX;                  \
	VMOVUPD   (R11)(AX*1), Y2;         \
	VANDNPD   (SI)(CX*8), Y2, Y0;      \
	VANDNPD   (DX)(CX*8), Y2, Y3;      \
	VADDPD    Y3, Y8, Y8

#define NEXT(add, loop) \
	BOUND;        \
	add;          \
	ADDQ $4, CX;  \
	SHRQ $4, R10; \
	JNZ  loop

// SETTLE takes the constants, each added CX times, from Y6 and Y7. It leaves in AX which lanes fit below Y1.
#define SETTLE \
	VMOVD        CX, X0;              \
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
	VPXOR Y9, Y9, Y9

#define OWN(field) (field+8*const_Complete)(DI)

// func bucketKernel(h *Bucket, complete, holed uint64)
TEXT ·bucketKernel(SB), NOSPLIT, $0-24
	MOVQ  h+0(FP), DI
	MOVQ  Bucket_Values(DI), SI
	MOVQ  Bucket_Counts(DI), DX
	MOVB  $(1<<const_Complete), Bucket_unfit(DI)
	MOVQ  complete+8(FP), R10
	TESTQ R10, R10
	JZ    holed

	LEAQ         ·dropLanes(SB), R11
	CLEAR
	VPXOR        Y5, Y5, Y5
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	XORL         CX, CX
	VBROADCASTSD OWN(Bucket_coarse), Y12
	VBROADCASTSD OWN(Bucket_powers), Y15
	CMPB         Bucket_by(DI), $const_OfSum
	JEQ          fourSums
	JA           fourPicks
	VBROADCASTSD OWN(Bucket_fine), Y15
	VBROADCASTSD Bucket_power(DI), Y14

fourMeans:
	FOUR
	VMULPD      Y14, Y3, Y3
	VMAXPD      Y14, Y3, Y3
	VMOVAPD     Y0, Y1
	VDIVPD      Y3, Y0, Y0
	VFMSUB231PD Y3, Y0, Y1
	VORPD       Y1, Y5, Y5
	NEXT(CUT, fourMeans)
	JMP         across

fourSums:
	FOUR
	NEXT(WHOLE, fourSums)
	JMP across

fourPicks:
	FOUR
	NEXT(DECIMAL, fourPicks)

across:
	SHRL         $2, CX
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

holed:
	MOVQ         holed+16(FP), R10
	TESTQ        R10, R10
	JZ           done
	MOVQ         Bucket_Outside(DI), R8
	MOVQ         (Bucket_Outside+8)(DI), R9
	LEAQ         Bucket_room(DI), BX
	LEAQ         few<>(SB), R11
	VBROADCASTSD Bucket_Slots(DI), Y13
	CLEAR
	ALL(0x7ff<<52, X10, Y10)
	VSUBPD       Y10, Y9, Y11
	VMOVUPD      Bucket_coarse(DI), Y12
	CMPB         Bucket_by(DI), $const_OfSum
	JEQ          sums
	JA           picks
	VMOVUPD      Bucket_fine(DI), Y15
	VBROADCASTSD Bucket_power(DI), Y14

mean:
	LANE
	VFMADD231PD Y1, Y3, Y0
	VMULPD      Y14, Y2, Y2
	VDIVPD      Y2, Y0, Y0
	KEEP(CUT, mean)
	JMP         settle

sums:
	MOVQ  Bucket_Doubtful(DI), R12
	MOVQ  (Bucket_Doubtful+8)(DI), R13
	VPXOR Y15, Y15, Y15

sum:
	LANE
	AMONG(R12, R13, Y4)
	VMULPD      outwards<>(SB), Y1, Y5
	VCMPPD      $2, Y15, Y5, Y5        // where a further reading would not widen
	VANDPD      Y5, Y4, Y4
	VSUBPD      Y4, Y3, Y3
	VMAXPD      Y15, Y3, Y3
	VFMADD231PD Y1, Y3, Y0
	KEEP(WHOLE, sum)
	JMP         settle

picks:
	VMOVQ   Bucket_AtLimit(DI), X14
	VPINSRQ $1, (Bucket_AtLimit+8)(DI), X14, X14
	VPERMQ  $0x92, Y14, Y14
	VMOVUPD Bucket_powers(DI), Y15

pick:
	LANE
	XORL      $63, CX
	VMOVD     CX, X4
	VPSLLQ    X4, Y14, Y4
	VBLENDVPD Y4, Y1, Y0, Y0
	KEEP(DECIMAL, pick)

// THREE stores the figures of the lanes with holes.
#define THREE(x, y, field) \
	VMOVUPD      x, field(DI); \
	VEXTRACTF128 $1, y, x;     \
	VMOVLPD      x, (field+16)(DI)

settle:
	POPCNTQ holed+16(FP), CX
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
