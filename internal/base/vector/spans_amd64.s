#include "textflag.h"

// func spansKernel(dst *float64, size int, spans *Span, n int, masked *[32]float64) (done int)
TEXT ·spansKernel(SB), NOSPLIT, $0-48
	MOVQ dst+0(FP), DI
	MOVQ size+8(FP), R8
	MOVQ spans+16(FP), SI
	MOVQ masked+32(FP), R9
	SUBQ $16, R8
	MOVQ $-16, R10
	XORQ AX, AX

span:
	MOVL (SI)(AX*8), BX
	MOVL 4(SI)(AX*8), CX
	CMPQ CX, R8
	JGT  end
	LEAQ (DI)(BX*8), DX
	SUBQ CX, BX         // less than 0, by the numbers that are left
	JGE  end

block:
	MOVQ    BX, CX
	CMPQ    CX, R10
	CMOVQLT R10, CX
	VMOVUPD 128(R9)(CX*8), Y0
	VMOVUPD 160(R9)(CX*8), Y1
	VMOVUPD 192(R9)(CX*8), Y2
	VMOVUPD 224(R9)(CX*8), Y3
	VADDPD  (DX), Y0, Y0
	VADDPD  32(DX), Y1, Y1
	VADDPD  64(DX), Y2, Y2
	VADDPD  96(DX), Y3, Y3
	VMOVUPD Y0, (DX)
	VMOVUPD Y1, 32(DX)
	VMOVUPD Y2, 64(DX)
	VMOVUPD Y3, 96(DX)
	ADDQ    $128, DX
	ADDQ    $16, BX
	JLT     block
	INCQ    AX
	CMPQ    AX, n+24(FP)
	JLT     span

end:
	MOVQ AX, done+40(FP)
	VZEROUPPER
	RET
