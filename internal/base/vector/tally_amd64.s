#include "go_asm.h"
#include "textflag.h"

#define ROW (4*const_Lanes)
#define ONE 0x3ff0000000000000

// Shifting by these puts each of the lowest eight bits at the top of its lane.
DATA  toTop<>+0(SB)/8, $0x0000001e0000001f
DATA  toTop<>+8(SB)/8, $0x0000001c0000001d
DATA  toTop<>+16(SB)/8, $0x0000001a0000001b
DATA  toTop<>+24(SB)/8, $0x0000001800000019
GLOBL toTop<>(SB), RODATA|NOPTR, $32

DATA  counting<>+0(SB)/8, $0x0000000100000000
DATA  counting<>+8(SB)/8, $0x0000000300000002
GLOBL counting<>(SB), RODATA|NOPTR, $16

// The two kernels for rows take 32 lanes at a time, with figures in Y0 to Y3 and counts in Y4 to Y7.
#define BEGIN \
	VPXOR        Y0, Y0, Y0; \
	VPXOR        Y1, Y1, Y1; \
	VPXOR        Y2, Y2, Y2; \
	VPXOR        Y3, Y3, Y3; \
	VMOVD        R8, X4;     \
	VPBROADCASTD X4, Y4;     \
	VMOVDQA      Y4, Y5;     \
	VMOVDQA      Y4, Y6;     \
	VMOVDQA      Y4, Y7;     \
	VMOVD        DX, X12;    \
	VPBROADCASTD X12, Y12;   \
	MOVQ         SI, AX;     \
	MOVQ         R8, CX

#define COUNT(i, count) \
	VMOVDQU  (32*i)(AX), Y8; \
	VPCMPEQD Y14, Y8, Y9;    \
	VPADDD   Y9, count, count

#define SUM(i, figure, count) \
	COUNT(i, count); \
	VPADDD Y8, figure, figure

#define PICK(i, figure, count) \
	COUNT(i, count);     \
	VPSIGND Y13, Y8, Y8; \
	VPMAXUD Y8, figure, figure

// KEEP clears what the next eight bits of Y12 do not want, and adds the counts to the tally.
#define KEEP(i, figure, count) \
	VPSLLVD toTop<>(SB), Y12, Y8;                \
	VPSRLD  $8, Y12, Y12;                        \
	VPSRAD  $31, Y8, Y8;                         \
	VPAND   Y8, figure, figure;                  \
	VPAND   Y8, count, count;                    \
	VPADDD  (Tally_Count+32*i)(DI), count, Y8;   \
	VMOVDQU Y8, (Tally_Count+32*i)(DI)

#define KEEP_SUM(i, figure, count) \
	KEEP(i, figure, count);         \
	VPADDD  (32*i)(DI), figure, Y8; \
	VMOVDQU Y8, (32*i)(DI)

#define KEEP_PICK(i, figure, count) \
	KEEP(i, figure, count); \
	VMOVDQU (32*i)(DI), Y8; \
	VPSIGND Y13, Y8, Y8;    \
	VPMAXUD figure, Y8, Y8; \
	VPSIGND Y13, Y8, Y8;    \
	VMOVDQU Y8, (32*i)(DI)

#define TAKE(at, y) \
	VMOVDQU (at)(BX), Y8; \
	VPSUBD  y, Y8, Y8;    \
	VMOVDQU Y8, (at)(BX)

#define TAKE_BOTH(i, figure, count) \
	TAKE(32*i, figure); \
	TAKE(Tally_Count+32*i, count)

#define FOUR(step) \
	step(0, Y0, Y4); \
	step(1, Y1, Y5); \
	step(2, Y2, Y6); \
	step(3, Y3, Y7)

// func sumRowsKernel(t, rest *Tally, rows *Row, n int, lanes uint64)
TEXT ·sumRowsKernel(SB), NOSPLIT, $0-40
	MOVQ  t+0(FP), DI
	MOVQ  rest+8(FP), BX
	MOVQ  rows+16(FP), SI
	MOVQ  n+24(FP), R8
	MOVQ  lanes+32(FP), DX
	MOVQ  BX, R9
	VPXOR Y14, Y14, Y14

