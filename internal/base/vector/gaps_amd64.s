#include "textflag.h"

// Which of 16 beginnings and 16 ends each half of their spans has.
DATA paired<>+0(SB)/8, $0x1303120211011000
DATA paired<>+8(SB)/8, $0x1707160615051404
DATA paired<>+16(SB)/8, $0x1b0b1a0a19091808
DATA paired<>+24(SB)/8, $0x1f0f1e0e1d0d1c0c
GLOBL paired<>(SB), RODATA|NOPTR, $32

// GAPS stores 16 gaps that follow the index in Z0, and moves that on. Of them, AX has the bits of those that may be
// read. It sets their lengths, and in good the bits of those that are not 0 and end by the limit in Z1.
#define GAPS(at, lengths, good) \
	KMOVW       AX, K1; \
	SHRQ        $16, AX; \
	VMOVDQU32.Z at(SI), K1, Z7; \
	VPTESTMD    Z7, Z7, K1; \
	VPANDD      Z2, Z7, lengths; \
	VPSRLD      $12, Z7, Z7; \
	VPADDD      lengths, Z7, Z7; \
	VALIGND     $15, Z3, Z7, Z8; \
	VPADDD      Z8, Z7, Z7; \
	VALIGND     $14, Z3, Z7, Z8; \
	VPADDD      Z8, Z7, Z7; \
	VALIGND     $12, Z3, Z7, Z8; \
	VPADDD      Z8, Z7, Z7; \
	VALIGND     $8, Z3, Z7, Z8; \
	VPADDD      Z8, Z7, Z7; \
	VPERMD      Z7, Z4, Z8; \
	VPADDD      Z0, Z7, Z7; \
	VPADDD      Z8, Z0, Z0; \
	VPCMPD      $2, Z1, Z7, K1, K1; \
	KMOVW       K1, good; \
	VPSUBD      lengths, Z7, Z8; \
	VMOVDQA32   Z8, Z9; \
	VPERMT2D    Z7, Z5, Z8; \
	VPERMT2D    Z7, Z6, Z9; \
	VMOVDQU32   Z8, (2*at)(DI); \
	VMOVDQU32   Z9, (2*at+64)(DI)

// func gapsKernel(dst *[48]Span, packed *byte, words int, end, limit int32) (n int, length int32)
TEXT ·gapsKernel(SB), NOSPLIT, $0-44
	MOVQ         dst+0(FP), DI
	MOVQ         packed+8(FP), SI
	MOVQ         words+16(FP), CX
	MOVL         end+24(FP), AX
	VPBROADCASTD AX, Z0
	MOVL         limit+28(FP), AX
	VPBROADCASTD AX, Z1
	MOVL         $0xfff, AX
	VPBROADCASTD AX, Z2
	VPXORD       Z3, Z3, Z3
	VPSRLD       $8, Z2, Z4 // the last lane
	VPMOVZXBD    paired<>+0(SB), Z5
	VPMOVZXBD    paired<>+16(SB), Z6
	MOVQ         $-1, R10
	BZHIQ        CX, R10, AX
	GAPS(0, Z10, BX)
	GAPS(64, Z11, R8)
	GAPS(128, Z12, R9)

	SHLQ   $16, R8
	SHLQ   $32, R9
	ORQ    R8, BX
	ORQ    R9, BX
	NOTQ   BX
	TZCNTQ BX, BX
	MOVQ   BX, n+32(FP)

	BZHIQ         BX, R10, AX
	KMOVQ         AX, K1
	KSHIFTRQ      $16, K1, K2
	KSHIFTRQ      $32, K1, K3
	VMOVDQA32.Z   Z10, K1, Z10
	VPADDD        Z11, Z10, K2, Z10
	VPADDD        Z12, Z10, K3, Z10
	VEXTRACTI64X4 $1, Z10, Y11
	VPADDD        Y11, Y10, Y10
	VEXTRACTI128  $1, Y10, X11
	VPADDD        X11, X10, X10
	VPSHUFD       $0xee, X10, X11
	VPADDD        X11, X10, X10
	VPSHUFD       $0x55, X10, X11
	VPADDD        X11, X10, X10
	VMOVD         X10, AX
	MOVL          AX, length+40(FP)
	VZEROUPPER
	RET

// func binsKernel(terms *[64]term, spans *Span, n int, scale, first, last float64) (left uint64)
TEXT ·binsKernel(SB), NOSPLIT, $0-56
	MOVQ         terms+0(FP), DI
	LEAQ         left+48(FP), R8
	MOVQ         spans+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD scale+24(FP), Z0
	VBROADCASTSD first+32(FP), Z1
	VBROADCASTSD last+40(FP), Z2
	MOVL         $-1, AX
	VPBROADCASTQ AX, Z3
	MOVL         $0xff, R10
	MOVQ         $0, left+48(FP)

eight:
	BZHIL       CX, R10, AX
	KMOVB       AX, K1
	VMOVDQU64.Z (SI), K1, Z4
	VPSRLQ      $32, Z4, Z5
	VPANDQ      Z3, Z4, Z4
	VCVTQQ2PD   Z4, Z6
	VCVTQQ2PD   Z5, Z7
	VFMADD213PD Z1, Z0, Z6
	VFMADD213PD Z2, Z0, Z7
	VCVTTPD2QQ  Z6, Z6
	VCVTTPD2QQ  Z7, Z7
	VPCMPEQQ    Z6, Z7, K1, K2
	VPSUBQ      Z4, Z5, Z5
	VPSLLQ      $32, Z5, Z5
	VPORQ.Z     Z5, Z6, K2, Z6
	VMOVDQU64   Z6, (DI)
	KANDNB      K1, K2, K2
	KMOVB       K2, (R8)
	INCQ        R8
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JGT         eight

	VZEROUPPER
	RET
