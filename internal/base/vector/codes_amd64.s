#include "textflag.h"

// Adding 2^52 to a smaller whole number leaves that number in the low bits of the float.
#define TWO_TO_52 $0x4330000000000000

// DISTANCE leaves four figures times the power (Y0) in Y4, those rounded in Y5, and their distances from the
// base (Y1) in Y6. Y2 has 2^52.
#define DISTANCE \
	VMULPD   (SI), Y0, Y4; \
	VROUNDPD $8, Y4, Y5;   \
	VSUBPD   Y1, Y5, Y6;   \
	VADDPD   Y2, Y6, Y6;   \
	VPXOR    Y2, Y6, Y6

// func wholeKernel(figures *float64, n int, power, base, noise float64) (union uint64, whole bool)
TEXT ·wholeKernel(SB), NOSPLIT, $0-49
	MOVQ         figures+0(FP), SI
	MOVQ         n+8(FP), CX
	VBROADCASTSD power+16(FP), Y0
	VBROADCASTSD base+24(FP), Y1
	VBROADCASTSD noise+32(FP), Y3
	MOVQ         TWO_TO_52, AX
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	VPXOR        Y7, Y7, Y7
	VPCMPEQB     Y8, Y8, Y8
	VPSRLQ       $1, Y8, Y8       // all but the sign

loop:
	DISTANCE
	VPOR    Y6, Y7, Y7
	VSUBPD  Y5, Y4, Y5
	VANDPD  Y8, Y5, Y5
	VANDPD  Y8, Y4, Y4
	VMULPD  Y3, Y4, Y4
	VCMPPD  $1, Y5, Y4, Y4
	VTESTPD Y4, Y4
	JNZ     done
	ADDQ    $32, SI
	SUBQ    $4, CX
	JNZ     loop

done:
	SETEQ        whole+48(FP)
	VEXTRACTI128 $1, Y7, X6
	VPOR         X6, X7, X7
	VPSHUFD      $0x4e, X7, X6
	VPOR         X6, X7, X7
	VMOVQ        X7, union+40(FP)
	VZEROUPPER
	RET

// For codes of 1, 2 and 4 bytes: which bytes of four 32-bit numbers they are.
DATA  lowBytes<>+0(SB)/8, $0x000000000c080400
DATA  lowBytes<>+16(SB)/8, $0x0d0c090805040100
DATA  lowBytes<>+32(SB)/8, $0x0706050403020100
DATA  lowBytes<>+40(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL lowBytes<>(SB), RODATA|NOPTR, $48

// func codesKernel(codes *byte, figures *float64, n int, power, base float64, shift, width int)
TEXT ·codesKernel(SB), NOSPLIT, $0-56
	MOVQ         codes+0(FP), DI
	MOVQ         figures+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Y0
	VBROADCASTSD base+32(FP), Y1
	VPBROADCASTQ shift+40(FP), Y3
	MOVQ         width+48(FP), DX
	MOVQ         TWO_TO_52, AX
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	MOVQ         DX, BX
	ANDQ         $6, BX
	LEAQ         lowBytes<>(SB), AX
	VMOVDQU      (AX)(BX*8), X7

loop:
	DISTANCE
	VPSRLVQ      Y3, Y6, Y6
	VEXTRACTI128 $1, Y6, X5
	VSHUFPS      $0x88, X5, X6, X6
	VPSHUFB      X7, X6, X6
	VMOVDQU      X6, (DI)
	LEAQ         (DI)(DX*4), DI
	ADDQ         $32, SI
	SUBQ         $4, CX
	JNZ          loop
	VZEROUPPER
	RET

// func belowKernel(set *uint64, values *int32, n int, limit int32)
TEXT ·belowKernel(SB), NOSPLIT, $0-28
	MOVQ         set+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSS limit+24(FP), Y0

loop:
	VPCMPGTD  (SI), Y0, Y1
	VMOVMSKPS Y1, AX
	MOVB      AX, (DI)
	INCQ      DI
	ADDQ      $32, SI
	SUBQ      $8, CX
	JNZ       loop
	VZEROUPPER
	RET

// func beyondKernel(dst, values *float64, n int, bound, sign float64) (kept int)
TEXT ·beyondKernel(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD bound+24(FP), Y0
	VBROADCASTSD sign+32(FP), Y1
	LEAQ         ·squeeze(SB), R8
	XORL         DX, DX

loop:
	VMOVUPD   (SI), Y2
	VMULPD    Y1, Y2, Y3
	VCMPPD    $1, Y3, Y0, Y3
	VMOVMSKPD Y3, AX
	POPCNTL   AX, BX
	SHLL      $5, AX
	VMOVDQU   (R8)(AX*1), Y3
	VPERMD    Y2, Y3, Y2
	VMOVUPD   Y2, (DI)(DX*8)
	ADDQ      BX, DX
	ADDQ      $32, SI
	SUBQ      $4, CX
	JNZ       loop
	MOVQ      DX, kept+40(FP)
	VZEROUPPER
	RET

#define OUTER(op, loop) \
loop:                     \
	VMOVUPD (SI), Y0;     \
	op      (DI), Y0, Y0; \
	VMOVUPD Y0, (DI);     \
	ADDQ    DX, SI;       \
	ADDQ    $32, DI;      \
	SUBQ    $4, CX;       \
	JNZ     loop;         \
	VZEROUPPER;           \
	RET

// func outerKernel(dst, src *float64, n, stride int, least bool)
TEXT ·outerKernel(SB), NOSPLIT, $0-33
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ stride+24(FP), DX
	CMPB least+32(FP), $0
	JNE  lesser
	OUTER(VMAXPD, greater)
	OUTER(VMINPD, lesser)