half:
	TESTL DX, DX
	JZ    next
	BEGIN

rows:
	FOUR(SUM)
	ADDQ  $ROW, AX
	DECQ  CX
	JNZ   rows
	FOUR(KEEP_SUM)
	TESTQ R9, R9
	JZ    next
	FOUR(TAKE_BOTH)

next:
	ADDQ $(ROW/2), SI
	ADDQ $(ROW/2), DI
	ADDQ $(ROW/2), BX
	SHRQ $32, DX
	JNZ  half
	VZEROUPPER
	RET

// func pickRowsKernel(t *Tally, rows *Row, n int, lanes uint64, sign int32)
TEXT ·pickRowsKernel(SB), NOSPLIT, $0-36
	MOVQ         t+0(FP), DI
	MOVQ         rows+8(FP), SI
	MOVQ         n+16(FP), R8
	MOVQ         lanes+24(FP), DX
	VBROADCASTSS sign+32(FP), Y13
	VPXOR        Y14, Y14, Y14

half:
	TESTL DX, DX
	JZ    next
	BEGIN

rows:
	FOUR(PICK)
	ADDQ $ROW, AX
	DECQ CX
	JNZ  rows
	FOUR(KEEP_PICK)

next:
	ADDQ $(ROW/2), SI
	ADDQ $(ROW/2), DI
	SHRQ $32, DX
	JNZ  half
	VZEROUPPER
	RET

// LIST prepares for the list at SI: R10 is at its numbers, and SI moves on to the next.
#define LIST \
	MOVBLZX      (SI), DX;                        \
	LEAQ         1(SI), R10;                      \
	IMUL3Q       $unpacker__size, DX, AX;         \
	VMOVDQU      unpacker_bytes(R9)(AX*1), Y10;   \
	VMOVDQU      unpacker_shifts(R9)(AX*1), Y11;  \
	VPBROADCASTD unpacker_mask(R9)(AX*1), Y12;    \
	MOVQ         DX, BX;                          \
	SHRQ         $1, BX;                          \
	MOVQ         DX, SI;                          \
	IMULQ        R8, SI;                          \
	ADDQ         R10, SI

#define UNPACK \
	VMOVDQU     (R10), X8;               \
	VINSERTI128 $1, (R10)(BX*1), Y8, Y8; \
	VPSHUFB     Y10, Y8, Y8;             \
	VPSRLVD     Y11, Y8, Y8;             \
	VPAND       Y12, Y8, Y8;             \
	ADDQ        DX, R10

#define ADD_BLOCK(i, y) \
	UNPACK; \
	VPADDD Y8, y, y

#define PICK_BLOCK(i, y) \
	UNPACK;              \
	VPSIGND Y13, Y8, Y8; \
	VPMAXUD Y8, y, y

#define LOAD_SIGNED(i, y) \
	VMOVDQU (32*i)(DI), y; \
	VPSIGND Y13, y, y

#define STORE_SIGNED(i, y) \
	VPSIGND Y13, y, y; \
	VPADDD  Y14, y, y; \
	VMOVDQU y, (32*i)(DI)

#define LOW(step) \
	step(0, Y0); \
	step(1, Y1); \
	step(2, Y2); \
	step(3, Y3)

#define HIGH(step) \
	step(4, Y4); \
	step(5, Y5); \
	step(6, Y6); \
	step(7, Y7)

// func joinListsKernel(dst *Row, lists *byte, n, blocks int, sign, bias int32, picks bool) int
TEXT ·joinListsKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         lists+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         blocks+24(FP), R8
	VBROADCASTSS sign+32(FP), Y13
	VBROADCASTSS bias+36(FP), Y14
	LEAQ         ·unpackers(SB), R9
	LOW(LOAD_SIGNED)
	HIGH(LOAD_SIGNED)
	CMPB         picks+40(FP), $0
	JNE          pick

add:
	DECQ CX
	JL   done
	LIST
	LOW(ADD_BLOCK)
	CMPQ R8, $4
	JLE  add
	HIGH(ADD_BLOCK)
	JMP  add

