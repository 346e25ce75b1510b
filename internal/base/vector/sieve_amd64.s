#include "textflag.h"

// func siftKernel(dst, pieces, passed *uint32, blocks int, ranks *[4]uint64)
TEXT ·siftKernel(SB), NOSPLIT, $0-40
	MOVQ     dst+0(FP), DI
	MOVQ     pieces+8(FP), SI
	MOVQ     passed+16(FP), R8
	MOVQ     blocks+24(FP), CX
	MOVQ     ranks+32(FP), AX
	VMOVDQU  (AX), Y4
	VPCMPEQD Y5, Y5, Y5
	VPSRLD   $27, Y5, Y5       // 31
	LEAQ     ·gathers(SB), R9
	XORL     DX, DX

loop:
	VMOVDQU   (SI), Y0
	VPSRLD    $29, Y0, Y1
	VPERMD    Y4, Y1, Y1       // the word of each rank
	VPSRLD    $24, Y0, Y2
	VPANDN    Y5, Y2, Y2
	VPSLLVD   Y2, Y1, Y1
	VMOVMSKPS Y1, AX
	VPMOVZXBD (R9)(AX*8), Y1
	VPERMD    Y0, Y1, Y0
	VMOVDQU   Y0, (DI)(DX*4)
	MOVL      DX, BX
	SHLL      $8, BX
	ORL       AX, BX
	MOVL      BX, (R8)
	POPCNTL   AX, AX
	ADDL      AX, DX
	ADDQ      $32, SI
	ADDQ      $4, R8
	DECQ      CX
	JG        loop
	VZEROUPPER
	RET
