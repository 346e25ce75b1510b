#include "go_asm.h"
#include "textflag.h"

// func addPackedKernel(dst *int64, packed *byte, u *unpacker, width, blocks int, least, factor int64)
TEXT ·addPackedKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         packed+8(FP), SI
	MOVQ         u+16(FP), AX
	MOVQ         width+24(FP), DX
	MOVQ         blocks+32(FP), CX
	MOVQ         DX, BX
	SHRQ         $1, BX
	VMOVDQU      unpacker_bytes(AX), Y1
	VMOVDQU      unpacker_shifts(AX), Y2
	VPBROADCASTD unpacker_mask(AX), Y3
	VPBROADCASTQ least+40(FP), Y4
	VPBROADCASTD X4, Y4
	VPBROADCASTQ factor+48(FP), Y5

loop:
	VMOVDQU      (SI), X0
	VINSERTI128  $1, (SI)(BX*1), Y0, Y0
	VPSHUFB      Y1, Y0, Y0
	VPSRLVD      Y2, Y0, Y0
	VPAND        Y3, Y0, Y0
	VPADDD       Y4, Y0, Y0
	VEXTRACTI128 $1, Y0, X6
	VPMOVZXDQ    X0, Y0
	VPMOVZXDQ    X6, Y6
	VPMULDQ      Y5, Y0, Y0
	VPMULDQ      Y5, Y6, Y6
	VPADDQ       (DI), Y0, Y0
	VPADDQ       32(DI), Y6, Y6
	VMOVDQU      Y0, (DI)
	VMOVDQU      Y6, 32(DI)
	ADDQ         DX, SI
	ADDQ         $64, DI
	DECQ         CX
	JG           loop
	VZEROUPPER
	RET

// func wideAddPackedKernel(dst *int64, packed *byte, u *wideUnpacker, width, blocks int, least, factor int64)
TEXT ·wideAddPackedKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         packed+8(FP), SI
	MOVQ         u+16(FP), AX
	MOVQ         width+24(FP), DX
	MOVQ         blocks+32(FP), CX
	VMOVDQU64    wideUnpacker_bytes(AX), Z1
	VMOVDQU64    wideUnpacker_shifts(AX), Z2
	VPBROADCASTQ wideUnpacker_mask(AX), Z3
	VPBROADCASTQ least+40(FP), Z4
	VPBROADCASTQ factor+48(FP), Z5

loop:
	VMOVDQU   (SI), Y0
	VPERMB    Z0, Z1, Z0
	VPSRLVQ   Z2, Z0, Z0
	VPANDQ    Z3, Z0, Z0
	VPADDQ    Z4, Z0, Z0
	VPMULDQ   Z5, Z0, Z0
	VPADDQ    (DI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      DX, SI
	ADDQ      $64, DI
	DECQ      CX
	JG        loop
	VZEROUPPER
	RET
