#include "go_asm.h"
#include "textflag.h"

#define COLUMN (4*const_blockRows)
#define ROW (4*const_Lanes)

// HALVES loads four rows of a lane into the low half of a register, and those of the fourth lane after it into
// the high.
#define HALVES(lane, x, y) \
	VMOVDQU     (lane*COLUMN)(AX), x; \
	VINSERTI128 $1, ((lane+4)*COLUMN)(AX), y, y

// func transposeKernel(rows *row, c *columns, n int)
//
// Each step turns four rows of eight lanes.
TEXT ·transposeKernel(SB), NOSPLIT, $0-24
	MOVQ rows+0(FP), DI
	MOVQ c+8(FP), SI
	MOVQ n+16(FP), CX

rows:
	MOVQ SI, AX
	XORQ BX, BX

lanes:
	HALVES(0, X0, Y0)
	HALVES(1, X1, Y1)
	HALVES(2, X2, Y2)
	HALVES(3, X3, Y3)
	VPUNPCKLDQ  Y1, Y0, Y4
	VPUNPCKHDQ  Y1, Y0, Y5
	VPUNPCKLDQ  Y3, Y2, Y6
	VPUNPCKHDQ  Y3, Y2, Y7
	VPUNPCKLQDQ Y6, Y4, Y0
	VPUNPCKHQDQ Y6, Y4, Y1
	VPUNPCKLQDQ Y7, Y5, Y2
	VPUNPCKHQDQ Y7, Y5, Y3
	VMOVDQU     Y0, (0*ROW)(DI)(BX*1)
	VMOVDQU     Y1, (1*ROW)(DI)(BX*1)
	VMOVDQU     Y2, (2*ROW)(DI)(BX*1)
	VMOVDQU     Y3, (3*ROW)(DI)(BX*1)
	ADDQ        $(8*COLUMN), AX
	ADDQ        $32, BX
	CMPQ        BX, $ROW
	JB          lanes
	ADDQ        $16, SI
	ADDQ        $(4*ROW), DI
	SUBQ        $4, CX
	JG          rows
	VZEROUPPER
	RET

// func differencesKernel(changes *int32, masks *uint64, rows *row, n int, always uint64) int
//
// Each step takes eight lanes, and so one byte of a mask.
TEXT ·differencesKernel(SB), NOSPLIT, $0-48
	MOVQ  changes+0(FP), DI
	MOVQ  masks+8(FP), DX
	MOVQ  rows+16(FP), SI
	MOVQ  n+24(FP), CX
	MOVQ  always+32(FP), R9
	LEAQ  ·gathered(SB), R8
	SHLQ  $3, CX
	XORQ  BX, BX
	VPXOR Y3, Y3, Y3

loop:
	VMOVDQU   ROW(SI), Y0
	VPSUBD    (SI), Y0, Y0
	VPCMPEQD  Y3, Y0, Y1
	VMOVMSKPS Y1, AX
	NOTL      AX
	ORL       R9, AX
	MOVBLZX   AX, AX
	MOVB      AX, (DX)
	POPCNTL   AX, R10
	SHLL      $5, AX
	VMOVDQU   (R8)(AX*1), Y2
	VPERMD    Y0, Y2, Y0
	VMOVDQU   Y0, (DI)(BX*4)
	ADDQ      R10, BX
	RORQ      $8, R9
	INCQ      DX
	ADDQ      $32, SI
	DECQ      CX
	JNZ       loop
	MOVQ      BX, ret+40(FP)
	VZEROUPPER
	RET
