#include "go_asm.h"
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
	CMPQ         CX, $8
	JLE          last
	MOVQ         (8*32+8)(BX), AX
	PREFETCHT0   (AX)
	PREFETCHT0   64(AX)

last:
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

// func termsKernel(b *GapBins, gaps *model.Gap, n int, slot int64)
TEXT ·termsKernel(SB), NOSPLIT, $0-32
	MOVQ         b+0(FP), DI
	MOVQ         gaps+8(FP), SI
	MOVQ         n+16(FP), CX
	VMOVQ        slot+24(FP), X0
	VPBROADCASTD X0, Y0
	VPMOVZXBD    eightPlaces<>(SB), Y2
	VPCMPEQD     Y3, Y3, Y3
	VPSLLD       $31, Y3, Y4
	VPSRLD       $20, Y3, Y3
	VBROADCASTSS (GapBins_near+nearBins_scale)(DI), Y10
	VBROADCASTSS (GapBins_near+nearBins_low)(DI), Y11
	VBROADCASTSS (GapBins_near+nearBins_high)(DI), Y12
	MOVQ         GapBins_waiting(DI), AX
	LEAQ         (DI)(AX*4), DI

eight:
	VMOVD        CX, X5
	VPBROADCASTD X5, Y5
	VPCMPGTD     Y2, Y5, Y5
	VPMASKMOVD   (SI), Y5, Y6
	VPAND        Y3, Y6, Y8
	VPSRLD       $12, Y6, Y6
	VPADDD       Y0, Y6, Y6
	VPADDD       Y6, Y8, Y7
	VMOVDQU      Y6, GapBins_firsts(DI)
	VMOVDQU      Y7, GapBins_afters(DI)
	VCVTDQ2PS    Y6, Y6
	VCVTDQ2PS    Y7, Y7
	VFMADD213PS  Y11, Y10, Y6
	VFMADD213PS  Y12, Y10, Y7
	VCVTTPS2DQ   Y6, Y6
	VCVTTPS2DQ   Y7, Y7
	VPCMPEQD     Y6, Y7, Y7
	VPSLLD       $const_openBits, Y8, Y8
	VPOR         Y6, Y8, Y8
	VBLENDVPS    Y7, Y8, Y4, Y8
	VMOVDQU      Y8, GapBins_terms(DI)
	ADDQ         $32, SI
	ADDQ         $32, DI
	SUBQ         $8, CX
	JGT          eight
	VZEROUPPER
	RET

// TWO adds the two terms in a register.
#define TWO(terms) \
	MOVWLZX terms, AX;          \
	MOVL    terms, DX;          \
	ANDL    $0x0fff0000, DX;    \
	SUBQ    DX, (DI)(AX*8);     \
	SHRQ    $32, terms;         \
	MOVWLZX terms, AX;          \
	ANDL    $0x0fff0000, terms; \
	SUBQ    terms, (DI)(AX*8)

// func binsKernel(bins *Edge, terms *uint32, n int, unsure *uint64)
TEXT ·binsKernel(SB), NOSPLIT, $0-32
	MOVQ bins+0(FP), DI
	MOVQ terms+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ unsure+24(FP), BX

eight:
	VMOVDQU   (SI), Y0
	MOVQ      (SI), R8
	MOVQ      8(SI), R9
	MOVQ      16(SI), R10
	MOVQ      24(SI), R11
	TWO(R8)
	TWO(R9)
	TWO(R10)
	TWO(R11)
	VMOVMSKPS Y0, AX
	MOVB      AX, (BX)
	INCQ      BX
	ADDQ      $32, SI
	SUBQ      $8, CX
	JGT       eight
	VZEROUPPER
	RET
