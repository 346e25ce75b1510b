#include "go_asm.h"
#include "textflag.h"

#define WORD64(name, bits) \
	DATA  name<>+0(SB)/8, $bits; \
	GLOBL name<>(SB), RODATA|NOPTR, $8

WORD64(four, 0x4010000000000000)
WORD64(fiftyOne, 0x4049800000000000)
WORD64(slope, 0xbfd3441355475a32) // -log10(2)
WORD64(offset, 0x402db501e2584f4d) // 51 log10(2), less just under a half
WORD64(manyDigits, 0x431ffffffffffffe) // 2^51 - 1/2
WORD64(halfDigit, 0x3ca0000000000000) // 2^-53
WORD64(exponent, 0x7ff0000000000000)
WORD64(size, 0x7fffffffffffffff)
WORD64(minusZero, 0x8000000000000000)
WORD64(zero, 0)
WORD64(one, 1)
WORD64(fourteen, 14)
WORD64(mostTens, 22)
WORD64(tolerance, 0x39a0000000000000) // 2^-101
WORD64(finest, 0x3cf0000000000000) // 2^-48, under half of 10^-14
WORD64(tiny, 0x30f0000000000000) // 2^-240
WORD64(huge, 0x4ef0000000000000) // 2^240
WORD64(unit, 0x3ff0000000000000)
WORD64(half, 0x3fe0000000000000)
WORD64(largest, 0x4310000000000000) // 2^50
WORD64(part, 0x4260000000000000) // 2^39

#define EQUAL $0
#define LESS $1
#define AT_MOST $2
#define ORDERED $7
#define AT_LEAST $13
#define GREATER $14

// Z31 takes the sign off a figure. Z30 and Z29 have the powers of ten, and Z28 and Z27 their inverses.
#define TABLES \
	VPBROADCASTQ size<>(SB), Z31;             \
	MOVL         $0x7f, AX;                   \
	KMOVB        AX, K1;                      \
	VMOVUPD      ·tens(SB), Z30;              \
	VMOVUPD.Z    ·tens+64(SB), K1, Z29;       \
	VMOVUPD      ·inverseTens(SB), Z28;       \
	VMOVUPD.Z    ·inverseTens+64(SB), K1, Z27

#define POWER(places, power) \
	VMOVAPD   places, power; \
	VPERMI2PD Z29, Z30, power

// TAIL sets K7 to the lanes that CX figures fill.
#define TAIL \
	MOVL    $8, AX;    \
	CMPQ    CX, AX;    \
	CMOVQLT CX, AX;    \
	MOVL    $0xff, DX; \
	BZHIL   AX, DX, AX; \
	KMOVB   AX, K7

// COUNT is countedAs. A short decimal has the most places that leave room for its digits, even if it is whole. Any other value is
// its own numerator, and has no places.
#define COUNT(v, rest, numerator, places, isShort) \
	VGETEXPPD    v, places;                               \
	VMAXPD.BCST  four<>(SB), places, places;              \
	VMINPD.BCST  fiftyOne<>(SB), places, places;          \
	VMULPD.BCST  slope<>(SB), places, places;             \
	VADDPD.BCST  offset<>(SB), places, places;            \
	VCVTPD2QQ    places, places;                          \
	POWER(places, Z26);                                   \
	VMULPD       v, Z26, Z25;                             \
	VANDPD       Z31, Z25, Z25;                           \
	VCMPPD.BCST  AT_LEAST, manyDigits<>(SB), Z25, isShort; \
	VPSUBQ.BCST  one<>(SB), places, isShort, places;      \
	VPMAXSQ.BCST zero<>(SB), places, places;              \
	POWER(places, Z26);                                   \
	VMULPD       v, Z26, Z25;                             \
	VRNDSCALEPD  $8, Z25, Z25;                            \
	VMOVAPD      Z25, rest;                               \
	VFNMADD231PD v, Z26, rest;                            \
	VANDPD.BCST  exponent<>(SB), v, Z24;                  \
	VMULPD.BCST  halfDigit<>(SB), Z24, Z24;               \
	VMULPD       Z26, Z24, Z24;                           \
	VANDPD       Z31, rest, Z26;                          \
	VCMPPD       AT_MOST, Z24, Z26, isShort;              \
	VBLENDMPD    Z25, v, isShort, numerator;              \
	VMOVAPD      places, Z26;                             \
	VPERMI2PD    Z27, Z28, Z26;                           \
	VMULPD.Z     Z26, rest, isShort, rest;                \
	VMOVDQA64.Z  places, isShort, places

