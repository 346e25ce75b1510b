#include "textflag.h"

#define CONSTANT(bits, v) \
	MOVQ         $bits, AX; \
	VMOVQ        AX, X0;    \
	VPBROADCASTQ X0, v

#define ROUND(from, to) VROUNDPD $8, from, to

// TOTAL stores the sum of the four figures of a register.
#define TOTAL(x, y, result) \
	VEXTRACTF128 $1, y, X0; \
	VADDPD       X0, x, x;  \
	VHADDPD      x, x, x;   \
	VMOVSD       x, result

#define FOUR(name, bits) \
	DATA  name<>+0(SB)/8, $bits;  \
	DATA  name<>+8(SB)/8, $bits;  \
	DATA  name<>+16(SB)/8, $bits; \
	DATA  name<>+24(SB)/8, $bits; \
	GLOBL name<>(SB), RODATA|NOPTR, $32

FOUR(largest, 0x42c0000000000000)   // 2^45
FOUR(maxDigits, 0x431ffffffffffffe) // 2^51 - 1/2
FOUR(tenth, 0x3fb999999999999a)
FOUR(bias, 1023)
FOUR(lastExponent, 51)

// Three words of ones, and then zeros, give the mask for the last readings.
DATA  tails<>+0(SB)/8, $-1
DATA  tails<>+8(SB)/8, $-1
DATA  tails<>+16(SB)/8, $-1
GLOBL tails<>(SB), RODATA|NOPTR, $48

// Y8 to Y11 have the sums of the parts, and Y12 the lanes that have failed.
//
// func partsKernel(sum *parts, values *float64, n int) (ok bool)
TEXT ·partsKernel(SB), NOSPLIT, $0-25
	MOVQ  sum+0(FP), DI
	MOVQ  values+8(FP), SI
	MOVQ  n+16(FP), CX
	LEAQ  ·mostPowers(SB), R8
	CONSTANT(0x7fffffffffffffff, Y13)
	CONSTANT(0x42d6bcc41e900000, Y14) // 10^14
	CONSTANT(0x4260000000000000, Y15) // 2^39
	VPXOR Y8, Y8, Y8
	VPXOR Y9, Y9, Y9
	VPXOR Y10, Y10, Y10
	VPXOR Y11, Y11, Y11
	VPXOR Y12, Y12, Y12

loop:
	CMPQ       CX, $4
	JAE        four
	LEAQ       tails<>+24(SB), AX
	SHLQ       $3, CX
	SUBQ       CX, AX
	XORL       CX, CX
	VMOVDQU    (AX), Y1
	VMASKMOVPD (SI), Y1, Y0
	JMP        loaded

four:
	VMOVUPD (SI), Y0

loaded:
	VANDPD  Y13, Y0, Y1
	VCMPPD  $5, largest<>(SB), Y1, Y2 // not below
	VORPD   Y2, Y12, Y12

	// Y3 becomes the power of ten, as in short.
	VPSRLQ     $52, Y1, Y2
	VPSUBUSW   bias<>(SB), Y2, Y2
	VPMINUD    lastExponent<>(SB), Y2, Y2
	VPCMPEQD   Y4, Y4, Y4
	VPXOR      Y3, Y3, Y3
	VGATHERQPD Y4, (R8)(Y2*8), Y3
	VMULPD     Y3, Y1, Y1
	VCMPPD     $5, maxDigits<>(SB), Y1, Y1
	VMULPD     tenth<>(SB), Y3, Y2
	ROUND(Y2, Y2)
	VBLENDVPD  Y1, Y2, Y3, Y3

	// Y1 becomes the digits, Y2 the lanes that are short, and Y4 the whole numbers.
	VMULPD Y3, Y0, Y1
	ROUND(Y1, Y1)
	VDIVPD Y3, Y1, Y2
	VCMPPD $0, Y0, Y2, Y2
	ROUND(Y0, Y4)
	VADDPD Y4, Y8, Y8

	VMULPD Y3, Y4, Y5
	VSUBPD Y5, Y1, Y1
	VDIVPD Y3, Y14, Y3
	VMULPD Y3, Y1, Y1
	VANDPD Y2, Y1, Y1
	VADDPD Y1, Y9, Y9

	VSUBPD  Y4, Y0, Y0
	VANDNPD Y0, Y2, Y0
	VMULPD  Y15, Y0, Y0
	ROUND(Y0, Y1)
	VADDPD  Y1, Y10, Y10
	VSUBPD  Y1, Y0, Y0
	VMULPD  Y15, Y0, Y0
	VADDPD  Y0, Y11, Y11
	ROUND(Y0, Y1)
	VCMPPD  $4, Y0, Y1, Y1 // unequal
	VORPD   Y1, Y12, Y12

	ADDQ $32, SI
	SUBQ $4, CX
	JG   loop

	TOTAL(X8, Y8, 0(DI))
	TOTAL(X9, Y9, 8(DI))
	TOTAL(X10, Y10, 16(DI))
	TOTAL(X11, Y11, 24(DI))
	VPTEST Y12, Y12
	SETEQ  ok+24(FP)
	VZEROUPPER
	RET
