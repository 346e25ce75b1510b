#include "textflag.h"

DATA sixteenPlaces<>+0(SB)/8, $0x0706050403020100
DATA sixteenPlaces<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL sixteenPlaces<>(SB), RODATA|NOPTR, $16

DATA eightBits<>+0(SB)/8, $0x8040201008040201
GLOBL eightBits<>(SB), RODATA|NOPTR, $8

// CHOOSE prepares Y10 to Y15 for OTHERS. Y15 is all ones.
#define CHOOSE(lanes) \
	VBROADCASTI128 (lanes), Y10;         \
	VBROADCASTI128 16(lanes), Y11;       \
	VPBROADCASTQ   eightBits<>(SB), Y12; \
	VPCMPEQW       Y15, Y15, Y15;        \
	VPSRLW         $12, Y15, Y13;        \
	VPXOR          Y14, Y14, Y14

// OTHERS sets Y1 to all ones for each flip in Y0 whose lane is not chosen. It spoils Y2.
#define OTHERS \
	VPSRLW    $3, Y0, Y1;     \
	VPAND     Y13, Y1, Y1;    \
	VPSHUFB   Y1, Y11, Y2;    \
	VPSHUFB   Y1, Y10, Y1;    \
	VPBLENDVB Y0, Y2, Y1, Y1; \
	VPAND     Y13, Y0, Y2;    \
	VPSHUFB   Y2, Y12, Y2;    \
	VPAND     Y2, Y1, Y1;     \
	VPSLLW    $8, Y1, Y1;     \
	VPCMPEQW  Y14, Y1, Y1

// func flipsKernel(flips *byte, n, row int, chosen *[4]uint64) (all, rows, ofChosen int32)
TEXT ·flipsKernel(SB), NOSPLIT, $0-44
	MOVQ         flips+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVQ         chosen+24(FP), AX
	CHOOSE(AX)
	VMOVQ        row+16(FP), X9
	VPBROADCASTW X9, Y9
	VPMOVZXBW    sixteenPlaces<>(SB), Y8
	VPXOR        Y5, Y5, Y5
	VPXOR        Y6, Y6, Y6
	VPXOR        Y7, Y7, Y7
	MOVL         $16, DX

sixteen:
	VMOVDQU      (SI), Y0
	MOVQ         CX, AX
	CMPQ         AX, DX
	CMOVQGT      DX, AX
	VMOVD        AX, X3
	VPBROADCASTW X3, Y3
	VPCMPGTW     Y8, Y3, Y3
	VPSRLW       $9, Y0, Y4
	VPCMPGTW     Y9, Y4, Y1
	VPANDN       Y3, Y1, Y3  // those that count
	VPMOVMSKB    Y3, AX
	VPSLLW       $7, Y0, Y1
	VPSRAW       $15, Y1, Y1
	VPXOR        Y1, Y3, Y3
	VPSUBW       Y1, Y3, Y3  // their signs
	VPMADDWD     Y3, Y4, Y4
	VPADDD       Y4, Y6, Y6
	VPSUBW       Y3, Y5, Y5
	OTHERS
	VPANDN       Y3, Y1, Y3
	VPSUBW       Y3, Y7, Y7
	ADDQ         $32, SI
	SUBQ         $16, CX
	INCL         AX
	JZ           sixteen

	VPMADDWD     Y15, Y5, Y5
	VPMADDWD     Y15, Y7, Y7
	VPHADDD      Y6, Y5, Y5
	VPHADDD      Y7, Y7, Y7
	VPHADDD      Y7, Y5, Y5
	VEXTRACTI128 $1, Y5, X6
	VPADDD       X6, X5, X5
	VMOVSS       X5, all+32(FP)
	VPEXTRD      $1, X5, AX
	VPEXTRD      $2, X5, DX
	MOVL         AX, rows+36(FP)
	MOVL         DX, ofChosen+40(FP)
	VZEROUPPER
	RET

// func fewOfLanesKernel(dst *uint16, pairs *byte, n int, lanes *[4]uint64) (kept int)
TEXT ·fewOfLanesKernel(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ pairs+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ lanes+24(FP), AX
	CHOOSE(AX)
	XORL R8, R8

sixteen:
	VMOVDQU   (SI), Y0
	OTHERS
	VPMOVMSKB Y1, AX
	NOTL      AX
	ANDL      $0x55555555, AX
	JZ        next

keep:
	BSFL    AX, DX
	MOVWLZX (SI)(DX*1), DX
	MOVW    DX, (DI)(R8*2)
	INCQ    R8
	LEAL    -1(AX), DX
	ANDL    DX, AX
	JNZ     keep

next:
	ADDQ $32, SI
	SUBQ $16, CX
	JNZ  sixteen
	MOVQ R8, kept+32(FP)
	VZEROUPPER
	RET
