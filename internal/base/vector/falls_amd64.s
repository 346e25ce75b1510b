#include "go_asm.h"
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

#define LOAD(field, y) VMOVDQU field(DI), y
#define KEEP(field, y) VMOVDQU y, field(DI)

#define EACH(op) \
	op(Trend_Count, Y0);    \
	op(Trend_FirstRow, Y1); \
	op(Trend_LastRow, Y2);  \
	op(Trend_First, Y3);    \
	op(Trend_Last, Y4);     \
	op(Trend_Least, Y5);    \
	op(Trend_Greatest, Y6); \
	op(Trend_Falls, Y7);    \
	op(Trend_Rises, Y8);    \
	op(Trend_Fallen, Y9)

// func trendKernel(t *Trend, rows *Row, n, number int)
TEXT ·trendKernel(SB), NOSPLIT, $0-32
	MOVQ  t+0(FP), DI
	MOVQ  rows+8(FP), BX
	MOVQ  $(const_Lanes/8), DX
	VPXOR Y15, Y15, Y15

eight:
	EACH(LOAD)
	MOVQ         BX, SI
	MOVQ         n+16(FP), CX
	VMOVQ        number+24(FP), X10
	VPBROADCASTD X10, Y10

row:
	VMOVDQU   (SI), Y11
	VPCMPEQD  Y15, Y11, Y12      // no reading
	VPCMPEQD  Y15, Y4, Y13       // none before
	VPBLENDVB Y13, Y10, Y1, Y1
	VPBLENDVB Y13, Y11, Y3, Y3
	VPBLENDVB Y12, Y2, Y10, Y2
	VPMAXSD   Y11, Y6, Y6
	VPOR      Y12, Y11, Y14
	VPMINUD   Y14, Y5, Y5
	VPAND     Y12, Y4, Y14
	VPOR      Y14, Y11, Y11      // or else the last
	VPCMPGTD  Y11, Y4, Y14
	VPSUBD    Y14, Y7, Y7
	VPAND     Y14, Y4, Y14
	VPADDD    Y14, Y9, Y9
	VPCMPGTD  Y4, Y11, Y14
	VPANDN    Y14, Y13, Y14
	VPSUBD    Y14, Y8, Y8
	VMOVDQA   Y11, Y4
	VPCMPEQD  Y14, Y14, Y14
	VPSUBD    Y14, Y10, Y10
	VPXOR     Y14, Y12, Y12
	VPSUBD    Y12, Y0, Y0
	ADDQ      $(4*const_Lanes), SI
	DECQ      CX
	JNZ       row
	EACH(KEEP)
	ADDQ      $32, DI
	ADDQ      $32, BX
	DECQ      DX
	JNZ       eight
	VZEROUPPER
	RET
