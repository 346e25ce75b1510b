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
	VMOVUPD      Holed_Limits(DI)(AX*8), Y1; \
	AMONG(R8, R9, Y2);                       \
	VSUBPD       Y2, Y13, Y2;                \
	VBLENDPD     $1, Y3, Y2, Y2;             \
	VADDPD       Y2, Y8, Y8;                 \
	VSUBPD       Y3, Y2, Y3

// KEEP takes the figures of Y0, and repeats a loop while lanes are left.
#define KEEP(loop) \
	VMOVUPD Y0, (BX);     \
	VMINPD  Y0, Y10, Y10; \
	VMAXPD  Y0, Y11, Y11; \
	ADDQ    $32, BX;      \
	LEAQ    -1(R10), AX;  \
	ANDQ    AX, R10;      \
	JNZ     loop

// func holedKernel(h *Holed, lanes uint64, by Bounding)
TEXT ·holedKernel(SB), NOSPLIT, $0-17
	MOVQ         h+0(FP), DI
	MOVQ         lanes+8(FP), R10
	MOVQ         Holed_Values(DI), SI
	MOVQ         Holed_Counts(DI), DX
	MOVQ         Holed_Outside(DI), R8
	MOVQ         (Holed_Outside+8)(DI), R9
	LEAQ         Holed_room(DI), BX
	LEAQ         few<>(SB), R11
	VBROADCASTSD Holed_Slots(DI), Y13
	VPXOR        Y8, Y8, Y8
	VPXOR        Y9, Y9, Y9
	ALL(0x7ff<<52, X12, Y12)
	VMOVAPD      Y12, Y10
	VSUBPD       Y12, Y9, Y11
	CMPB         by+16(FP), $const_OfSum
	JEQ          sums
	JA           picks
	VBROADCASTSD Holed_Power(DI), Y14

mean:
	LANE
	VFMADD231PD Y1, Y3, Y0
	VMULPD      Y14, Y2, Y2
	VDIVPD      Y2, Y0, Y0
	KEEP(mean)
	JMP         cuts

sums:
	MOVQ Holed_Doubtful(DI), R12
	MOVQ (Holed_Doubtful+8)(DI), R13

sum:
	LANE
	AMONG(R12, R13, Y4)
	VMULPD      outwards<>(SB), Y1, Y5
	VCMPPD      $2, Y9, Y5, Y5         // where a further reading would not widen
	VANDPD      Y5, Y4, Y4
	VSUBPD      Y4, Y3, Y3
	VMAXPD      Y9, Y3, Y3
	VFMADD231PD Y1, Y3, Y0
	KEEP(sum)
	JMP         cuts

picks:
	VMOVDQU Holed_AtLimit(DI), X14
	VPERMQ  $0x92, Y14, Y14

pick:
	LANE
	XORL      $63, CX
	VMOVD     CX, X4
	VPSLLQ    X4, Y14, Y4
	VBLENDVPD Y4, Y1, Y0, Y0
	KEEP(pick)

	// This is cutAt, for each figure at its own fixedExponent.
cuts:
	VMOVLPD X8, Holed_Stored(DI)
	VMOVHPD X8, Holed_All(DI)
	VMOVUPD Y10, Holed_Least(DI)
	VMOVUPD Y11, Holed_Greatest(DI)
	VANDPD  Y12, Y10, Y10
	VANDPD  Y12, Y11, Y11
	ALL(const_finestFixed<<52, X13, Y13)
	VPMAXUD Y10, Y13, Y13
	VPMAXUD Y11, Y13, Y13
	ALL((2*const_cutRoom+1)<<51, X0, Y0)
	VPADDQ  Y0, Y13, Y13
	ALL(const_cutBits<<52, X0, Y0)
	VPSUBQ  Y0, Y13, Y14
	VPXOR   Y0, Y0, Y0
	VPXOR   Y1, Y1, Y1
	VPXOR   Y2, Y2, Y2
	LEAQ    Holed_room(DI), SI

cut:
	VMOVUPD  (SI), Y3
	VROUNDPD $3, Y3, Y4
	VXORPD   Y3, Y4, Y4
	VORPD    Y4, Y9, Y9
	VADDPD   Y13, Y3, Y4
	VSUBPD   Y13, Y4, Y4
	VADDPD   Y4, Y0, Y0
	VSUBPD   Y4, Y3, Y3
	VADDPD   Y14, Y3, Y4
	VSUBPD   Y14, Y4, Y4
	VADDPD   Y4, Y1, Y1
	VXORPD   Y4, Y3, Y3
	VORPD    Y3, Y2, Y2
	ADDQ     $32, SI
	CMPQ     SI, BX
	JB       cut
	VMOVUPD  Y0, Holed_high(DI)
	VMOVUPD  Y1, Holed_low(DI)
	VMOVUPD  Y2, Holed_left(DI)
	VMOVUPD  Y9, Holed_fractions(DI)
	VZEROUPPER
	RET