// The routines below take their operands in Z0 and Z1. They give the nearest float in Z2, and in Z3 a figure with the sign
// of its side. They take the lanes that they are not sure of out of K1, and leave Z16 to Z22 and K5 to K7 alone.
#define OPERANDS \
	COUNT(Z0, Z4, Z5, Z6, K2); \
	COUNT(Z1, Z7, Z8, Z9, K3)

// SETTLE is settle, for a result in Z13, its rest in Z14, and a size in Z23. It makes that the tolerance, and sets K2 to the lanes
// whose side is not clear.
#define SETTLE \
	VPTESTMQ    Z31, Z14, K2;                  \
	VMOVAPD     Z13, Z2;                       \
	VADDPD      Z14, Z13, K2, Z2;              \
	COUNT(Z2, Z10, Z11, Z12, K4);              \
	VSUBPD      Z13, Z2, Z3;                   \
	VSUBPD      Z3, Z14, Z3;                   \
	VSUBPD      Z10, Z3, Z3;                   \
	VMULPD.BCST tolerance<>(SB), Z23, Z23;     \
	VPORQ       Z4, Z7, Z15;                   \
	VPORQ       Z10, Z15, Z15;                 \
	VPTESTMQ    Z31, Z15, K1, K2;              \
	VANDPD      Z31, Z3, Z15;                  \
	VCMPPD      AT_MOST, Z23, Z15, K2, K2;     \
	VPXORQ      Z3, Z3, K2, Z3

// PROVE is isProductOf for the lanes of K2, given the numerators and the places of two factors and their product.
#define PROVE(a, aPlaces, b, bPlaces, c, cPlaces) \
	VPADDQ       aPlaces, bPlaces, Z23;            \
	VPSUBQ       cPlaces, Z23, Z23;                \
	VPCMPUQ.BCST AT_MOST, mostTens<>(SB), Z23, K3; \
	VPSRLQ       $1, Z23, Z15;                     \
	VPSUBQ       Z15, Z23, Z23;                    \
	VPERMI2PD    Z29, Z30, Z15;                    \
	VPERMI2PD    Z29, Z30, Z23;                    \
	VMULPD       Z15, Z23, Z23;                    \
	VMULPD       a, b, Z24;                        \
	VMULPD       c, Z23, Z25;                      \
	VCMPPD       EQUAL, Z24, Z25, K3, K3;          \
	VFMSUB231PD  a, b, Z24;                        \
	VFMSUB231PD  c, Z23, Z25;                      \
	VCMPPD       EQUAL, Z24, Z25, K3, K3;          \
	KANDNB       K2, K3, K2;                       \
	KANDNB       K1, K2, K1

TEXT times<>(SB), NOSPLIT, $0-0
	OPERANDS
	VMULPD      Z1, Z0, Z13
	VMOVAPD     Z13, Z14
	VFMSUB231PD Z1, Z0, Z14
	VMULPD      Z7, Z0, Z15
	VMULPD      Z4, Z1, Z23
	VADDPD      Z23, Z15, Z15
	VADDPD      Z15, Z14, Z14
	VANDPD      Z31, Z13, Z23
	SETTLE
	PROVE(Z5, Z6, Z8, Z9, Z11, Z12)
	RET

