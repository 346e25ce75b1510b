#include "textflag.h"

// SUM32 leaves in AX the sum of the eight numbers of Y0. It uses X1.
#define SUM32 \
	VEXTRACTI128 $1, Y0, X1; \
	VPADDD       X1, X0, X0; \
	VPHADDD      X0, X0, X0; \
	VPHADDD      X0, X0, X0; \
	VMOVD        X0, AX

// func scaleKernel(dst *int64, v *float64, n int, power float64) int
//
// Adding 1.5 × 2^52 rounds a number that is smaller than 2^51, and leaves the integer in the sum's low bits.
// Any other number changes the sum's exponent.
TEXT ·scaleKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Y0
	MOVQ         $0x4338000000000000, AX
	VMOVQ        AX, X1
	VPBROADCASTQ X1, Y1
	MOVQ         $0x3ff0000000000000, DX
	SUBQ         power+24(FP), DX        // 0 if there is nothing to divide by
	XORQ         BX, BX

loop:
	VMOVUPD (SI)(BX*8), Y2
	VMULPD  Y0, Y2, Y3
	VADDPD  Y1, Y3, Y3
	VSUBPD  Y1, Y3, Y4
	TESTQ   DX, DX
	JZ      compare
	VDIVPD  Y0, Y4, Y4

compare:
	VPXOR   Y2, Y4, Y4
	VPXOR   Y1, Y3, Y5
	VPSRLQ  $52, Y5, Y5
	VPOR    Y5, Y4, Y4
	VPTEST  Y4, Y4
	JNZ     done
	VPSUBQ  Y1, Y3, Y3
	VMOVDQU Y3, (DI)(BX*8)
	ADDQ    $4, BX
	CMPQ    BX, CX
	JB      loop

done:
	MOVQ BX, ret+32(FP)
	VZEROUPPER
	RET

// WIDEN makes least and greatest cover a further four integers each. It uses Y14 and Y15.
#define WIDEN(low, high, least, greatest) \
	VPCMPGTQ  low, least, Y14;        \
	VPCMPGTQ  greatest, high, Y15;    \
	VBLENDVPD Y14, low, least, least; \
	VBLENDVPD Y15, high, greatest, greatest

// func boundsKernel(v *int64, n int) (least, greatest int64)
TEXT ·boundsKernel(SB), NOSPLIT, $0-32
	MOVQ    v+0(FP), SI
	MOVQ    n+8(FP), CX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, Y1

loop:
	VMOVDQU (SI), Y2
	VMOVDQU Y2, Y3
	VMOVDQU 32(SI), Y4
	WIDEN(Y4, Y4, Y2, Y3)
	WIDEN(Y2, Y3, Y0, Y1)
	ADDQ    $64, SI
	SUBQ    $8, CX
	JNZ     loop
	VPERMQ  $0x4e, Y0, Y2
	VPERMQ  $0x4e, Y1, Y3
	WIDEN(Y2, Y3, Y0, Y1)
	VPSHUFD $0x4e, Y0, Y2
	VPSHUFD $0x4e, Y1, Y3
	WIDEN(Y2, Y3, Y0, Y1)
	VMOVQ   X0, least+16(FP)
	VMOVQ   X1, greatest+24(FP)
	VZEROUPPER
	RET

// func changesKernel(v *int64, n int, before int64) uint64
TEXT ·changesKernel(SB), NOSPLIT, $0-32
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), DX
	VPBROADCASTQ before+16(FP), Y0
	VPERMQ       $0x90, (SI), Y1
	VPBLENDD     $3, Y0, Y1, Y0    // the four before the first four
	XORQ         BX, BX
	XORQ         CX, CX

loop:
	VPCMPEQQ  (SI)(CX*8), Y0, Y0
	VMOVMSKPD Y0, AX
	XORQ      $15, AX
	SHLQ      CX, AX
	ORQ       AX, BX
	ADDQ      $4, CX
	CMPQ      CX, DX
	JAE       done
	VMOVDQU   -8(SI)(CX*8), Y0
	JMP       loop

