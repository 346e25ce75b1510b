#include "go_asm.h"
#include "textflag.h"

// A count of pieces has their slots before the edge in so many low bits, and above those how many cover its slot.
#define BEFORE_BITS 23

#define SET(z, half) \
	MOVL         $half, AX; \
	VPBROADCASTD AX, z

// FIRST sets K1 to the first lanes of a vector with some, or to as many as a register says. That is not negative.
#define FIRST(n, lanes) \
	MOVL    $lanes, AX; \
	CMPQ    n, AX;      \
	CMOVQLT n, AX;      \
	BZHIQ   AX, R15, AX; \
	KMOVQ   AX, K1

// TABLE loads up to so many lanes from BX, of which CX are left.
#define TABLE(load, lanes, z) \
	FIRST(CX, lanes);     \
	load    (BX), K1, z;  \
	ADDQ    $64, BX;      \
	XORL    AX, AX;       \
	SUBQ    $lanes, CX;   \
	CMOVQLT AX, CX

// FLAGGED adds the counts in Z2 of the pieces whose flags in Z3 have one to a sum. K3 has those pieces.
#define FLAGGED(flag, sum) \
	VPTESTMD flag, Z3, K3; \
	VPADDD   Z2, sum, K3, sum

// PAIR leaves the sums of neighbours in a and in b side by side in a.
#define PAIR(low, high, add, a, b) \
	low  b, a, Z0; \
	high b, a, a;  \
	add  Z0, a, a

// QUARTERS leaves the sum of the four quarters of a in its first, and that of b in its third.
#define QUARTERS(add, a, b) \
	VSHUFI64X2 $0x88, b, a, Z0; \
	VSHUFI64X2 $0xdd, b, a, a;  \
	add        Z0, a, a;        \
	VSHUFI64X2 $0xb1, a, a, Z0; \
	add        Z0, a, a

// FOLD makes each pair of numbers in Z0 one of twice the bits.
#define FOLD(left, right, add, bits) \
	right $bits, Z0, Z1; \
	left  $bits, Z0, Z0; \
	right $bits, Z0, Z0; \
	add   Z1, Z0, Z0

// AHEAD asks memory for some lines from an address in the passage on, and moves that.
#define AHEAD(at, lines, loop, test) \
	MOVQ at(R9), BX;     \
	MOVQ lines(R9), AX;  \
	JMP  test;           \
loop:                    \
	PREFETCHT0 (BX);     \
	ADDQ       $64, BX;  \
test:                    \
	DECQ AX;             \
	JGE  loop;           \
	MOVQ BX, at(R9)

// places has, for each half of a word of sums, where QUARTERS leaves its count.
DATA  places<>+32(SB)/8, $0x0000000900000009
DATA  places<>+40(SB)/8, $0x0000000100000000
DATA  places<>+48(SB)/8, $0x0000000300000002
DATA  places<>+56(SB)/8, $0x0000000000000008
GLOBL places<>(SB), RODATA|NOPTR, $64

// func passKernel(p *passage, r *record, c *cast, stops *stop, n int)
TEXT ·passKernel(SB), NOSPLIT, $0-40
	MOVQ p+0(FP), R9
	MOVQ r+8(FP), R10
	MOVQ c+16(FP), DX
	MOVQ stops+24(FP), R11
	MOVQ n+32(FP), R12
	MOVQ $-1, R15

	VPMOVZXBD ·kindFlags(SB), Z16
	SET(Z17, 1)
	SET(Z18, 2)
	SET(Z19, 4)
	SET(Z20, 8)
	SET(Z21, 16)
	SET(Z22, 32)
	SET(Z23, 1023)
	SET(Z24, (1<<BEFORE_BITS))
	MOVQ      cast_classOf(DX), BX
	MOVQ      (cast_classOf+8)(DX), CX
	MOVQ      (cast_upperOf+8)(DX), R13 // whether pieces add to the upper bound
	TESTQ     R13, R13
	JZ        loaded
	TABLE(VMOVDQU8.Z, 64, Z25)
	TABLE(VMOVDQU8.Z, 64, Z26)
	TABLE(VMOVDQU8.Z, 64, Z27)
	TABLE(VMOVDQU8.Z, 64, Z28)
	MOVQ      cast_classUppers(DX), BX
	MOVQ      (cast_classUppers+8)(DX), CX
	TABLE(VMOVDQU32.Z, 16, Z29)
	TABLE(VMOVDQU32.Z, 16, Z30)