pick:
	DECQ CX
	JL   done
	LIST
	LOW(PICK_BLOCK)
	CMPQ R8, $4
	JLE  pick
	HIGH(PICK_BLOCK)
	JMP  pick

done:
	LOW(STORE_SIGNED)
	HIGH(STORE_SIGNED)
	SUBQ lists+8(FP), SI
	MOVQ SI, ret+48(FP)
	VZEROUPPER
	RET

// func squeezeKernel(r *Row, lanes uint64)
TEXT ·squeezeKernel(SB), NOSPLIT, $0-16
	MOVQ r+0(FP), SI
	MOVQ lanes+8(FP), DX
	MOVQ SI, DI
	LEAQ ·setLanes(SB), R8

loop:
	MOVBLZX DX, AX
	POPCNTL AX, BX
	SHLL    $5, AX
	VMOVDQU (R8)(AX*1), Y1
	VPERMD  (SI), Y1, Y0
	VMOVDQU Y0, (DI)
	LEAQ    (DI)(BX*4), DI
	ADDQ    $32, SI
	SHRQ    $8, DX
	JNZ     loop
	VZEROUPPER
	RET

// func squeezeBitsKernel(set, lanes uint64) uint64
TEXT ·squeezeBitsKernel(SB), NOSPLIT, $0-24
	MOVQ  set+0(FP), AX
	PEXTQ lanes+8(FP), AX, AX
	MOVQ  AX, ret+16(FP)
	RET

#define ABOVE(i, y) \
	VMOVDQU   (32*i)(SI), y; \
	VPCMPGTD  Y8, y, y;      \
	VMOVMSKPS y, AX;         \
	SHLQ      $(8*i), AX;    \
	ORQ       AX, DX

// func aboveKernel(r *Row, limit int32) uint64
TEXT ·aboveKernel(SB), NOSPLIT, $0-24
	MOVQ         r+0(FP), SI
	VBROADCASTSS limit+8(FP), Y8
	XORL         DX, DX
	LOW(ABOVE)
	HIGH(ABOVE)
	MOVQ         DX, ret+16(FP)
	VZEROUPPER
	RET

// POURING has X12 count down the lanes that are left, for each of four.
#define POURING \
	VMOVD        CX, X12;                  \
	VPBROADCASTD X12, X12;                 \
	VPSUBD       counting<>(SB), X12, X12; \
	VPCMPEQD     X11, X11, X11;            \
	VPSLLD       $2, X11, X11;             \
	VPXOR        Y10, Y10, Y10;            \
	XORL         AX, AX

// POUR adds four counts, and leaves them in Y0. X3 has the lanes that are wanted.
#define POUR(at) \
	VPCMPGTD  X10, X12, X3;         \
	VPADDD    X11, X12, X12;        \
	VPAND     at(SI)(AX*4), X3, X0; \
	VCVTDQ2PD X0, Y0;               \
	VADDPD    (DI)(AX*8), Y0, Y1;   \
	VMOVUPD   Y1, (DI)(AX*8)

// func pourCountsKernel(counts *float64, from *int32, n int)
TEXT ·pourCountsKernel(SB), NOSPLIT, $0-24
	MOVQ counts+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ n+16(FP), CX
	POURING

loop:
	POUR(0)
	ADDQ $4, AX
	CMPQ AX, CX
	JL   loop
	VZEROUPPER
	RET

// func pourKernel(counts, values *float64, figures *int32, bases *float64, n int, factor, power float64, by Combiner)
TEXT ·pourKernel(SB), NOSPLIT, $0-57
	MOVQ         counts+0(FP), DI
	MOVQ         values+8(FP), DX
	MOVQ         figures+16(FP), SI
	MOVQ         bases+24(FP), BX
	MOVQ         n+32(FP), CX
	VBROADCASTSD factor+40(FP), Y13
	VBROADCASTSD power+48(FP), Y14
	MOVBLZX      by+56(FP), R8
	POURING
	CMPL         R8, $const_Sum
	JNE          picks

	// Only the last four lanes need a mask.
	LEAQ -4(CX), R9
	JMP  more