done:
	MOVQ BX, ret+24(FP)
	VZEROUPPER
	RET

// func repeatKernel(dst, numbers unsafe.Pointer, n int, changed uint64)
TEXT ·repeatKernel(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ numbers+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ changed+24(FP), DX
	LEAQ ·repeats(SB), R8

loop:
	MOVL    DX, AX
	ANDL    $15, AX
	POPCNTL AX, R9
	MOVL    AX, BX
	ANDL    $1, BX
	ANDL    $14, AX
	SHLL    $4, AX
	VMOVDQU (R8)(AX*1), Y0
	VPERMD  (SI)(BX*8), Y0, Y0
	VMOVDQU Y0, (DI)
	LEAQ    (SI)(R9*8), SI
	SHRQ    $4, DX
	ADDQ    $32, DI
	SUBQ    $4, CX
	JNZ     loop
	VZEROUPPER
	RET

// func narrowKernel(dst *int32, v *int64, n int, factor, base int32) int32
TEXT ·narrowKernel(SB), NOSPLIT, $0-36
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSS factor+24(FP), Y2
	VBROADCASTSS base+28(FP), Y3
	VPXOR        Y0, Y0, Y0

loop:
	VMOVDQU (SI), Y1
	VSHUFPS $0x88, 32(SI), Y1, Y1
	VPERMQ  $0xd8, Y1, Y1
	VPMULLD Y2, Y1, Y1
	VPSUBD  Y3, Y1, Y1
	VMOVDQU Y1, (DI)
	VPADDD  Y1, Y0, Y0
	ADDQ    $64, SI
	ADDQ    $32, DI
	SUBQ    $8, CX
	JNZ     loop
	SUM32
	MOVL    AX, ret+32(FP)
	VZEROUPPER
	RET

// func packKernel(dst *byte, v *int32, n, width int, bias int32)
//
// Eight numbers take as many bytes as each has bits.
TEXT ·packKernel(SB), NOSPLIT, $0-36
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), BX
	MOVQ         width+24(FP), CX
	VBROADCASTSS bias+32(FP), Y2
	MOVQ         $1, AX
	SHLQ         CX, AX
	DECQ         AX
	VMOVD        AX, X3
	VPBROADCASTD X3, Y3           // the bits that are kept

loop:
	VMOVDQU      (SI), Y0
	VPSUBD       Y2, Y0, Y0
	CMPQ         CX, $32
	JEQ          whole
	VPAND        Y3, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	CMPQ         CX, $8
	JA           pairs
	JEQ          bytes
	VPSRLD       $12, X0, X1
	VPOR         X1, X0, X0
	VPSLLD       $24, X0, X0
	VPSRLD       $24, X0, X0
	VPACKUSDW    X0, X0, X0
	VPACKUSWB    X0, X0, X0
	VMOVD        X0, (DI)
	JMP          next

bytes:
	VPACKUSWB X0, X0, X0
	VMOVQ     X0, (DI)
	JMP       next

pairs:
	VMOVDQU X0, (DI)
	JMP     next

whole:
	VMOVDQU Y0, (DI)

next:
	ADDQ $32, SI
	ADDQ CX, DI
	SUBQ $8, BX
	JNZ  loop
	VZEROUPPER
	RET

// func widerKernel(v *int32, n int, most int32) int
TEXT ·widerKernel(SB), NOSPLIT, $0-32
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), CX
	VBROADCASTSS most+16(FP), Y2
	VPXOR        Y0, Y0, Y0

loop:
	VMOVDQU  (SI), Y1
	VPSRAD   $31, Y1, Y3
	VPXOR    Y3, Y1, Y1
	VPCMPGTD Y2, Y1, Y1
	VPSUBD   Y1, Y0, Y0
	ADDQ     $32, SI
	SUBQ     $8, CX
	JNZ      loop
	SUM32
	MOVQ     AX, ret+24(FP)
	VZEROUPPER
	RET
