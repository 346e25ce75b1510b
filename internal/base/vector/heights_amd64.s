#include "textflag.h"

// ACROSS joins the eight numbers of a register, and leaves the result in AX.
#define ACROSS(join, y, x) \
	VEXTRACTI128 $1, y, X3; \
	join         X3, x, x; \
	VPSHUFD      $0x4e, x, X3; \
	join         X3, x, x; \
	VPSHUFD      $0xb1, x, X3; \
	join         X3, x, x; \
	VMOVD        x, AX

// func describeKernel(v *int32, n int) (least, greatest, sum int32)
TEXT ·describeKernel(SB), NOSPLIT, $0-28
	MOVQ    v+0(FP), SI
	MOVQ    n+8(FP), CX
	VMOVDQU (SI), Y0
	VMOVDQA Y0, Y1
	VPXOR   Y2, Y2, Y2

loop:
	VMOVDQU (SI), Y3
	VPMINSD Y3, Y0, Y0
	VPMAXSD Y3, Y1, Y1
	VPADDD  Y3, Y2, Y2
	ADDQ    $32, SI
	SUBQ    $8, CX
	JG      loop
	ACROSS(VPMINSD, Y0, X0)
	MOVL    AX, least+16(FP)
	ACROSS(VPMAXSD, Y1, X1)
	MOVL    AX, greatest+20(FP)
	ACROSS(VPADDD, Y2, X2)
	MOVL    AX, sum+24(FP)
	VZEROUPPER
	RET

// func addWidenedKernel(dst *int64, v *int32, n int, base int64)
TEXT ·addWidenedKernel(SB), NOSPLIT, $0-32
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VPBROADCASTQ base+24(FP), Y1

loop:
	VPMOVSXDQ (SI), Y0
	VPADDQ    Y1, Y0, Y0
	VPADDQ    (DI), Y0, Y0
	VMOVDQU   Y0, (DI)
	ADDQ      $16, SI
	ADDQ      $32, DI
	SUBQ      $4, CX
	JG        loop
	VZEROUPPER
	RET