TEXT over<>(SB), NOSPLIT, $0-0
	OPERANDS
	VDIVPD       Z1, Z0, Z13
	VMOVAPD      Z0, Z14
	VFNMADD231PD Z1, Z13, Z14
	VMULPD       Z7, Z13, Z15
	VSUBPD       Z15, Z4, Z15
	VADDPD       Z15, Z14, Z14
	VDIVPD       Z1, Z14, Z14
	VANDPD       Z31, Z13, Z23
	SETTLE
	PROVE(Z8, Z9, Z11, Z12, Z5, Z6)
	RET

// A quotient of whole numbers that is not just its short decimal leaves a remainder of 10^-14 at least.
TEXT wholes<>(SB), NOSPLIT, $0-0
	VDIVPD       Z1, Z0, Z2
	VMOVAPD      Z0, Z3
	VFNMADD231PD Z1, Z2, Z3
	COUNT(Z2, Z10, Z11, Z12, K4)
	VFNMADD231PD Z1, Z10, Z3
	VANDPD       Z31, Z3, Z15
	VCMPPD.BCST  LESS, finest<>(SB), Z15, K4, K4
	VPXORQ       Z3, Z3, K4, Z3
	RET

TEXT plus<>(SB), NOSPLIT, $0-0
	OPERANDS
	KANDB  K2, K3, K3
	VADDPD Z1, Z0, Z13
	VSUBPD Z0, Z13, Z15
	VSUBPD Z15, Z13, Z14
	VSUBPD Z14, Z0, Z14
	VSUBPD Z15, Z1, Z15
	VADDPD Z15, Z14, Z14
	VADDPD Z7, Z4, Z15
	VADDPD Z15, Z14, Z14
	VANDPD Z31, Z0, Z23
	VANDPD Z31, Z1, Z15
	VADDPD Z15, Z23, Z23
	SETTLE

	// Short decimals that differ by less than their last place are equal.
	KANDB       K4, K3, K3
	KANDB       K2, K3, K3
	VCMPPD.BCST LESS, finest<>(SB), Z23, K3, K3

	// Otherwise the side must be clear. So must the nearest float be, unless the operands are just their floats.
	VSUBPD    Z23, Z14, Z24
	VADDPD    Z23, Z14, Z25
	VADDPD    Z24, Z13, Z24
	VADDPD    Z25, Z13, Z25
	VCMPPD    EQUAL, Z24, Z25, K4
	KANDNB    K4, K2, K4
	KORB      K4, K3, K3
	VPORQ     Z4, Z7, Z15
	VPTESTNMQ Z31, Z15, K4
	KANDNB    K4, K2, K4
	KORB      K4, K3, K3
	KANDB     K3, K1, K1
	RET

// ORDINARY keeps the lanes of K1 in which a figure is 0, or neither tiny nor huge.
#define ORDINARY(v) \
	VANDPD      Z31, v, Z15;                    \
	VCMPPD.BCST LESS, huge<>(SB), Z15, K1, K1;  \
	VPTESTMQ    Z15, Z15, K2;                   \
	VCMPPD.BCST LESS, tiny<>(SB), Z15, K2, K2;  \
	KANDNB      K1, K2, K1

// STEP is stepped, for the side that a comparison with 0 finds.
#define STEP(comparison, move, result) \
	VCMPPD.BCST comparison, zero<>(SB), Z3, K2; \
	VPSRAQ      $63, Z2, Z15;                   \
	VPORQ.BCST  one<>(SB), Z15, Z15;            \
	VMOVAPD     Z2, result;                     \
	move        Z15, Z2, K2, result

#define LOAD(list, to) \
	MOVQ      (operands_lists+8*list)(DI), AX; \
	VMOVUPD.Z (AX)(SI*8), K7, to

#define LOAD_SECOND(list, to) \
	LOAD(list, to); \
	VXORPD.BCST operands_negation(DI), to, to

#define STORE(from, list) \
	MOVQ    (operands_lists+8*list)(DI), AX; \
	VMOVUPD from, K1, (AX)(SI*8)

