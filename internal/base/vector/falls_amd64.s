#include "textflag.h"

// FOUR adds the falls of four values to a sum, and notes their fractions in Y2.
#define FOUR(at, sum) \
	VMOVUPD  at(SI), Y3;              \
	VCMPPD   $14, (at+8)(SI), Y3, Y4; \
	VANDPD   Y4, Y3, Y3;              \
	VADDPD   Y3, sum, sum;            \
	VROUNDPD $3, Y3, Y4;              \
	VXORPD   Y3, Y4, Y4;              \
	VORPD    Y4, Y2, Y2

// func fallsKernel(v *float64, n int) (sum float64, whole bool)
TEXT ·fallsKernel(SB), NOSPLIT, $0-25
	MOVQ  v+0(FP), SI
	MOVQ  n+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2

loop:
	FOUR(0, Y0)
	FOUR(32, Y1)
	ADDQ         $64, SI
	SUBQ         $8, CX
	JNZ          loop
	VADDPD       Y1, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPD       X1, X0, X0
	VHADDPD      X0, X0, X0
	VMOVSD       X0, sum+16(FP)
	VPTEST       Y2, Y2
	SETEQ        whole+24(FP)
	VZEROUPPER
	RET