full:
	VPADDD      X11, X12, X12
	VCVTDQ2PD   Tally_Count(SI)(AX*4), Y0
	VADDPD      (DI)(AX*8), Y0, Y1
	VMOVUPD     Y1, (DI)(AX*8)
	VCVTDQ2PD   (SI)(AX*4), Y1
	VFMADD231PD (BX)(AX*8), Y0, Y1
	VFMADD213PD (DX)(AX*8), Y13, Y1
	VMOVUPD     Y1, (DX)(AX*8)
	ADDQ        $4, AX

more:
	CMPQ AX, R9
	JL   full

sums:
	POUR(Tally_Count)
	VPAND       (SI)(AX*4), X3, X1
	VCVTDQ2PD   X1, Y1
	VFMADD231PD (BX)(AX*8), Y0, Y1
	VFMADD213PD (DX)(AX*8), Y13, Y1
	VMOVUPD     Y1, (DX)(AX*8)
	ADDQ        $4, AX
	CMPQ        AX, CX
	JL          sums
	VZEROUPPER
	RET

picks:
	MOVQ $ONE, R9
	SUBQ power+48(FP), R9        // 0 if the power is 1

pick:
	POUR(Tally_Count)
	VCMPPD    $4, Y10, Y0, Y0
	VCVTDQ2PD (SI)(AX*4), Y1
	VADDPD    (BX)(AX*8), Y1, Y1
	VMULPD    Y13, Y1, Y1
	TESTQ     R9, R9
	JZ        whole
	VDIVPD    Y14, Y1, Y1

whole:
	VMOVUPD (DX)(AX*8), Y2
	VMAXPD  Y2, Y1, Y4
	CMPL    R8, $const_Least
	JNE     keep
	VMINPD  Y2, Y1, Y4

keep:
	VBLENDVPD Y0, Y4, Y2, Y2
	VMOVUPD   Y2, (DX)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JL        pick
	VZEROUPPER
	RET

#define LOAD(i, y) VMOVDQU (32*i)(DI), y

// FALL takes the changes and patches of a block of lanes from its heights, and stores those in the row before.
#define FALL(i, heights) \
	VPMOVSXBD (8*i)(R10), Y4;           \
	VPADDD    (32*i)(BX)(AX*1), Y4, Y4; \
	VPSUBD    Y4, heights, heights;     \
	VMOVDQU   heights, (32*i-ROW)(DI)(AX*1)

// func heightsBackKernel(last *Row, changes *byte, patches *int32, stride, rows, lanes int)
TEXT ·heightsBackKernel(SB), NOSPLIT, $0-48
	MOVQ last+0(FP), DI
	MOVQ changes+8(FP), SI
	MOVQ patches+16(FP), BX
	MOVQ stride+24(FP), R8
	MOVQ lanes+40(FP), DX

half:
	LOW(LOAD)
	MOVQ SI, R10
	MOVQ rows+32(FP), CX
	XORQ AX, AX

rows:
	LOW(FALL)
	SUBQ R8, R10
	SUBQ $ROW, AX
	DECQ CX
	JNZ  rows
	ADDQ $(ROW/2), DI
	ADDQ $(ROW/2), BX
	ADDQ $32, SI
	SUBQ $32, DX
	JG   half
	VZEROUPPER
	RET

// CHANGES leaves, in sixteen words, the sum of the members' changes in the next row.
#define CHANGES(y) \
	VPMADDUBSW (SI), Y14, y;    \
	VPMADDUBSW 32(SI), Y13, Y8; \
	VPADDW     Y8, y, y;        \
	ADDQ       DX, SI

// WEAVE adds the halves of a, and those of b, and leaves them in turn in a.
#define WEAVE(low, high, a, b) \
	low    b, a, Y8; \
	high   b, a, a;  \
	VPADDW Y8, a, a

// func addChangesKernel(sums *int64, changes *byte, stride, rows int, members *[Lanes]byte)
TEXT ·addChangesKernel(SB), NOSPLIT, $0-40
	MOVQ     sums+0(FP), DI
	MOVQ     changes+8(FP), SI
	MOVQ     stride+16(FP), DX
	MOVQ     rows+24(FP), CX
	MOVQ     members+32(FP), AX
	VMOVDQU  (AX), Y14
	VMOVDQU  32(AX), Y13
	VPCMPEQW Y12, Y12, Y12
	VPABSW   Y12, Y12

