#include "textflag.h"

// func addCountsKernel(dst *int32, counts *uint16, n int)
TEXT ·addCountsKernel(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ counts+8(FP), SI
	MOVQ n+16(FP), CX
	XORQ AX, AX

next:
	VPMOVZXWD (SI)(AX*2), Y0
	VPADDD    (DI)(AX*4), Y0, Y0
	VMOVDQU   Y0, (DI)(AX*4)
	ADDQ      $8, AX
	CMPQ      AX, CX
	JB        next
	VZEROUPPER
	RET
