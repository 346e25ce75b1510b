#include "go_asm.h"
#include "textflag.h"

// Z16 to Z23 have the parts, Z24 and Z25 the stored and the missing readings, Z26 the greatest negated mean, Z27 the
// largest figure, Z28 what the divisions leave, and Z29 what the cuts leave.

// CUT leaves the two integers of the figures of Z0 in Z1 and Z2.
#define CUT \
	VRANGEPD   $11, Z0, Z27, Z27; \
	VMULPD     Z10, Z0, Z0;       \
	VCVTTPD2QQ Z0, Z1;            \
	VREDUCEPD  $3, Z0, Z0;        \
	VMULPD     Z11, Z0, Z0;       \
	VCVTTPD2QQ Z0, Z2;            \
	VREDUCEPD  $3, Z0, Z0;        \
	VORPD      Z0, Z29, Z29

// BOUND adds the means that the sums of Z3 would have with the readings of Z5 at a limit. Z6 has their divisors.
#define BOUND(side, limits, high, low) \
	KMOVB       (Means_Bounded+8*side)(DI)(BX*1), K3; \
	VMOVUPD     (limits)(CX*1), Z0;                   \
	VFMADD213PD Z3, Z5, Z0;                           \
	VDIVPD.Z    Z6, Z0, K3, Z0;                       \
	CUT;                                              \
	VPADDQ      Z1, high, high;                       \
	VPADDQ      Z2, low, low

// BOTH joins the lanes of each of two registers, and leaves the two results in X0.
#define BOTH(op, a, b) \
	VUNPCKLPD     b, a, Z0;   \
	VUNPCKHPD     b, a, Z1;   \
	op            Z1, Z0, Z0; \
	VEXTRACTF64X4 $1, Z0, Y1; \
	op            Y1, Y0, Y0; \
	VEXTRACTF128  $1, Y0, X1; \
	op            X1, X0, X0

#define PARTS(i, high, low) \
	BOTH(VPADDQ, high, low); \
	VMOVDQU X0, (Means_parts+16*i)(DI)

// ANY tells whether any lane of a register is not 0, whatever its sign.
#define ANY(z, field) \
	VPSLLQ   $1, z, z; \
	VPTESTMQ z, z, K1; \
	KORTESTB K1, K1;   \
	SETNE    field(DI)

#define CLEAR(a, b) \
	VPXORQ a, a, a; \
	VPXORQ b, b, b

// func meansKernel(m *Means, coarse, fine float64)
TEXT ·meansKernel(SB), NOSPLIT, $0-24
	MOVQ         m+0(FP), DI
	MOVQ         Means_Sums(DI), SI
	MOVQ         Means_Counts(DI), DX
	MOVQ         Means_Least(DI), R8
	MOVQ         Means_Greatest(DI), R9
	MOVQ         Means_Complete(DI), R10
	ORQ          Means_Holed(DI), R10
	VBROADCASTSD coarse+8(FP), Z10
	VBROADCASTSD fine+16(FP), Z11
	VBROADCASTSD Means_Power(DI), Z12
	VBROADCASTSD Means_Slots(DI), Z13
	MOVQ         $0x3ff0000000000000, AX
	VPBROADCASTQ AX, Z14
	CLEAR(Z16, Z17)
	CLEAR(Z18, Z19)
	CLEAR(Z20, Z21)
	CLEAR(Z22, Z23)
	CLEAR(Z24, Z25)
	CLEAR(Z26, Z27)
	CLEAR(Z28, Z29)
	VPXORQ       Z9, Z9, Z9
	XORL         BX, BX
	XORL         CX, CX

loop:
	KMOVB       Means_Complete(DI)(BX*1), K1
	KMOVB       Means_Holed(DI)(BX*1), K2
	KMOVB       R10, K3
	VMOVUPD.Z   (SI)(CX*1), K3, Z3
	VMOVUPD.Z   (DX)(CX*1), K3, Z4
	VADDPD      Z4, Z24, Z24
	VMULPD      Z12, Z4, Z6
	VDIVPD.Z    Z6, Z3, K3, Z0
	VFMSUB213PD Z3, Z0, Z6
	VORPD       Z6, Z28, K1, Z28
	VSUBPD      Z0, Z9, Z6
	VMAXPD      Z6, Z26, Z26
	CUT
	VPADDQ      Z1, Z16, K1, Z16
	VPADDQ      Z2, Z17, K1, Z17
	VPADDQ      Z1, Z18, K2, Z18
	VPADDQ      Z2, Z19, K2, Z19

	CMPQ     Means_Holed(DI), $0
	JEQ      next
	KMOVB    Means_Before(DI)(BX*1), K4
	KMOVB    Means_After(DI)(BX*1), K5
	VMOVAPD  Z13, Z6
	VSUBPD   Z14, Z6, K4, Z6
	VSUBPD   Z14, Z6, K5, Z6
	VSUBPD.Z Z4, Z6, K2, Z5
	VADDPD   Z5, Z25, Z25
	VMULPD   Z12, Z6, Z6
	BOUND(0, R8, Z20, Z21)
	BOUND(1, R9, Z22, Z23)

next:
	INCQ BX
	ADDQ $64, CX
	SHRQ $8, R10
	JNZ  loop

	PARTS(0, Z16, Z17)
	PARTS(1, Z18, Z19)
	PARTS(2, Z20, Z21)
	PARTS(3, Z22, Z23)
	BOTH(VADDPD, Z24, Z25)
	VMOVLPD X0, Means_Stored(DI)
	VMOVHPD X0, Means_Missing(DI)
	BOTH(VMAXPD, Z26, Z27)
	VMOVLPD X0, Means_Negative(DI)
	VMOVHPD X0, Means_largest(DI)
	ANY(Z28, Means_Rounded)
	ANY(Z29, Means_left)
	VZEROUPPER
	RET