loop:
	CHANGES(Y0)
	CHANGES(Y1)
	CHANGES(Y2)
	CHANGES(Y3)
	WEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y0, Y1)
	WEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y2, Y3)
	WEAVE(VPUNPCKLQDQ, VPUNPCKHQDQ, Y0, Y2)
	VPMADDWD     Y12, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VPMOVSXDQ    X0, Y0
	VPADDQ       (DI), Y0, Y0
	VMOVDQU      Y0, (DI)
	ADDQ         $32, DI
	SUBQ         $4, CX
	JNZ          loop
	VZEROUPPER
	RET

// func laneValuesKernel(values *float64, heights *int32, base, unit, divisor float64) uint64
TEXT ·laneValuesKernel(SB), NOSPLIT, $0-48
	MOVQ         values+0(FP), DI
	MOVQ         heights+8(FP), SI
	VBROADCASTSD base+16(FP), Y12
	VBROADCASTSD unit+24(FP), Y13
	VBROADCASTSD divisor+32(FP), Y14
	MOVQ         $ONE, R9
	SUBQ         divisor+32(FP), R9
	VPXOR        X11, X11, X11
	XORL         DX, DX
	MOVQ         $(const_TileRows/4), CX

loop:
	VMOVD       (SI), X0
	VMOVD       (2*ROW)(SI), X1
	VPINSRD     $1, ROW(SI), X0, X0
	VPINSRD     $1, (3*ROW)(SI), X1, X1
	VPUNPCKLQDQ X1, X0, X0
	VPCMPGTD    X11, X0, X1
	VMOVMSKPS   X1, AX
	ORQ         AX, DX
	RORQ        $4, DX
	VCVTDQ2PD   X0, Y0
	VFMADD213PD Y12, Y13, Y0
	TESTQ       R9, R9
	JZ          whole
	VDIVPD      Y14, Y0, Y0

whole:
	VMOVUPD Y0, (DI)
	ADDQ    $(4*ROW), SI
	ADDQ    $32, DI
	DECQ    CX
	JNZ     loop
	SHRQ    $(64-const_TileRows), DX
	MOVQ    DX, ret+40(FP)
	VZEROUPPER
	RET

#define RAISE(i, y) \
	VPBROADCASTB (i)(SI), y;        \
	VPSLLVD      toTop<>(SB), y, y; \
	VPSRAD       $31, y, y;         \
	VPAND        Y8, y, y;          \
	VPADDD       (32*i)(DI), y, y;  \
	VMOVDQU      y, (32*i)(DI)

// func raiseLanesKernel(r *Row, lanes uint64, by int32)
TEXT ·raiseLanesKernel(SB), NOSPLIT, $0-20
	MOVQ         r+0(FP), DI
	LEAQ         lanes+8(FP), SI
	VBROADCASTSS by+16(FP), Y8
	LOW(RAISE)
	HIGH(RAISE)
	VZEROUPPER
	RET

// func latestKernel(times *int64, values *float64, l *Latest, s *Scaling, first int, lanes uint64)
TEXT ·latestKernel(SB), NOSPLIT, $0-48
	MOVQ         times+0(FP), DI
	MOVQ         values+8(FP), DX
	MOVQ         l+16(FP), SI
	MOVQ         s+24(FP), BX
	MOVQ         first+32(FP), CX
	MOVQ         lanes+40(FP), R8
	LEAQ         ·dropLanes(SB), R9
	VPBROADCASTQ Latest_Begins(SI), Y12
	VBROADCASTSD Scaling_Factor(BX), Y13
	VBROADCASTSD Scaling_Power(BX), Y14

