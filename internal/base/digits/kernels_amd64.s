#include "textflag.h"

// FOUR defines a vector of four equal words.
#define FOUR(name, word) \
	DATA name<>+0(SB)/8, $word;  \
	DATA name<>+8(SB)/8, $word;  \
	DATA name<>+16(SB)/8, $word; \
	DATA name<>+24(SB)/8, $word; \
	GLOBL name<>(SB), RODATA|NOPTR, $32

FOUR(over10000, 0xd1b71759)       // 2^45 / 10,000
FOUR(times10000, 10000)
FOUR(over100, 0x0000147b0000147b) // 2^19 / 100
FOUR(times100, 0x0064006400640064)
FOUR(over10, 0x199a199a199a199a)  // 2^16 / 10
FOUR(tensOut, 0x09ff09ff09ff09ff) // 10 * 256 - 1
FOUR(ascii, 0x3030303030303030)
FOUR(lastDigit, 0x0100000000000000)
FOUR(eights, 0x0808080808080808)
FOUR(largest, 99999999)
FOUR(signBit, 0x8000000000000000)
FOUR(exponent, 0x7ff0000000000000)
FOUR(belowHalf, 0x3fdfffffffffffff)
FOUR(twoTo26, 0x4190000000000000)
FOUR(lastPoint, 1075)
FOUR(log10of2, 1233)              // times 2^12
FOUR(ten, 10.0)
FOUR(tenTo8, 1e8)
FOUR(magic, 6755399441055744.0)   // 1.5 * 2^52, which rounds what is added to it, and has that in its low bits
FOUR(halfStep, 0x3e47d78400000000) // 10^8 / 2^53

// These have the high halves of floats, for 9 to 16 decimal places: a tenth of the units in 10^-8, and what one unit is in 10^-16.
DATA tenths<>+0(SB)/4, $0x3ff00000 // 1
DATA tenths<>+4(SB)/4, $0x40240000 // 10
DATA tenths<>+8(SB)/4, $0x40590000 // 100
DATA tenths<>+12(SB)/4, $0x408f4000 // 1000
DATA tenths<>+16(SB)/4, $0x40c38800 // 10000
DATA tenths<>+20(SB)/4, $0x40f86a00 // 100000
DATA tenths<>+24(SB)/4, $0x412e8480 // 1000000
DATA tenths<>+28(SB)/4, $0x416312d0 // 10000000
GLOBL tenths<>(SB), RODATA|NOPTR, $32

DATA pads<>+0(SB)/4, $0x416312d0 // 10000000
DATA pads<>+4(SB)/4, $0x412e8480 // 1000000
DATA pads<>+8(SB)/4, $0x40f86a00 // 100000
DATA pads<>+12(SB)/4, $0x40c38800 // 10000
DATA pads<>+16(SB)/4, $0x408f4000 // 1000
DATA pads<>+20(SB)/4, $0x40590000 // 100
DATA pads<>+24(SB)/4, $0x40240000 // 10
DATA pads<>+28(SB)/4, $0x3ff00000 // 1
GLOBL pads<>(SB), RODATA|NOPTR, $32

// DIGITS turns four numbers below 10^8, which are the low halves of its words, into their digits: one to a byte, in the order of memory.
#define DIGITS(v) \
	VPMULUDQ over10000<>(SB), v, Y6;   \
	VPSRLQ   $45, Y6, Y6;              \
	VPMULUDQ times10000<>(SB), Y6, Y7; \
	VPSUBD   Y7, v, v;                 \
	VPSLLQ   $32, v, v;                \
	VPOR     Y6, v, v;                 \
	VPMULHUW Y13, v, Y6;               \
	VPSRLW   $3, Y6, Y6;               \
	VPMULLW  Y12, Y6, Y7;              \
	VPSUBW   Y7, v, v;                 \
	VPSLLD   $16, v, v;                \
	VPOR     Y6, v, v;                 \
	VPMULHUW Y11, v, Y6;               \
	VPMULLW  Y10, Y6, Y6;              \
	VPSLLW   $8, v, v;                 \
	VPSUBW   Y6, v, v

// WHOLES leaves the text of four such numbers at 0(SP), without leading zeros, and how many of those each had at 32(SP).
#define WHOLES(v) \
	DIGITS(v);                       \
	VPOR     lastDigit<>(SB), v, Y6; \
	VPCMPEQB Y14, Y6, Y6;            \
	VPCMPEQQ Y7, Y7, Y7;             \
	VPSUBQ   Y7, Y6, Y7;             \
	VPANDN   Y6, Y7, Y6;             \
	VPAND    eights<>(SB), Y6, Y6;   \
	VPSADBW  Y14, Y6, Y6;            \
	VPOR     Y9, v, v;               \
	VPSRLVQ  Y6, v, v;               \
	VPSRLQ   $3, Y6, Y6;             \
	VMOVDQU  v, 0(SP);               \
	VMOVDQU  Y6, 32(SP)

#define BEGIN(numbers) \
	MOVQ    text+0(FP), DI;          \
	MOVQ    numbers, SI;             \
	MOVQ    n+16(FP), R8;            \
	ANDQ    $-4, R8;                 \
	XORQ    CX, CX;                  \
	VPXOR   Y14, Y14, Y14;           \
	VMOVDQU over100<>(SB), Y13;      \
	VMOVDQU times100<>(SB), Y12;     \
	VMOVDQU over10<>(SB), Y11;       \
	VMOVDQU tensOut<>(SB), Y10;      \
	VMOVDQU ascii<>(SB), Y9

#define END \
	SUBQ text+0(FP), DI;   \
	MOVQ DI, bytes+24(FP); \
	MOVQ CX, taken+32(FP); \
	VZEROUPPER;            \
	RET