// func operationKernel(call *operands) (rounded bool)
TEXT ·operationKernel(SB), NOSPLIT, $8-9
	MOVQ    call+0(FP), DI
	MOVQ    operands_count(DI), CX
	MOVQ    operands_left(DI), R8
	MOVQ    operands_operation(DI), R9
	XORL    SI, SI
	XORL    R10, R10
	LEAQ    plus<>(SB), BX
	LEAQ    times<>(SB), AX
	CMPQ    R9, $const_Multiplying
	CMOVQEQ AX, BX
	LEAQ    over<>(SB), AX
	CMOVQGT AX, BX
	LEAQ    wholes<>(SB), AX
	CMPQ    R9, $const_DividingWholes
	CMOVQEQ AX, BX
	TABLES

loop:
	TAIL
	KMOVB   K7, K1
	LOAD(3, Z0)
	LOAD_SECOND(6, Z1)
	ORDINARY(Z0)
	ORDINARY(Z1)
	CALL    BX
	VMOVAPD Z2, Z18
	CMPB    operands_hasEnds(DI), $0
	JNE     ends
	STEP(LESS, VPSUBQ, Z19)
	JMP     most

ends:
	// K5 and K6 become the lanes whose result rises with the first operand, and with the second.
	KXNORB      K5, K5, K5
	KXNORB      K6, K6, K6
	CMPQ        R9, $const_Multiplying
	JLT         directed
	VCMPPD.BCST GREATER, zero<>(SB), Z1, K5
	VCMPPD.BCST GREATER, zero<>(SB), Z0, K6
	JEQ         directed
	KNOTB       K6, K6

directed:
	LOAD(4, Z16)
	LOAD(5, Z17)
	LOAD_SECOND(7, Z21)
	LOAD_SECOND(8, Z22)
	VBLENDMPD Z16, Z17, K5, Z0
	VBLENDMPD Z21, Z22, K6, Z1
	CALL      BX
	STEP(LESS, VPSUBQ, Z19)
	VBLENDMPD Z17, Z16, K5, Z0
	VBLENDMPD Z22, Z21, K6, Z1
	CALL      BX

most:
	STEP(GREATER, VPADDQ, Z20)
	VSUBPD       Z19, Z20, Z15
	VANDPD       Z31, Z18, Z16
	VMULPD.BCST  half<>(SB), Z16, Z16
	VCMPPD       LESS, Z16, Z15, K2
	VCMPPD       EQUAL, Z19, Z20, K3
	KORB         K3, K2, K2
	KANDB        K2, K1, K1
	VPCMPUQ.BCST $4, minusZero<>(SB), Z18, K1, K1 // unequal
	STORE(Z18, 0)
	STORE(Z19, 1)
	STORE(Z20, 2)
	KANDNB       K1, K3, K3
	KMOVB        K3, AX
	ORL          AX, R10
	KANDNB       K7, K1, K1
	KMOVB        K1, (R8)
	INCQ         R8
	ADDQ         $8, SI
	SUBQ         $8, CX
	JG           loop

	TESTL R10, R10
	SETNE rounded+8(FP)
	VZEROUPPER
	RET

// func orderKernel(call *operands)
TEXT ·orderKernel(SB), NOSPLIT, $0-8
	MOVQ         call+0(FP), DI
	MOVQ         operands_count(DI), CX
	MOVQ         operands_left(DI), R8
	VBROADCASTSD operands_failed(DI), Z8
	XORL         SI, SI

