#include "go_asm.h"
#include "textflag.h"

// kernels_amd64.s explains the arithmetic. These kernels keep their constants in the registers from Z16 on.

#define SET(z, word) \
	MOVQ         $word, AX; \
	VPBROADCASTQ AX, z

#define ZERO Z24
#define ONES Z25

#define BEGIN \
	MOVQ       text+0(FP), DI;     \
	XORL       CX, CX;             \
	SET(Z16, 0xd1b71759);          \
	SET(Z17, 10000);               \
	SET(Z18, 0x0000147b0000147b);  \
	SET(Z19, 0x0064006400640064);  \
	SET(Z20, 0x199a199a199a199a);  \
	SET(Z21, 0x09ff09ff09ff09ff);  \
	SET(Z22, 0x3030303030303030);  \
	SET(Z23, 0x0100000000000000);  \
	VPXORQ     ZERO, ZERO, ZERO;   \
	VPTERNLOGQ $0xff, ONES, ONES, ONES

#define END(bytes, taken) \
	SUBQ text+0(FP), DI; \
	MOVQ DI, bytes;      \
	MOVQ CX, taken;      \
	VZEROUPPER;          \
	RET

// NEXT loads Z0 with up to eight words from index CX of SI, which has R8. K1 has their lanes, and DX their number.
#define NEXT \
	MOVQ        R8, DX;     \
	SUBQ        CX, DX;     \
	JZ          done;       \
	MOVL        $8, AX;     \
	CMPQ        DX, AX;     \
	CMOVQGT     AX, DX;     \
	MOVL        $0xff, AX;  \
	BZHIL       DX, AX, AX; \
	KMOVB       AX, K1;     \
	VMOVDQU64.Z (SI)(CX*8), K1, Z0

// DIGITS turns numbers below 10^8, which are the low halves of its words, into their digits: one to a byte, in the order of memory.
#define DIGITS(v) \
	VPMULUDQ Z16, v, Z6;  \
	VPSRLQ   $45, Z6, Z6; \
	VPMULUDQ Z17, Z6, Z7; \
	VPSUBD   Z7, v, v;    \
	VPSLLQ   $32, v, v;   \
	VPORQ    Z6, v, v;    \
	VPMULHUW Z18, v, Z6;  \
	VPSRLW   $3, Z6, Z6;  \
	VPMULLW  Z19, Z6, Z7; \
	VPSUBW   Z7, v, v;    \
	VPSLLD   $16, v, v;   \
	VPORQ    Z6, v, v;    \
	VPMULHUW Z20, v, Z6;  \
	VPMULLW  Z21, Z6, Z6; \
	VPSLLW   $8, v, v;    \
	VPSUBW   Z6, v, v

// KEEP makes characters of the digits whose bytes have a bit in Z6. The other digits are 0, and stay so.
#define KEEP(v) \
	VPTESTMB Z6, Z6, K6; \
	VPADDB   Z22, v, K6, v

// FROM_FIRST keeps the digits of each word from the first byte on that has a bit in Z6.
#define FROM_FIRST(v) \
	VPSUBQ Z6, ZERO, Z7; \
	VPORQ  Z7, Z6, Z6;   \
	KEEP(v)

// TO_LAST gives Z6 bits in the bytes of each word up to its last digit that is not 0.
#define TO_LAST(v) \
	VPLZCNTQ v, Z6; \
	VPSRLVQ  Z6, ONES, Z6

// PUT writes the bytes of a vector that are not 0.
#define PUT(v) \
	VPTESTMB      v, v, K6;  \
	VPCOMPRESSB   v, K6, v;  \
	KMOVQ         K6, AX;    \
	VMOVDQU64     v, (DI);   \
	POPCNTQ       AX, AX;    \
	ADDQ          AX, DI

// func wideIntsKernel(text *byte, numbers *int64, n int) (bytes, taken int)
TEXT ·wideIntsKernel(SB), NOSPLIT, $0-40
	BEGIN
	MOVQ numbers+8(FP), SI
	MOVQ n+16(FP), R8
	SET(Z26, 10000000)
	SET(Z27, 0x2c00000000000000) // a comma at the end

next:
	NEXT
	VPCMPUQ  $5, Z26, Z0, K2 // not less
	KORTESTB K2, K2
	JNZ      done
	DIGITS(Z0)
	VPORQ    Z23, Z0, Z6
	FROM_FIRST(Z0)
	VPSRLQ   $8, Z0, Z0
	VPORQ.Z  Z27, Z0, K1, Z0
	PUT(Z0)
	ADDQ     DX, CX
	JMP      next

done:
	END(bytes+24(FP), taken+32(FP))

