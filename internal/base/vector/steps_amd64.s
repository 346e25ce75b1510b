#include "textflag.h"

// NEXT loads Z0 with up to eight figures from index BX of SI, of which CX are left. K1 has their lanes.
#define NEXT \
	MOVL      $8, AX;     \
	CMPQ      CX, AX;     \
	CMOVQLT   CX, AX;     \
	MOVL      $0xff, DX;  \
	BZHIL     AX, DX, AX; \
	KMOVB     AX, K1;     \
	VMOVUPD.Z (SI)(BX*8), K1, Z0

#define AGAIN \
	ADDQ $8, BX; \
	SUBQ $8, CX; \
	JG   loop

// func keepKernel(dst, v, where *float64, n int, less bool)
TEXT ·keepKernel(SB), NOSPLIT, $0-33
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), R8
	MOVQ         where+16(FP), SI
	MOVQ         n+24(FP), CX
	MOVBQZX      less+32(FP), AX
	SHLQ         $63, AX
	VPBROADCASTQ AX, Z2 // turns the order round
	XORL         BX, BX

loop:
	NEXT
	VCMPPD    $7, Z0, Z0, K1, K1 // ordered
	VMOVUPD.Z (R8)(BX*8), K1, Z0
	VMOVUPD.Z (DI)(BX*8), K1, Z1
	VXORPD    Z2, Z0, Z0
	VXORPD    Z2, Z1, Z1
	VMAXPD    Z1, Z0, Z0
	VXORPD    Z2, Z0, Z0
	VMOVUPD   Z0, K1, (DI)(BX*8)
	AGAIN
	VZEROUPPER
	RET

// func countNumbersKernel(counts *int32, v *float64, n int)
TEXT ·countNumbersKernel(SB), NOSPLIT, $0-24
	MOVQ     counts+0(FP), DI
	MOVQ     v+8(FP), SI
	MOVQ     n+16(FP), CX
	VPCMPEQD Y2, Y2, Y2
	XORL     BX, BX

loop:
	NEXT
	VCMPPD      $7, Z0, Z0, K1, K2 // ordered
	VMOVDQU32.Z (DI)(BX*4), K1, Y1
	VPSUBD      Y2, Y1, K2, Y1
	VMOVDQU32   Y1, K1, (DI)(BX*4)
	AGAIN
	VZEROUPPER
	RET

// func firstUnusualKernel(v *float64, n int) int
TEXT ·firstUnusualKernel(SB), NOSPLIT, $0-24
	MOVQ v+0(FP), SI
	MOVQ n+8(FP), CX
	XORL BX, BX

loop:
	NEXT
	VFPCLASSPDZ $0x9d, Z0, K2 // NaN, infinite or -0
	KMOVB       K2, AX
	TESTL       AX, AX
	JNZ         found
	AGAIN
	MOVQ        n+8(FP), BX
	JMP         done

found:
	BSFL AX, AX
	ADDQ AX, BX

done:
	MOVQ BX, ret+16(FP)
	VZEROUPPER
	RET
