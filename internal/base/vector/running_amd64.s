#include "textflag.h"

// func addUpKernel(steps *int64, n int) (bits int64)
TEXT ·addUpKernel(SB), NOSPLIT, $0-24
	MOVQ  steps+0(FP), DI
	MOVQ  n+8(FP), CX
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3

four:
	VMOVDQU    (DI), Y0
	VPSLLDQ    $8, Y0, Y4
	VPADDQ     Y4, Y0, Y0
	VPSHUFD    $0xee, Y0, Y4     // the sum of each half
	VPERM2I128 $0x01, Y4, Y4, Y5 // and of the other
	VPADDQ     Y5, Y4, Y4
	VPBLENDD   $15, Y3, Y5, Y5
	VPADDQ     Y5, Y0, Y0
	VPADDQ     Y1, Y0, Y0
	VPADDQ     Y4, Y1, Y1
	VMOVDQU    Y0, (DI)
	VPCMPGTQ   Y0, Y3, Y4
	VPXOR      Y4, Y0, Y0
	VPOR       Y0, Y2, Y2
	ADDQ       $32, DI
	SUBQ       $4, CX
	JNZ        four

	VEXTRACTI128 $1, Y2, X0
	VPOR         X0, X2, X2
	VPSHUFD      $0x4e, X2, X0
	VPOR         X0, X2, X2
	VMOVQ        X2, bits+16(FP)
	VZEROUPPER
	RET

// A small integer that is added to the bits of 1.5 × 2⁵² is added to that float.
// func addMultiplesKernel(dst *float64, v *int64, n int, factor float64)
TEXT ·addMultiplesKernel(SB), NOSPLIT, $0-32
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Y1
	MOVQ         $0x4338000000000000, AX
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	XORL         AX, AX

four:
	VPADDQ      (SI)(AX*8), Y2, Y0
	VSUBPD      Y2, Y0, Y0
	VFMADD213PD (DI)(AX*8), Y1, Y0
	VMOVUPD     Y0, (DI)(AX*8)
	ADDQ        $4, AX
	CMPQ        AX, CX
	JB          four
	VZEROUPPER
	RET

// func addDigitsKernel(dst, values *float64, n int, power, most float64) (taken int, largest float64)
TEXT ·addDigitsKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Y1
	VBROADCASTSD most+32(FP), Y2
	VPCMPEQQ     Y3, Y3, Y3
	VPSRLQ       $1, Y3, Y3       // all but the sign
	VPXOR        Y7, Y7, Y7
	XORL         AX, AX

four:
	VMULPD    (SI)(AX*8), Y1, Y0
	VROUNDPD  $8, Y0, Y0
	VDIVPD    Y1, Y0, Y4
	VANDPD    Y3, Y0, Y5
	VCMPPD    $4, (SI)(AX*8), Y4, Y4
	VCMPPD    $6, Y2, Y5, Y6
	VORPD     Y4, Y6, Y6
	VTESTPD   Y6, Y6
	JNZ       done
	VMAXPD    Y5, Y7, Y7
	VADDPD    (DI)(AX*8), Y0, Y0
	VMOVUPD   Y0, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JB        four

done:
	VEXTRACTF128 $1, Y7, X0
	VMAXPD       X0, X7, X7
	VPERMILPD    $1, X7, X0
	VMAXPD       X0, X7, X7
	MOVQ         AX, taken+40(FP)
	VMOVSD       X7, largest+48(FP)
	VZEROUPPER
	RET
