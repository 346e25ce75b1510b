#include "textflag.h"

DATA upToSeven<>+0(SB)/8, $0x0706050403020100
GLOBL upToSeven<>(SB), RODATA|NOPTR, $8

// LANES sets K1 to the lanes of the next eight numbers, of which CX are left. It uses AX and R8.
#define LANES \
	MOVL    $8, R8;     \
	CMPQ    CX, R8;     \
	CMOVQLT CX, R8;     \
	MOVL    $255, AX;   \
	BZHIL   R8, AX, AX; \
	KMOVB   AX, K1

// func bitsKernel(dst *int64, n int, b *byte, size int, at, width uint, least int64)
//
// Eight numbers take as many bytes as each has bits. So each lane always takes the same eight bytes of a load, and the same shift.
TEXT ·bitsKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         b+16(FP), SI
	MOVQ         size+24(FP), DX
	MOVQ         width+40(FP), BX
	VPMOVZXBQ    upToSeven<>(SB), Z0
	VPBROADCASTQ BX, Z1
	VPMULUDQ     Z1, Z0, Z0
	VPBROADCASTQ at+32(FP), Z1
	VPADDQ       Z1, Z0, Z0              // the first bit of each lane's number
	VPSRLQ       $3, Z0, Z1
	VPSLLQ       $3, Z1, Z2
	VPSUBQ       Z2, Z0, Z0              // the shifts
	MOVQ         $0x0101010101010101, AX
	VPBROADCASTQ AX, Z2
	VPMULLQ      Z2, Z1, Z1
	VPBROADCASTQ upToSeven<>(SB), Z2
	VPADDB       Z2, Z1, Z1              // the bytes
	MOVQ         $-1, R9
	BZHIQ        BX, R9, AX
	VPBROADCASTQ AX, Z2
	VPBROADCASTQ least+48(FP), Z3
	XORL         R10, R10

loop:
	MOVL       $64, R8
	CMPQ       DX, R8
	CMOVQLT    DX, R8
	BZHIQ      R8, R9, AX
	KMOVQ      AX, K2
	VMOVDQU8.Z (SI), K2, Z4
	VPERMB     Z4, Z1, Z4
	VPSRLVQ    Z0, Z4, Z4
	VPANDQ     Z2, Z4, Z4
	VPADDQ     Z3, Z4, Z4
	LANES
	VMOVDQU64  Z4, K1, (DI)
	ADDQ       $64, DI
	ADDQ       BX, SI
	SUBQ       BX, DX
	CMOVQLT    R10, DX
	SUBQ       $8, CX
	JG         loop
	VZEROUPPER
	RET

// func accumulateKernel(v *int64, n int, start int64, zigzag bool)
TEXT ·accumulateKernel(SB), NOSPLIT, $0-25
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	VPBROADCASTQ start+16(FP), Z0
	MOVBLZX      zigzag+24(FP), DX
	VPXORQ       Z1, Z1, Z1
	MOVL         $7, AX
	VPBROADCASTQ AX, Z2

loop:
	LANES
	VMOVDQU64.Z (DI), K1, Z3
	TESTL       DX, DX
	JZ          add
	VPSLLQ      $63, Z3, Z4
	VPSRAQ      $63, Z4, Z4
	VPSRLQ      $1, Z3, Z3
	VPXORQ      Z4, Z3, Z3

add:
	VALIGNQ   $7, Z1, Z3, Z4
	VPADDQ    Z4, Z3, Z3
	VALIGNQ   $6, Z1, Z3, Z4
	VPADDQ    Z4, Z3, Z3
	VALIGNQ   $4, Z1, Z3, Z4
	VPADDQ    Z4, Z3, Z3
	VPADDQ    Z0, Z3, Z4
	VMOVDQU64 Z4, K1, (DI)
	VPERMQ    Z3, Z2, Z3
	VPADDQ    Z3, Z0, Z0
	ADDQ      $64, DI
	SUBQ      $8, CX
	JG        loop
	VZEROUPPER
	RET

// func unscaleKernel(dst *float64, v *int64, n int, factor, power float64)
TEXT ·unscaleKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Z0
	VBROADCASTSD power+32(FP), Z1
	MOVQ         $0x3ff0000000000000, DX
	SUBQ         power+32(FP), DX        // 0 if there is nothing to divide by

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z2
	VCVTQQ2PD   Z2, Z2
	VMULPD      Z0, Z2, Z2
	TESTQ       DX, DX
	JZ          store
	VDIVPD      Z1, Z2, Z2

store:
	VMOVUPD Z2, K1, (DI)
	ADDQ    $64, SI
	ADDQ    $64, DI
	SUBQ    $8, CX
	JG      loop
	VZEROUPPER
	RET