loop:
	MOVL      R8, AX
	ANDL      $15, AX
	SHLL      $5, AX
	VPMOVSXDQ Latest_Phases(SI)(CX*4), Y0
	VPADDQ    Y12, Y0, Y0
	VMOVDQU   (DI), Y1
	VPCMPGTQ  Y0, Y1, Y2
	VPOR      (R9)(AX*1), Y2, Y2              // the lanes that stay
	VBLENDVPD Y2, Y1, Y0, Y0
	VMOVDQU   Y0, (DI)
	VCVTDQ2PD Latest_Heights(SI)(CX*4), Y0
	VADDPD    Scaling_Bases(BX)(CX*8), Y0, Y0
	VMULPD    Y13, Y0, Y0
	VDIVPD    Y14, Y0, Y0
	VBLENDVPD Y2, (DX), Y0, Y0
	VMOVUPD   Y0, (DX)
	ADDQ      $32, DI
	ADDQ      $32, DX
	ADDQ      $4, CX
	SHRQ      $4, R8
	JNZ       loop
	VZEROUPPER
	RET

// func basesKernel(dst *float64, bases *[Lanes]int64, greatest *Row, lanes uint64) float64
TEXT ·basesKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         bases+8(FP), SI
	MOVQ         greatest+16(FP), DX
	MOVQ         lanes+24(FP), R8
	LEAQ         ·dropLanes(SB), R9
	MOVQ         $0x4338000000000000, AX // whose last digit is 1
	VMOVQ        AX, X12
	VPBROADCASTQ X12, Y12
	VPXOR        Y13, Y13, Y13
	XORL         CX, CX

loop:
	MOVL      R8, AX
	ANDL      $15, AX
	SHLL      $5, AX
	VMOVUPD   (R9)(AX*1), Y2
	VPADDQ    (SI)(CX*8), Y12, Y1
	VSUBPD    Y12, Y1, Y0
	VMOVUPD   Y0, (DI)(CX*8)
	VSUBPD    Y1, Y12, Y1
	VMAXPD    Y1, Y0, Y0
	VCVTDQ2PD (DX)(CX*4), Y1
	VADDPD    Y1, Y0, Y0
	VANDNPD   Y0, Y2, Y0
	VMAXPD    Y0, Y13, Y13
	ADDQ      $4, CX
	SHRQ      $4, R8
	JNZ       loop

	VEXTRACTF128 $1, Y13, X0
	VMAXPD       X0, X13, X13
	VPERMILPD    $1, X13, X0
	VMAXPD       X0, X13, X13
	VMOVSD       X13, ret+32(FP)
	VZEROUPPER
	RET

// OPEN is LIST for one of two lists. It takes where that lies, and registers for its numbers, their width, half that, and its unpacker.
#define OPEN(list, at, width, half, bytes, shifts, mask) \
	MOVQ         list, at;                    \
	MOVBLZX      (at), width;                 \
	INCQ         at;                          \
	LEAQ         ·unpackers(SB), half;        \
	IMUL3Q       $unpacker__size, width, AX;  \
	ADDQ         half, AX;                    \
	VMOVDQU      unpacker_bytes(AX), bytes;   \
	VMOVDQU      unpacker_shifts(AX), shifts; \
	VPBROADCASTD unpacker_mask(AX), mask;     \
	MOVQ         width, half;                 \
	SHRQ         $1, half;                    \
	MOVQ         blocks-24(SP), AX;           \
	IMULQ        width, AX;                   \
	ADDQ         at, AX;                      \
	MOVQ         AX, list;                    \
	MOVQ         skipped-32(SP), AX;          \
	IMULQ        width, AX;                   \
	ADDQ         AX, at

#define NUMBERS(at, width, half, bytes, shifts, mask) \
	VMOVDQU     (at), X4;                 \
	VINSERTI128 $1, (at)(half*1), Y4, Y4; \
	VPSHUFB     bytes, Y4, Y4;            \
	VPSRLVD     shifts, Y4, Y4;           \
	VPAND       mask, Y4, Y4;             \
	ADDQ        width, at

// FLOATS turns the wanted numbers of Y4 into two vectors.
#define FLOATS(low, high) \
	VPAND        (R14)(AX*4), Y4, Y4; \
	VCVTDQ2PD    X4, low;             \
	VEXTRACTI128 $1, Y4, X4;          \
	VCVTDQ2PD    X4, high

#define POUR_COUNTS(at, counts) \
	VADDPD  at(DI)(AX*8), counts, Y4; \
	VMOVUPD Y4, at(DI)(AX*8)