loaded:
	VMOVDQU32 passage_marks(R9), Y31
	KMOVW     passage_halves(R9), K7

each:
	AHEAD(passage_nextPieces, passage_pieceLines, nextPieces, anyPieces)
	AHEAD(passage_nextCodes, passage_codeLines, nextCodes, anyCodes)
	IMUL3Q $hour__size, stop_hour(R11), R8
	ADDQ   record_hours(R10), R8
	IMUL3Q $edgeSums__size, stop_first(R11), DI
	ADDQ   passage_at(R9), DI

	// Z14 has what lies before the edge. Only its first four words have units.
	MOVL         $1, AX
	VPBROADCASTQ AX, Z14
	MOVL         $15, AX
	KMOVB        AX, K1
	VPBROADCASTQ passage_each(R9), K1, Z14
	VPMULLQ      hour_before(R8), Z14, Z14
	MOVQ         passage_passed(R9), AX
	VPADDQ       (AX), Z14, Z14
	VPADDQ       edgeSums_before(DI), Z14, Z14
	CMPB         stop_inner(R11), $0
	JNE          inner
	VMOVDQU64    Z14, edgeSums_before(DI)
	JMP          passed

inner:
	MOVL         hour_pieces(R8), AX
	MOVL         (hour__size+hour_pieces)(R8), DX
	SUBQ         AX, DX
	MOVQ         (record_lists+lists_pieces)(R10), SI
	LEAQ         (SI)(AX*4), SI
	VPBROADCASTD stop_slot(R11), Z13
	VPXOR        X4, X4, X4 // Z4 to Z9 count by the flags, and Z10 the marked pieces that cover the slot
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7
	VPXOR        X8, X8, X8
	VPXOR        X9, X9, X9
	VPXOR        X10, X10, X10
	VPXOR        X11, X11, X11 // the upper bound before the slot
	VPXOR        X12, X12, X12 // and within it

pieces:
	// What lies beyond the last piece becomes an empty one.
	FIRST(DX, 16)
	VMOVDQU32.Z (SI), K1, Z0
	VPANDD      Z23, Z0, Z1       // from
	VPSRLD      $10, Z0, Z2
	VPANDD      Z23, Z2, Z2       // to
	VPCMPD      $2, Z13, Z1, K2
	VPCMPD      $6, Z13, Z2, K2, K2 // those that cover the slot
	VPMINSD     Z13, Z2, Z2
	VPSUBUSW    Z1, Z2, Z15       // the slots before
	VMOVDQA32   Z15, Z2
	VPORD       Z24, Z2, K2, Z2
	VPSRLD      $20, Z0, Z3
	VPERMD      Z16, Z3, Z3
	FLAGGED(Z17, Z4)
	FLAGGED(Z18, Z5)
	FLAGGED(Z19, Z6)
	FLAGGED(Z20, Z7)

	KANDW    K2, K3, K4
	VPSRLD   $29, Z0, Z1
	VPERMD   Z31, Z1, Z1
	VPROLD   $8, Z0, Z0 // the rank is now the lowest byte
	VPRORVD  Z0, Z1, Z1
	VPTESTMD Z17, Z1, K4, K4
	VPADDD   Z17, Z10, K4, Z10

	FLAGGED(Z21, Z8)
	FLAGGED(Z22, Z9)
	TESTQ       R13, R13
	JZ          weighed
	VPMOVB2M    Z0, K4
	VMOVDQA32   Z0, Z1
	VPERMI2B    Z26, Z25, Z0
	VPERMI2B    Z28, Z27, Z1
	VMOVDQU8    Z1, K4, Z0       // the class
	VPERMI2D.Z  Z30, Z29, K3, Z0 // its bound
	VPSRLQ      $32, Z0, Z1
	VPMULUDQ    Z15, Z0, Z2
	VPADDQ      Z2, Z11, Z11
	VPSRLQ      $32, Z15, Z15
	VPMULUDQ    Z15, Z1, Z2
	VPADDQ      Z2, Z11, Z11
	VMOVDQA32.Z Z0, K2, Z0
	FOLD(VPSLLQ, VPSRLQ, VPADDQ, 32)
	VPADDQ      Z0, Z12, Z12