// func rowsKernel(text *byte, form *Form, openings *string, rows *Row, n int) (bytes, taken int)
TEXT ·rowsKernel(SB), NOSPLIT, $0-56
	BEGIN
	MOVQ      form+8(FP), AX
	MOVQ      openings+16(FP), R9
	MOVQ      rows+24(FP), SI
	MOVQ      n+32(FP), R8
	MOVQ      $-1, R10
	VMOVDQU64 Form_text(AX), Z8
	VMOVDQU64 (Form_text+64)(AX), Z9
	VMOVDQU64 (Form_text+128)(AX), Z10
	VMOVDQU64 Form_digits(AX), Z11
	VMOVDQU64 (Form_digits+64)(AX), Z12
	VMOVDQU64 (Form_digits+128)(AX), Z13
	VMOVDQU64 Form_limits(AX), Z14
	VPTESTMB  Z11, Z11, K3 // the places
	VPTESTMB  Z12, Z12, K4
	VPTESTMB  Z13, Z13, K5

next:
	VPMOVZXDQ  (SI), Z0
	VPCMPUQ    $5, Z14, Z0, K2 // not less
	KORTESTB   K2, K2
	JNZ        done
	MOVQ       8(R9), DX
	LEAQ       -1(DX), AX
	CMPQ       AX, $64
	JAE        done
	MOVQ       (R9), BX
	BZHIQ      DX, R10, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (BX), K1, Z1
	VMOVDQU64  Z1, (DI)
	ADDQ       DX, DI
	DIGITS(Z0)
	VPORQ      Z23, Z0, Z6
	FROM_FIRST(Z0)
	VMOVDQA64  Z8, Z1
	VMOVDQA64  Z9, Z2
	VMOVDQA64  Z10, Z3
	VPERMB     Z0, Z11, K3, Z1
	VPERMB     Z0, Z12, K4, Z2
	VPERMB     Z0, Z13, K5, Z3
	PUT(Z1)
	PUT(Z2)
	PUT(Z3)
	ADDQ       $32, SI
	ADDQ       $16, R9
	INCQ       CX
	CMPQ       CX, R8
	JB         next

done:
	END(bytes+40(FP), taken+48(FP))

#define EIGHT(name, a, b, c, d, e, f, g, h) \
	DATA name<>+0(SB)/8, $a;  \
	DATA name<>+8(SB)/8, $b;  \
	DATA name<>+16(SB)/8, $c; \
	DATA name<>+24(SB)/8, $d; \
	DATA name<>+32(SB)/8, $e; \
	DATA name<>+40(SB)/8, $f; \
	DATA name<>+48(SB)/8, $g; \
	DATA name<>+56(SB)/8, $h; \
	GLOBL name<>(SB), RODATA|NOPTR, $64

// For 1 to 8 decimal places in the last group: a tenth of the units in 1, and what one unit is in 10^-8.
EIGHT(tenths, 1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7)
EIGHT(pads, 1e7, 1e6, 1e5, 1e4, 1e3, 1e2, 1e1, 1e0)
EIGHT(firstPairs, 0, 8, 1, 9, 2, 10, 3, 11)
EIGHT(lastPairs, 4, 12, 5, 13, 6, 14, 7, 15)

#define CONSTANT(name, word) \
	DATA name<>+0(SB)/8, $word; \
	GLOBL name<>(SB), RODATA|NOPTR, $8

CONSTANT(half, 0.5)
CONSTANT(takenFloats, 0x0360000000000000) // the floats from there to 2^53
CONSTANT(twoTo26, 0x4190000000000000)
CONSTANT(exponent, 0x7ff0000000000000)
CONSTANT(halfStep, 0x3ca0000000000000) // 2^-53
CONSTANT(size, 0x7fffffffffffffff)
CONSTANT(lastPoint, 1075)
CONSTANT(log10of2, 1233) // times 2^12
CONSTANT(one, 1.0)
CONSTANT(overTenTo8, 1e-8)
CONSTANT(firstPoint, 0x2e)
CONSTANT(secondPoint, 0x2e00)
CONSTANT(comma, 0x2c0000)
DATA words<>+0(SB)/8, $"\"Infinit"
DATA words<>+8(SB)/2, $"y\""
DATA words<>+16(SB)/5, $"\"NaN\""
GLOBL words<>(SB), RODATA|NOPTR, $24

#define MAGIC Z26
#define TEN_TO_8 Z27
#define TEN Z28

// PUT_FOUR writes four figures, given the pairs of their groups.
#define PUT_FOUR(pairs) \
	VMOVDQU64 pairs<>(SB), Z4; \
	VMOVDQA64 Z4, Z5;          \
	VPERMI2Q  Z1, Z15, Z4;     \
	VPERMI2Q  Z3, Z0, Z5;      \
	VMOVDQA64 Z29, Z6;         \
	VPERMI2B  Z5, Z4, Z6;      \
	VPERMT2B  Z5, Z30, Z4;     \
	PUT(Z6);                   \
	PUT(Z4)

// A figure has three groups of eight digits, in Z15, Z1 and Z0. Below 2^26 its point follows the first. A larger one, whose lane K7 has,
// needs at most eight places, so its point follows the second.
//
// func wideFiguresKernel(text *byte, figures *float64, n int) (bytes, taken int)
TEXT ·wideFiguresKernel(SB), NOSPLIT, $0-40
	BEGIN
	MOVQ      figures+8(FP), SI
	MOVQ      n+16(FP), R8
	SET(MAGIC, 0x4338000000000000)
	SET(TEN_TO_8, 0x4197d78400000000)
	SET(TEN, 0x4024000000000000)
	VMOVDQU64 ·figureOrder(SB), Z29
	SET(Z30, 0x2020202020202020)
	VPADDB    Z29, Z30, Z30