#define POUR_SUMS(at, counts, sums) \
	VFMADD231PD at(BX)(AX*8), counts, sums; \
	VFMADD213PD at(DX)(AX*8), Y13, sums;    \
	VMOVUPD     sums, at(DX)(AX*8)

// PICKED turns some heights into their values, but for the division.
#define PICKED(at, heights) \
	VADDPD at(BX)(AX*8), heights, heights; \
	VMULPD Y13, heights, heights

#define POUR_PICKS(pick, at, counts, values) \
	VPXOR     Y4, Y4, Y4;             \
	VCMPPD    $4, Y4, counts, counts; \
	VMOVUPD   at(DX)(AX*8), Y4;       \
	pick      Y4, values, values;     \
	VBLENDVPD counts, values, Y4, Y4; \
	VMOVUPD   Y4, at(DX)(AX*8)

// func pourListsKernel(l *Lists, counts, values *float64, first, end, stride int, s *Scaling, wanted *Row)
TEXT ·pourListsKernel(SB), NOSPLIT, $32-64
	MOVQ         l+0(FP), SI
	MOVQ         Lists_Absent(SI), AX
	MOVQ         AX, absent-8(SP)
	MOVQ         Lists_Lanes(SI), AX
	ADDQ         $(const_Block-1), AX
	SHRQ         $3, AX
	MOVQ         AX, blocks-24(SP)
	MOVQ         Lists_N(SI), CX
	VPBROADCASTD Lists_Rows(SI), Y14
	MOVQ         Lists_Figures(SI), AX
	MOVQ         AX, figures-16(SP)
	MOVBQZX      Lists_By(SI), SI        // or -1 without figures
	TESTQ        AX, AX
	JNZ          begin
	MOVQ         $-1, SI

begin:
	MOVQ         first+24(FP), AX
	MOVQ         counts+8(FP), DI
	MOVQ         values+16(FP), DX
	SHLQ         $3, AX
	SUBQ         AX, DI
	SUBQ         AX, DX
	SHRQ         $6, AX
	MOVQ         AX, skipped-32(SP)
	MOVQ         s+48(FP), BX
	MOVQ         wanted+56(FP), R14
	VBROADCASTSD Scaling_Factor(BX), Y13
	VBROADCASTSD Scaling_Power(BX), Y6

list:
	OPEN(absent-8(SP), R8, R9, R10, Y7, Y8, Y9)
	TESTQ SI, SI
	JS    opened
	OPEN(figures-16(SP), R11, R12, R13, Y10, Y11, Y12)

opened:
	MOVQ first+24(FP), AX

block:
	NUMBERS(R8, R9, R10, Y7, Y8, Y9)
	VPSUBD Y4, Y14, Y4
	FLOATS(Y0, Y1)
	POUR_COUNTS(0, Y0)
	POUR_COUNTS(32, Y1)
	TESTQ  SI, SI
	JS     poured
	NUMBERS(R11, R12, R13, Y10, Y11, Y12)
	FLOATS(Y2, Y3)
	CMPQ   SI, $const_Sum
	JNE    picks
	POUR_SUMS(0, Y0, Y2)
	POUR_SUMS(32, Y1, Y3)

poured:
	ADDQ $const_Block, AX
	CMPQ AX, end+32(FP)
	JL   block
	MOVQ stride+40(FP), AX
	LEAQ (DI)(AX*8), DI
	LEAQ (DX)(AX*8), DX
	DECQ CX
	JNZ  list
	VZEROUPPER
	RET

picks:
	PICKED(0, Y2)
	PICKED(32, Y3)
	CMPL   (Scaling_Power+4)(BX), $(ONE>>32) // no other power of ten begins so
	JEQ    whole
	VDIVPD Y6, Y2, Y2
	VDIVPD Y6, Y3, Y3

whole:
	CMPQ SI, $const_Least
	JEQ  lesser
	POUR_PICKS(VMAXPD, 0, Y0, Y2)
	POUR_PICKS(VMAXPD, 32, Y1, Y3)
	JMP  poured

lesser:
	POUR_PICKS(VMINPD, 0, Y0, Y2)
	POUR_PICKS(VMINPD, 32, Y1, Y3)
	JMP poured
