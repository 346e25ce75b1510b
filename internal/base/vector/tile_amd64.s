#include "go_asm.h"
#include "textflag.h"

#define ROW (4*const_Lanes)

// func unpackKernel(dst *int32, src *byte, u *unpacker, width, n int)
TEXT ·unpackKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         src+8(FP), SI
	MOVQ         u+16(FP), AX
	MOVQ         width+24(FP), DX
	MOVQ         n+32(FP), CX
	MOVQ         DX, BX
	SHRQ         $1, BX
	VMOVDQU      unpacker_bytes(AX), Y1
	VMOVDQU      unpacker_shifts(AX), Y2
	VPBROADCASTD unpacker_mask(AX), Y3

loop:
	VMOVDQU     (SI), X0
	VINSERTI128 $1, (SI)(BX*1), Y0, Y0
	VPSHUFB     Y1, Y0, Y0
	VPSRLVD     Y2, Y0, Y0
	VPAND       Y3, Y0, Y0
	VMOVDQU     Y0, (DI)
	ADDQ        DX, SI
	ADDQ        $32, DI
	SUBQ        $8, CX
	JG          loop
	VZEROUPPER
	RET

// HALVES loads four rows of the next lane into the low half of a register, and those of the fourth lane after it into
// the high.
#define HALVES(x, y) \
	VMOVDQU     (AX), x;              \
	VINSERTI128 $1, (AX)(R8*4), y, y; \
	ADDQ        R8, AX

// func transposeKernel(rows *Row, columns *int32, stride, n, lanes int)
//
// Each step turns four rows of eight lanes.
TEXT ·transposeKernel(SB), NOSPLIT, $0-40
	MOVQ rows+0(FP), DI
	MOVQ columns+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ n+24(FP), CX
	MOVQ lanes+32(FP), R9

rows:
	MOVQ SI, AX
	XORQ BX, BX

lanes:
	HALVES(X0, Y0)
	HALVES(X1, Y1)
	HALVES(X2, Y2)
	HALVES(X3, Y3)
	VPUNPCKLDQ  Y1, Y0, Y4
	VPUNPCKHDQ  Y1, Y0, Y5
	VPUNPCKLDQ  Y3, Y2, Y6
	VPUNPCKHDQ  Y3, Y2, Y7
	VPUNPCKLQDQ Y6, Y4, Y0
	VPUNPCKHQDQ Y6, Y4, Y1
	VPUNPCKLQDQ Y7, Y5, Y2
	VPUNPCKHQDQ Y7, Y5, Y3
	VMOVDQU     Y0, (0*ROW)(DI)(BX*4)
	VMOVDQU     Y1, (1*ROW)(DI)(BX*4)
	VMOVDQU     Y2, (2*ROW)(DI)(BX*4)
	VMOVDQU     Y3, (3*ROW)(DI)(BX*4)
	LEAQ        (AX)(R8*4), AX
	ADDQ        $8, BX
	CMPQ        BX, R9
	JB          lanes
	ADDQ        $16, SI
	ADDQ        $(4*ROW), DI
	SUBQ        $4, CX
	JG          rows
	VZEROUPPER
	RET

// func differencesKernel(changes *int32, masks *uint64, rows *Row, n int, always uint64) int
//
// Each step takes eight lanes, and so one byte of a mask.
TEXT ·differencesKernel(SB), NOSPLIT, $0-48
	MOVQ  changes+0(FP), DI
	MOVQ  masks+8(FP), DX
	MOVQ  rows+16(FP), SI
	MOVQ  n+24(FP), CX
	MOVQ  always+32(FP), R9
	LEAQ  ·setLanes(SB), R8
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

// func widenKernel(dst, nibbles *byte, steps *[16]int8, n int)
TEXT ·widenKernel(SB), NOSPLIT, $0-32
	MOVQ           dst+0(FP), DI
	MOVQ           nibbles+8(FP), SI
	MOVQ           steps+16(FP), AX
	MOVQ           n+24(FP), CX
	VBROADCASTI128 (AX), Y3
	MOVL           $15, AX
	VMOVD          AX, X2
	VPBROADCASTB   X2, Y2

loop:
	VPMOVZXBW (SI), Y0
	VPSLLW    $4, Y0, Y1
	VPOR      Y1, Y0, Y0
	VPAND     Y2, Y0, Y0
	VPSHUFB   Y0, Y3, Y0
	VMOVDQU   Y0, (DI)
	ADDQ      $16, SI
	ADDQ      $32, DI
	SUBQ      $16, CX
	JG        loop
	VZEROUPPER
	RET

#define SPREAD(i) \
	MOVBLZX i(BX), AX;          \
	VMOVQ   (SI), X0;           \
	VPSHUFB (R8)(AX*8), X0, X0; \
	VMOVQ   X0, (8*i)(DI);      \
	POPCNTL AX, AX;             \
	ADDQ    AX, SI

// func spreadKernel(dst, changes, masks *byte, n int)
TEXT ·spreadKernel(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ changes+8(FP), SI
	MOVQ masks+16(FP), BX
	MOVQ n+24(FP), CX
	LEAQ ·spreads(SB), R8

loop:
	SPREAD(0)
	SPREAD(1)
	SPREAD(2)
	SPREAD(3)
	SPREAD(4)
	SPREAD(5)
	SPREAD(6)
	SPREAD(7)
	ADDQ $8, BX
	ADDQ $64, DI
	SUBQ $8, CX
	JG   loop
	RET

// RISE adds the changes and patches of a block of lanes to its heights, and stores those.
#define RISE(i, heights) \
	VPMOVSXBD (8*i)(R10), Y4;       \
	VPADDD    (32*i)(BX)(AX*1), Y4, Y4; \
	VPADDD    Y4, heights, heights; \
	VMOVDQU   heights, (32*i)(DI)(AX*1)

// func heightsKernel(dst, before *Row, changes *byte, patches *int32, stride, rows, lanes int)
TEXT ·heightsKernel(SB), NOSPLIT, $0-56
	MOVQ dst+0(FP), DI
	MOVQ before+8(FP), R9
	MOVQ changes+16(FP), SI
	MOVQ patches+24(FP), BX
	MOVQ stride+32(FP), R8
	MOVQ rows+40(FP), CX
	MOVQ lanes+48(FP), DX
	SHLQ $8, CX

lanes:
	VMOVDQU (R9), Y0
	VMOVDQU 32(R9), Y1
	MOVQ    SI, R10
	XORQ    AX, AX

rows:
	RISE(0, Y0)
	RISE(1, Y1)
	ADDQ R8, R10
	ADDQ $ROW, AX
	CMPQ AX, CX
	JB   rows
	ADDQ $64, DI
	ADDQ $64, R9
	ADDQ $64, BX
	ADDQ $16, SI
	SUBQ $16, DX
	JG   lanes
	VZEROUPPER
	RET