// PUT_WHOLE writes one of the WHOLES. Its text then ends at 8(DI).
#define PUT_WHOLE(i) \
	MOVQ (8*i)(SP), AX; \
	MOVQ AX, (DI);      \
	SUBQ (32+8*i)(SP), DI

#define PUT_INT(i) \
	PUT_WHOLE(i);    \
	MOVB $',', 8(DI); \
	ADDQ $9, DI

// func intsKernel(text *byte, numbers *int64, n int) (bytes, taken int)
TEXT ·intsKernel(SB), NOSPLIT, $64-40
	BEGIN(numbers+8(FP))

next:
	CMPQ     CX, R8
	JAE      done
	VMOVDQU  (SI)(CX*8), Y0
	VPCMPGTQ largest<>(SB), Y0, Y1
	VPOR     Y0, Y1, Y1
	VTESTPD  Y1, Y1
	JNZ      done
	WHOLES(Y0)
	PUT_INT(0)
	PUT_INT(1)
	PUT_INT(2)
	PUT_INT(3)
	ADDQ     $4, CX
	JMP      next

done:
	END

// PUT_FIGURE writes figure i, given where its 16 places lie on the stack, and their mask, which has a bit for each that is not 0.
#define PUT_FIGURE(i, places, mask) \
	PUT_WHOLE(i);           \
	MOVB    $'.', 8(DI);    \
	VMOVDQU places(SP), X0; \
	VMOVDQU X0, 9(DI);      \
	MOVWLZX mask, AX;       \
	ADDL    AX, AX;         \
	LZCNTL  AX, AX;         \
	SUBQ    AX, DI;         \
	MOVB    $',', 40(DI);   \
	ADDQ    $41, DI

// This follows PutFloat, in floats. All are exact, or are rounded to whole numbers by adding the magic one.
//
// func figuresKernel(text *byte, figures *float64, n int) (bytes, taken int)
TEXT ·figuresKernel(SB), NOSPLIT, $128-40
	BEGIN(figures+8(FP))
	VMOVDQU magic<>(SB), Y8

next:
	CMPQ     CX, R8
	JAE      done
	VMOVDQU  (SI)(CX*8), Y0
	VMOVDQU  twoTo26<>(SB), Y1
	VPCMPGTQ Y0, Y1, Y1
	VPCMPGTQ belowHalf<>(SB), Y0, Y2
	VPAND    Y2, Y1, Y1
	VPCMPEQQ Y14, Y0, Y2
	VPOR     Y2, Y1, Y1
	VMOVMSKPD Y1, AX
	CMPL     AX, $15
	JNE      done

	// The grid has one place more than the bits after the point times log10(2).
	VPSRLQ   $52, Y0, Y1
	VMOVDQU  lastPoint<>(SB), Y2
	VPSUBQ   Y1, Y2, Y1
	VPMULUDQ log10of2<>(SB), Y1, Y1
	VPSRLQ   $12, Y1, Y1
	VPERMD   tenths<>(SB), Y1, Y2
	VPERMD   pads<>(SB), Y1, Y3
	VPSLLQ   $32, Y2, Y2
	VPSLLQ   $32, Y3, Y3
	VMULPD   ten<>(SB), Y2, Y4      // the units in 10^-8
	VANDPD   exponent<>(SB), Y0, Y5
	VMULPD   halfStep<>(SB), Y5, Y5
	VMULPD   Y4, Y5, Y5             // the reach

	VROUNDPD     $9, Y0, Y15        // the whole part
	VSUBPD       Y15, Y0, Y0
	VMOVAPD      Y8, Y1
	VFMADD231PD  tenTo8<>(SB), Y0, Y1 // the first eight places, to the nearest
	VSUBPD       Y8, Y1, Y6
	VFMSUB132PD  tenTo8<>(SB), Y6, Y0 // the rest, in 10^-8
	VFMADD213PD  Y8, Y0, Y2
	VSUBPD       Y8, Y2, Y2
	VMULPD       ten<>(SB), Y2, Y2  // the nearest multiple of ten units
	VMOVAPD      Y2, Y6
	VFMSUB231PD  Y4, Y0, Y6
	VORPD        signBit<>(SB), Y6, Y6
	VADDPD       Y5, Y6, Y6         // below 0 unless that is within reach
	VFMADD213PD  Y8, Y4, Y0
	VSUBPD       Y8, Y0, Y0         // the nearest unit
	VBLENDVPD    Y6, Y0, Y2, Y0
	VCMPPD       $1, Y14, Y0, Y6
	VPADDQ       Y6, Y1, Y1         // a negative rest borrows
	VANDPD       tenTo8<>(SB), Y6, Y6
	VFMADD213PD  Y6, Y3, Y0
	VADDPD       Y8, Y0, Y0         // the last eight places
	VADDPD       Y8, Y15, Y15

	WHOLES(Y15)
	DIGITS(Y1)
	DIGITS(Y0)
	VPUNPCKLQDQ Y0, Y1, Y2
	VPUNPCKHQDQ Y0, Y1, Y3
	VPCMPGTB    Y14, Y2, Y0
	VPCMPGTB    Y14, Y3, Y1
	VPMOVMSKB   Y0, BX
	VPMOVMSKB   Y1, DX
	VPOR        Y9, Y2, Y2
	VPOR        Y9, Y3, Y3
	VMOVDQU     Y2, 64(SP)
	VMOVDQU     Y3, 96(SP)
	PUT_FIGURE(0, 64, BX)
	PUT_FIGURE(1, 96, DX)
	SHRL        $16, BX
	SHRL        $16, DX
	PUT_FIGURE(2, 80, BX)
	PUT_FIGURE(3, 112, DX)
	ADDQ        $4, CX
	JMP         next

done:
	END