weighed:
	ADDQ $64, SI
	SUBQ $16, DX
	JG   pieces

	PAIR(VPUNPCKLDQ, VPUNPCKHDQ, VPADDD, Z4, Z5)
	PAIR(VPUNPCKLDQ, VPUNPCKHDQ, VPADDD, Z6, Z7)
	PAIR(VPUNPCKLDQ, VPUNPCKHDQ, VPADDD, Z8, Z9)
	PAIR(VPUNPCKLDQ, VPUNPCKHDQ, VPADDD, Z10, Z10)
	PAIR(VPUNPCKLQDQ, VPUNPCKHQDQ, VPADDD, Z4, Z6)
	PAIR(VPUNPCKLQDQ, VPUNPCKHQDQ, VPADDD, Z8, Z10)
	QUARTERS(VPADDD, Z4, Z8)
	VEXTRACTI32X4 $2, Z4, X0
	VPEXTRD       $2, X0, AX
	NEGQ          AX
	ADDQ          passage_early(R9), AX
	ADDQ          AX, edgeSums_early(DI)
	VMOVDQU32     places<>(SB), Z0
	VPERMD.Z      Z4, Z0, K7, Z4
	VPSRLD        $BEFORE_BITS, Z4, Z5
	VPSUBD        Z17, Z24, Z0
	VPANDD        Z0, Z4, Z4
	VPADDQ        Z4, Z14, Z14
	VPADDQ        edgeSums_within(DI), Z5, Z5
	VMOVDQU64     Z14, edgeSums_before(DI)
	VMOVDQU64     Z5, edgeSums_within(DI)

	// Z6 adds up the codes before the slot, which have BX bytes each. CX is the level within it, and R14 the least before it.
	VPXOR   X6, X6, X6
	XORL    CX, CX
	XORL    R14, R14
	CMPB    passage_values(R9), $0
	JEQ     coded
	MOVBLZX hour_width(R8), BX
	MOVL    hour_codes(R8), SI
	ADDQ    (record_lists+lists_codes)(R10), SI
	MOVL    stop_slot(R11), DX
	MOVQ    hour_least(R8), R14
	IMULQ   DX, R14
	IMULQ   BX, DX
	MOVQ    hour_least(R8), CX
	TESTL   BX, BX
	JZ      coded
	LEAQ    (BX*8), AX
	BZHIQ   AX, (SI)(DX*1), AX
	ADDQ    AX, CX

codes:
	FIRST(DX, 64)
	VMOVDQU8.Z (SI), K1, Z0
	CMPL       BX, $2
	JEQ        words
	JGT        longs
	FOLD(VPSLLW, VPSRLW, VPADDW, 8)

words:
	FOLD(VPSLLD, VPSRLD, VPADDD, 16)

longs:
	CMPL BX, $8
	JEQ  folded
	FOLD(VPSLLQ, VPSRLQ, VPADDQ, 32)

folded:
	VPADDQ Z0, Z6, Z6
	ADDQ   $64, SI
	SUBQ   $64, DX
	JG     codes

coded:
	PAIR(VPUNPCKLQDQ, VPUNPCKHQDQ, VPADDQ, Z11, Z12)
	PAIR(VPUNPCKLQDQ, VPUNPCKHQDQ, VPADDQ, Z6, Z6)
	QUARTERS(VPADDQ, Z11, Z6)
	MOVQ          passage_each(R9), DX
	VEXTRACTI32X4 $2, Z11, X0
	VMOVQ         X0, AX
	ADDQ          R14, AX
	IMULQ         DX, AX
	ADDQ          AX, (edgeSums_before+sums_level)(DI)
	IMULQ         DX, CX
	ADDQ          CX, (edgeSums_within+sums_level)(DI)
	VMOVQ         X11, AX
	IMULQ         DX, AX
	ADDQ          AX, (edgeSums_before+sums_upper)(DI)
	VPEXTRQ       $1, X11, AX
	IMULQ         DX, AX
	ADDQ          AX, (edgeSums_within+sums_upper)(DI)
	MOVQ          passage_lanes(R9), AX
	ADDQ          AX, (edgeSums_within+sums_tallies+tallies_dark)(DI)
	MOVL          stop_slot(R11), DX
	IMULQ         DX, AX
	ADDQ          AX, (edgeSums_before+sums_tallies+tallies_dark)(DI)

passed:
	ADDQ $stop__size, R11
	DECQ R12
	JNZ  each
	VZEROUPPER
	RET