loop:
	TAIL
	LOAD(3, Z0)
	LOAD(4, Z1)
	LOAD(5, Z2)
	LOAD(6, Z3)
	LOAD(7, Z4)
	LOAD(8, Z5)
	VSUBPD Z1, Z2, Z6
	VSUBPD Z4, Z5, Z7
	VADDPD Z7, Z6, Z6
	VADDPD Z6, Z6, Z6

	// K2, K3 and K4 become the lanes that are less, equal and greater. K1 has them all, and K2 then those that pass.
	VSUBPD      Z0, Z3, Z7
	VCMPPD      GREATER, Z6, Z7, K7, K2
	VCMPPD      EQUAL, Z3, Z0, K7, K3
	VCMPPD.BCST EQUAL, zero<>(SB), Z6, K3, K3
	VSUBPD      Z3, Z0, Z7
	VCMPPD      GREATER, Z6, Z7, K7, K4
	KORB        K2, K3, K1
	KORB        K4, K1, K1
	KMOVB       (operands_orders+0)(DI), K5
	KANDB       K5, K2, K2
	KMOVB       (operands_orders+1)(DI), K5
	KANDB       K5, K3, K3
	KMOVB       (operands_orders+2)(DI), K5
	KANDB       K5, K4, K4
	KORB        K3, K2, K2
	KORB        K4, K2, K2

	VBLENDMPD      Z0, Z8, K2, Z0
	CMPB           operands_asBool(DI), $0
	JEQ            ruled
	VBROADCASTSD.Z unit<>(SB), K2, Z0
	VMOVAPD        Z0, Z1
	VMOVAPD        Z0, Z2

ruled:
	STORE(Z0, 0)
	STORE(Z1, 1)
	STORE(Z2, 2)
	KANDNB K7, K1, K1
	KMOVB  K1, (R8)
	INCQ   R8
	ADDQ   $8, SI
	SUBQ   $8, CX
	JG     loop
	VZEROUPPER
	RET

#define ACCUMULATE(v, at) \
	VCVTPD2QQ v, v;         \
	VPADDQ    at, v, K1, v; \
	VMOVDQU64 v, K1, at

// func sumsKernel(planes *int64, stride int, readings, where *float64, n int) (taken int, left byte)
TEXT ·sumsKernel(SB), NOSPLIT, $0-49
	MOVQ planes+0(FP), DI
	MOVQ stride+8(FP), R8
	MOVQ readings+16(FP), SI
	MOVQ where+24(FP), R10
	MOVQ n+32(FP), CX
	SHLQ $3, R8
	LEAQ (R8)(R8*2), R9
	XORL BX, BX
	TABLES

loop:
	TAIL
	VMOVUPD.Z   (R10)(BX*8), K7, Z0
	VCMPPD      ORDERED, Z0, Z0, K7, K7
	VMOVUPD.Z   (SI)(BX*8), K7, Z0
	COUNT(Z0, Z4, Z5, Z6, K2)
	VRNDSCALEPD $8, Z0, Z1

	// Z5 becomes the decimals.
	POWER(Z6, Z7)
	VFNMADD231PD Z1, Z7, Z5
	VPBROADCASTQ fourteen<>(SB), Z7
	VPSUBQ       Z6, Z7, Z7
	VPERMI2PD    Z29, Z30, Z7
	VMULPD.Z     Z7, Z5, K2, Z5

	// Z2 and Z3 become the two parts of a binary fraction.
	KNOTB       K2, K2
	VSUBPD.Z    Z1, Z0, K2, Z3
	VMULPD.BCST part<>(SB), Z3, Z3
	VRNDSCALEPD $8, Z3, Z2
	VSUBPD      Z2, Z3, Z3
	VMULPD.BCST part<>(SB), Z3, Z3
	VRNDSCALEPD $8, Z3, Z7
	VCMPPD      EQUAL, Z7, Z3, K7, K1
	VANDPD      Z31, Z0, Z7
	VCMPPD.BCST LESS, largest<>(SB), Z7, K1, K1

	ACCUMULATE(Z1, (DI))
	ACCUMULATE(Z5, (DI)(R8*1))
	ACCUMULATE(Z2, (DI)(R8*2))
	ACCUMULATE(Z3, (DI)(R9*1))
	ADDQ   $64, DI
	ADDQ   $8, BX
	KANDNB K7, K1, K1
	KMOVB  K1, AX
	TESTL  AX, AX
	JNZ    done
	SUBQ   $8, CX
	JG     loop

done:
	MOVQ BX, taken+40(FP)
	MOVB AX, left+48(FP)
	VZEROUPPER
	RET