next:
	NEXT
	VFPCLASSPDZ  $0x08, Z0, K2 // +Inf
	VFPCLASSPDZ  $0x81, Z0, K3 // NaN
	KORB         K2, K3, K4
	VMOVDQA64    ZERO, K4, Z0
	VPTESTMQ     Z0, Z0, K5
	VPSUBQ.BCST  half<>(SB), Z0, Z1
	VPCMPUQ.BCST $5, takenFloats<>(SB), Z1, K5, K5 // not less
	KORTESTB     K5, K5
	JNZ          done

	VPCMPUQ.BCST  $5, twoTo26<>(SB), Z0, K7
	VPSRLQ        $52, Z0, Z1
	VPBROADCASTQ  lastPoint<>(SB), Z2
	VPSUBQ        Z1, Z2, Z1
	VPMULUDQ.BCST log10of2<>(SB), Z1, Z1
	VPSRLQ        $12, Z1, Z1
	VPERMPD       tenths<>(SB), Z1, Z2
	VPERMPD       pads<>(SB), Z1, Z3
	VMULPD        TEN, Z2, Z4 // the units in what the last group divides
	VMOVAPD       TEN_TO_8, Z8
	VBROADCASTSD  one<>(SB), K7, Z8 // how many of those 1 has
	VANDPD.BCST   exponent<>(SB), Z0, Z5
	VMULPD.BCST   halfStep<>(SB), Z5, Z5
	VMULPD        Z8, Z5, Z5
	VMULPD        Z4, Z5, Z5  // the reach

	VRNDSCALEPD $9, Z0, Z15 // the whole part
	VSUBPD      Z15, Z0, Z0
	VMOVAPD     MAGIC, Z1
	VFMADD231PD Z8, Z0, Z1  // the places before the last group, to the nearest
	VSUBPD      MAGIC, Z1, Z6
	VFMSUB132PD Z8, Z6, Z0  // the rest
	VFMADD213PD MAGIC, Z0, Z2
	VSUBPD      MAGIC, Z2, Z2
	VMULPD      TEN, Z2, Z2 // the nearest multiple of ten units
	VMOVAPD     Z2, Z6
	VFMSUB231PD Z4, Z0, Z6
	VANDPD.BCST size<>(SB), Z6, Z6
	VCMPPD      $2, Z5, Z6, K5 // within reach
	VFMADD213PD MAGIC, Z4, Z0
	VSUBPD      MAGIC, Z0, Z0  // the nearest unit
	VMOVAPD     Z2, K5, Z0
	VCMPPD      $1, ZERO, Z0, K5
	VPADDQ      ONES, Z1, K5, Z1 // a negative rest borrows
	VMULPD      Z3, Z0, Z0
	VADDPD      TEN_TO_8, Z0, K5, Z0
	VADDPD      MAGIC, Z0, Z0

	VMOVAPD          MAGIC, Z2
	VFMADD231PD.BCST overTenTo8<>(SB), Z15, Z2 // the first group of a large one, to the nearest
	VSUBPD           MAGIC, Z2, Z3
	VFNMADD213PD     Z15, TEN_TO_8, Z3
	VCMPPD           $1, ZERO, Z3, K5
	VPADDQ           ONES, Z2, K5, Z2
	VADDPD           TEN_TO_8, Z3, K5, Z3
	VADDPD           MAGIC, Z3, K7, Z1
	VADDPD           MAGIC, Z15, Z15
	VMOVAPD          Z2, K7, Z15

	DIGITS(Z15)
	DIGITS(Z1)
	DIGITS(Z0)

	// Z3 has the points and the comma.
	VPBROADCASTQ.Z comma<>(SB), K1, Z3
	VPTESTMQ       Z0, Z0, K5
	KANDB          K5, K7, K6
	VPORQ.BCST     secondPoint<>(SB), Z3, K6, Z3
	VPTESTMQ       Z1, Z1, K6
	KORB           K5, K6, K6
	KANDNB         K6, K7, K6
	VPORQ.BCST     firstPoint<>(SB), Z3, K6, Z3

	KORB      K5, K7, K5
	TO_LAST(Z1)
	VMOVDQA64 ONES, K5, Z6
	KEEP(Z1)
	TO_LAST(Z0)
	KEEP(Z0)
	KANDNB    K1, K7, K5
	VMOVDQA64 Z15, Z6
	VPORQ     Z23, Z6, K5, Z6
	FROM_FIRST(Z15)

	VPBROADCASTQ words<>+0(SB), K2, Z15
	VPBROADCASTQ words<>+8(SB), K2, Z1
	VPBROADCASTQ words<>+16(SB), K3, Z15
	PUT_FOUR(firstPairs)
	PUT_FOUR(lastPairs)
	ADDQ         DX, CX
	JMP          next

done:
	END(bytes+24(FP), taken+32(FP))
