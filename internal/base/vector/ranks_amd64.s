#include "go_asm.h"
#include "textflag.h"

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
