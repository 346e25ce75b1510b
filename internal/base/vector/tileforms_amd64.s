#include "textflag.h"

// func oneLaneKernel(changes *int32, masks, nibbles *byte, steps *Steps, stride, rows, lane, last int)
TEXT ·oneLaneKernel(SB), NOSPLIT, $0-64
	MOVQ changes+0(FP), DI
	MOVQ masks+8(FP), SI
	MOVQ nibbles+16(FP), R8
	MOVQ steps+24(FP), R9
	MOVQ stride+32(FP), R10
	SHLQ $3, R10
	MOVQ rows+40(FP), CX
	MOVQ lane+48(FP), R11
	MOVQ last+56(FP), R13
	XORQ R12, R12 // the nibbles of the rows before

row:
	BZHIQ   R10, (SI), AX
	BZHIQ   R11, AX, BX
	POPCNTQ BX, BX
	ADDQ    R12, BX
	POPCNTQ AX, DX
	ADDQ    DX, R12
	CMPQ    BX, R13
	CMOVQHI R13, BX
	LEAL    (BX*4), DX
	ANDL    $4, DX
	SHRQ    $1, BX
	MOVBLZX (R8)(BX*1), BX
	SHRXL   DX, BX, BX
	ANDL    $15, BX
	MOVBLSX (R9)(BX*1), BX
	BTQ     R11, AX
	SBBL    DX, DX
	ANDL    DX, BX
	MOVL    BX, (DI)
	ADDQ    stride+32(FP), SI
	ADDQ    $4, DI
	DECQ    CX
	JNZ     row
	RET

// func layWordsKernel(dst *int32, words *byte, rows, lanes int)
TEXT ·layWordsKernel(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ rows+16(FP), CX
	MOVQ lanes+24(FP), DX

row:
	XORQ AX, AX

lanes:
	VPMOVSXWD (SI)(AX*2), Y0
	VMOVDQU   Y0, (DI)(AX*4)
	ADDQ      $8, AX
	CMPQ      AX, DX
	JL        lanes
	LEAQ      (SI)(DX*2), SI
	ADDQ      $256, DI
	DECQ      CX
	JNZ       row
	VZEROUPPER
	RET
