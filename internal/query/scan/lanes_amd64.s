#include "go_asm.h"
#include "textflag.h"

// The figures for no source, when adding, for the least and for the greatest. And then 1.
DATA  neutrals<>+0(SB)/8, $0
DATA  neutrals<>+8(SB)/8, $0x7ff0000000000000
DATA  neutrals<>+16(SB)/8, $0xfff0000000000000
DATA  neutrals<>+24(SB)/8, $0x3ff0000000000000
GLOBL neutrals<>(SB), RODATA|NOPTR, $32

// Shifting by these, less the first of four lanes, puts each one's bit at the top.
DATA  toTop<>+0(SB)/8, $63
DATA  toTop<>+8(SB)/8, $62
DATA  toTop<>+16(SB)/8, $61
DATA  toTop<>+24(SB)/8, $60
GLOBL toTop<>(SB), RODATA|NOPTR, $32

// SIGNS sets the signs of a register to the bits that a set has for the four lanes in hand.
#define SIGNS(set, v) \
	VPBROADCASTQ set, v; \
	VPSLLVQ      Y10, v, v

// DROP takes 1 from those of four figures whose lanes are in a set.
#define DROP(set, v) \
	SIGNS(set, Y11);               \
	VBLENDVPD Y11, Y14, Y13, Y11;  \
	VSUBPD    Y11, v, v

// FOLD stores the result of op on the four figures of a register.
#define FOLD(op, x, y, result) \
	VEXTRACTF128 $1, y, X11; \
	op           X11, x, x;  \
	VPERMILPD    $1, x, X11; \
	op           X11, x, x;  \
	VMOVSD       x, result

// COMBINE joins the figures and their bounds with those so far, and goes on or ends.
#define COMBINE(op) \
	op    Y6, Y0, Y0;                   \
	op    Y8, Y1, Y1;                   \
	op    Y9, Y2, Y2;                   \
	TESTQ R10, R10;                     \
	JNZ   loop;                         \
	FOLD(op, X0, Y0, observed+64(FP));  \
	FOLD(op, X1, Y1, lower+72(FP));     \
	FOLD(op, X2, Y2, upper+80(FP));     \
	JMP   done

// It takes four lanes at a time, from BX on, and passes over fours that have none. Y5 has their counts, Y6 their
// figures, Y7 their missing readings, and Y8 and Y9 their bounds. Y0 to Y4 have the results so far.
//
// func holedKernel(b *bucketLanes, lanes, low, high uint64, way, by int) (stored, missing, observed, lower, upper float64)
TEXT ·holedKernel(SB), NOSPLIT, $0-88
	MOVQ         b+0(FP), DI
	MOVQ         lanes+8(FP), R10
	MOVQ         way+32(FP), R12
	MOVQ         by+40(FP), R13
	MOVQ         bucketLanes_counts(DI), DX
	MOVQ         bucketLanes_values(DI), SI
	LEAQ         neutrals<>(SB), AX
	VBROADCASTSD (AX)(R13*8), Y12
	VXORPD       Y13, Y13, Y13
	VBROADCASTSD 24(AX), Y14
	VMOVDQU      toTop<>(SB), Y15
	VMOVAPD      Y12, Y0
	VMOVAPD      Y12, Y1
	VMOVAPD      Y12, Y2
	VMOVAPD      Y13, Y3
	VMOVAPD      Y13, Y4

loop:
	BSFQ         R10, CX
	ANDL         $60, CX
	MOVL         CX, BX
	MOVQ         $-16, AX
	SHLQ         CX, AX
	ANDQ         AX, R10
	VMOVQ        BX, X10
	VPBROADCASTQ X10, Y10
	VPSUBQ       Y10, Y15, Y10
	VMOVUPD      (DX)(BX*8), Y5
	VMOVUPD      (SI)(BX*8), Y6
	VBROADCASTSD bucketLanes_touch(DI), Y7
	VSUBPD       Y5, Y7, Y7
	DROP(bucketLanes_before(DI), Y7)
	DROP(bucketLanes_after(DI), Y7)
	VMOVUPD      bucketLanes_least(DI)(BX*8), Y8
	VMOVUPD      bucketLanes_greatest(DI)(BX*8), Y9
	SIGNS(lanes+8(FP), Y11)
	VBLENDVPD    Y11, Y7, Y13, Y7
	VADDPD       Y7, Y4, Y4
	VBLENDVPD    Y11, Y5, Y13, Y11
	VADDPD       Y11, Y3, Y3
	CMPQ         R12, $const_widenSum
	JEQ          sum
	JA           limits
	VMULPD       Y7, Y8, Y8
	VMULPD       Y7, Y9, Y9
	VADDPD       Y6, Y8, Y8
	VADDPD       Y6, Y9, Y9
	VADDPD       Y5, Y7, Y7
	VDIVPD       Y7, Y8, Y8
	VDIVPD       Y7, Y9, Y9
	VDIVPD       Y5, Y6, Y6
	JMP          combine

	// A sum takes the most missing readings where their limit widens it, and else the fewest.
sum:
	VMOVAPD   Y7, Y5
	DROP(bucketLanes_emptyFirst(DI), Y5)
	DROP(bucketLanes_emptyLast(DI), Y5)
	VCMPPD    $1, Y13, Y8, Y11           // below 0
	VBLENDVPD Y11, Y7, Y5, Y11
	VMULPD    Y11, Y8, Y8
	VCMPPD    $14, Y13, Y9, Y11          // above 0
	VBLENDVPD Y11, Y7, Y5, Y11
	VMULPD    Y11, Y9, Y9
	VADDPD    Y6, Y8, Y8
	VADDPD    Y6, Y9, Y9
	JMP       combine

limits:
	SIGNS(low+16(FP), Y11)
	VBLENDVPD Y11, Y8, Y6, Y8
	SIGNS(high+24(FP), Y11)
	VBLENDVPD Y11, Y9, Y6, Y9

combine:
	SIGNS(lanes+8(FP), Y11)
	VBLENDVPD Y11, Y6, Y12, Y6
	VBLENDVPD Y11, Y8, Y12, Y8
	VBLENDVPD Y11, Y9, Y12, Y9
	CMPQ      R13, $1
	JEQ       least
	JA        greatest
	COMBINE(VADDPD)

least:
	COMBINE(VMINPD)

greatest:
	COMBINE(VMAXPD)

done:
	FOLD(VADDPD, X3, Y3, stored+48(FP))
	FOLD(VADDPD, X4, Y4, missing+56(FP))
	VZEROUPPER
	RET
