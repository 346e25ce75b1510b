#include "textflag.h"

DATA eightPlaces<>+0(SB)/8, $0x0706050403020100
GLOBL eightPlaces<>(SB), RODATA|NOPTR, $8

// func withinKernel(dst *Span, trains *model.Train, n int, from, length int64) (appended int)
TEXT ·withinKernel(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         trains+8(FP), BX
	MOVQ         n+16(FP), CX
	VMOVQ        length+32(FP), X1
	VPBROADCASTD X1, Y1
	VPMOVZXBD    eightPlaces<>(SB), Y2
	VPCMPEQD     Y3, Y3, Y3
	VPSRLD       $20, Y3, Y3           // the bits of a length
	VPXOR        Y4, Y4, Y4
	XORL         R8, R8
	MOVL         $(1<<30), R10

train:
	MOVQ         (BX), AX
	MOVQ         8(BX), SI
	MOVQ         16(BX), R9
	TESTQ        R9, R9
	JZ           next
	SUBQ         from+24(FP), AX
	CMPQ         AX, R10
	CMOVQGT      R10, AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0

eight:
	VMOVD        R9, X5
	VPBROADCASTD X5, Y5
	VPCMPGTD     Y2, Y5, Y5
	VPMASKMOVD   (SI), Y5, Y6
	VPAND        Y3, Y6, Y7
	VPSRLD       $12, Y6, Y6
	VPADDD       Y0, Y6, Y6
	VPADDD       Y6, Y7, Y7
	VPCMPGTD     Y6, Y1, Y8            // begins before the window's end
	VPCMPGTD     Y1, Y7, Y9            // ends after it
	VPAND        Y5, Y8, Y8
	VPANDN       Y5, Y9, Y9
	VMOVMSKPS    Y8, AX
	VMOVMSKPS    Y9, DX
	VPMAXSD      Y4, Y6, Y6
	VPMINSD      Y1, Y7, Y7
	VPUNPCKLDQ   Y7, Y6, Y8
	VPUNPCKHDQ   Y7, Y6, Y9
	VPERM2I128   $0x20, Y9, Y8, Y6
	VPERM2I128   $0x31, Y9, Y8, Y7
	VMOVDQU      Y6, (DI)(R8*8)
	VMOVDQU      Y7, 32(DI)(R8*8)
	POPCNTL      AX, AX
	POPCNTL      DX, DX
	ADDQ         AX, R8
	LEAQ         (SI)(DX*4), AX
	SUBQ         DX, R9
	CMOVQNE      AX, SI                // a slice must not point past its array
	CMPL         DX, $8
	JEQ          eight
	MOVQ         SI, 8(BX)
	MOVQ         R9, 16(BX)

next:
	ADDQ $32, BX
	DECQ CX
	JNZ  train
	MOVQ R8, appended+40(FP)
	VZEROUPPER
	RET

// func climbKernel(dst, steps *float64, n int, factor float64) (sum float64)
TEXT ·climbKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         steps+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Y2
	VPXOR        Y1, Y1, Y1
	VPXOR        Y3, Y3, Y3
	XORL         AX, AX

four:
	VMOVUPD    (SI)(AX*8), Y0
	VMOVUPD    Y3, (SI)(AX*8)
	VPSLLDQ    $8, Y0, Y4
	VADDPD     Y4, Y0, Y0
	VPERMILPD  $15, Y0, Y4          // the sum of each half
	VPERM2F128 $0x01, Y4, Y4, Y5    // and of the other
	VADDPD     Y5, Y4, Y4
	VBLENDPD   $3, Y3, Y5, Y5
	VADDPD     Y5, Y0, Y0
	VADDPD     Y1, Y0, Y0
	VADDPD     Y4, Y1, Y1
	VCMPPD     $4, Y3, Y0, Y4
	VANDPD     Y2, Y4, Y4
	VMULPD     Y4, Y0, Y0
	VADDPD     (DI)(AX*8), Y0, Y0
	VMOVUPD    Y0, (DI)(AX*8)
	ADDQ       $4, AX
	CMPQ       AX, CX
	JB         four
	VMOVSD     X1, sum+32(FP)
	VZEROUPPER
	RET
