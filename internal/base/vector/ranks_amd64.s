#include "go_asm.h"
#include "textflag.h"

// LANE takes the lowest lane out of AX, and sets where its heights end and where its counts are. If none is left, those mean nothing.
#define LANE(heights, counts) \
	TZCNTQ AX, BX;                             \
	BLSRQ  AX, AX;                             \
	IMUL3Q $(4*const_countsApart), BX, counts; \
	ADDQ   c+0(FP), counts;                    \
	ANDL   $(const_Lanes-1), BX;               \
	LEAQ   (DX)(BX*2), heights

// ACROSS joins the four numbers of Y2 in its lowest.
#define ACROSS(join) \
	VEXTRACTF128 $1, Y2, X0; \
	join         X0, X2, X2; \
	VPERMILPD    $1, X2, X0; \
	join         X0, X2, X2

// func leastPeakKernel(levels *float64, n, lanes int, sign float64) float64
TEXT ·leastPeakKernel(SB), NOSPLIT, $0-40
	MOVQ         levels+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVQ         lanes+16(FP), R8
	VBROADCASTSD sign+24(FP), Y5
	MOVQ         $0x7ff0000000000000, AX
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	XORL         BX, BX

lanes:
	VMULPD (SI)(BX*8), Y5, Y0
	VMULPD 32(SI)(BX*8), Y5, Y1
	LEAQ   (BX)(R8*1), AX
	CMPQ   AX, CX
	JAE    dealt

peaks:
	VMULPD (SI)(AX*8), Y5, Y3
	VMULPD 32(SI)(AX*8), Y5, Y4
	VMAXPD Y3, Y0, Y0
	VMAXPD Y4, Y1, Y1
	ADDQ   R8, AX
	CMPQ   AX, CX
	JB     peaks

dealt:
	VMINPD Y1, Y0, Y0
	VMINPD Y0, Y2, Y2
	ADDQ   $8, BX
	CMPQ   BX, R8
	JB     lanes
	ACROSS(VMINPD)
	VMOVSD X2, ret+32(FP)
	VZEROUPPER
	RET

// RANK raises Y2 to those of four levels that last long enough, given the periods at or above each.
#define RANK(levels, times) \
	VCMPPD    $2, Y8, levels, Y6;     \
	VCMPPD    $2, Y9, levels, Y7;     \
	VPAND     Y12, Y6, Y6;            \
	VPAND     Y13, Y7, Y7;            \
	VPSUBQ    Y6, times, times;       \
	VPSUBQ    Y7, times, times;       \
	VPCMPGTQ  times, Y11, Y6;         \
	VBLENDVPD Y6, Y2, levels, levels; \
	VMAXPD    levels, Y2, Y2

// func rankKernel(beyond *float64, n int, l *Lasting, time int64, floor, first, last, sign float64) float64
TEXT ·rankKernel(SB), NOSPLIT, $0-72
	MOVQ         beyond+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVQ         l+16(FP), AX
	VPBROADCASTQ Lasting_Period(AX), Y10
	VPBROADCASTQ Lasting_FirstLacks(AX), Y12
	VPBROADCASTQ Lasting_LastLacks(AX), Y13
	VPBROADCASTQ time+24(FP), Y11
	VBROADCASTSD floor+32(FP), Y2
	VBROADCASTSD first+40(FP), Y8
	VBROADCASTSD last+48(FP), Y9
	VBROADCASTSD sign+56(FP), Y5
	VMOVUPD      Y2, (SI)(CX*8)
	VMOVUPD      Y2, 32(SI)(CX*8)
	VMULPD       Y5, Y2, Y2
	VMULPD       Y5, Y8, Y8
	VMULPD       Y5, Y9, Y9
	XORL         AX, AX

eight:
	VMULPD (SI)(AX*8), Y5, Y0
	VMULPD 32(SI)(AX*8), Y5, Y1
	VPXOR  Y3, Y3, Y3
	VPXOR  Y4, Y4, Y4
	XORL   BX, BX

others:
	VBROADCASTSD (SI)(BX*8), Y7
	VMULPD       Y5, Y7, Y7
	VCMPPD       $2, Y7, Y0, Y6
	VCMPPD       $2, Y7, Y1, Y7
	VPAND        Y10, Y6, Y6
	VPAND        Y10, Y7, Y7
	VPADDQ       Y6, Y3, Y3
	VPADDQ       Y7, Y4, Y4
	INCQ         BX
	CMPQ         BX, CX
	JB           others
	RANK(Y0, Y3)
	RANK(Y1, Y4)
	ADDQ         $8, AX
	CMPQ         AX, CX
	JB           eight
	ACROSS(VMAXPD)
	VMOVSD       X2, ret+64(FP)
	VZEROUPPER
	RET

#define ROW (2*const_Lanes)

// func heightCountsKernel(c *HeightCounts, rows *NarrowRow, n int, lanes uint64)
TEXT ·heightCountsKernel(SB), NOSPLIT, $0-32
	MOVQ lanes+24(FP), AX

three:
	MOVQ  n+16(FP), CX
	IMULQ $ROW, CX
	MOVQ  rows+8(FP), DX
	ADDQ  CX, DX
	NEGQ  CX
	LANE(R8, R11)
	LANE(R9, R12)
	LANE(R10, R13)

rows:
	MOVBLZX (R8)(CX*1), BX
	MOVBLZX (R9)(CX*1), DX
	MOVBLZX (R10)(CX*1), SI
	MOVBLZX ROW(R8)(CX*1), DI
	MOVBLZX ROW(R9)(CX*1), R14
	MOVBLZX ROW(R10)(CX*1), R15
	INCL    (R11)(BX*4)
	INCL    (R12)(DX*4)
	INCL    (R13)(SI*4)
	INCL    (R11)(DI*4)
	INCL    (R12)(R14*4)
	INCL    (R13)(R15*4)
	ADDQ    $(2*ROW), CX
	JNZ     rows
	TESTQ   AX, AX
	JNZ     three
	RET
