#include "go_asm.h"
#include "textflag.h"

// SPREAD sets each quarter of a register to a constant.
#define SPREAD(bits, x, y) \
	MOVQ         $bits, AX; \
	VMOVQ        AX, x;     \
	VPBROADCASTQ x, y

// FOLD leaves in the lowest quarter of a register the result of op on all four. It uses X15.
#define FOLD(op, x, y) \
	VEXTRACTF128 $1, y, X15; \
	op           X15, x, x;  \
	VPERMILPD    $1, x, X15; \
	op           X15, x, x

#define PLUS_INF 0x7ff0000000000000
#define MINUS_INF 0xfff0000000000000
#define ONE 0x3ff0000000000000

// func addKernel(dst, a, b *float64, n int)
TEXT ·addKernel(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	XORQ BX, BX

loop:
	VMOVUPD (SI)(BX*8), Y0
	VMOVUPD 32(SI)(BX*8), Y1
	VADDPD  (DX)(BX*8), Y0, Y0
	VADDPD  32(DX)(BX*8), Y1, Y1
	VMOVUPD Y0, (DI)(BX*8)
	VMOVUPD Y1, 32(DI)(BX*8)
	ADDQ    $8, BX
	CMPQ    BX, CX
	JB      loop
	VZEROUPPER
	RET

// func divideKernel(dst, v *float64, n int, d float64)
TEXT ·divideKernel(SB), NOSPLIT, $0-32
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD d+24(FP), Y1

loop:
	VMOVUPD (SI), Y0
	VDIVPD  Y1, Y0, Y0
	VMOVUPD Y0, (DI)
	ADDQ    $32, SI
	ADDQ    $32, DI
	SUBQ    $4, CX
	JNZ     loop
	VZEROUPPER
	RET

// func raiseKernel(dst *float64, n int, v float64)
TEXT ·raiseKernel(SB), NOSPLIT, $0-24
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	VBROADCASTSD v+16(FP), Y2

loop:
	VADDPD  (DI), Y2, Y0
	VADDPD  32(DI), Y2, Y1
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	ADDQ    $64, DI
	SUBQ    $8, CX
	JNZ     loop
	VZEROUPPER
	RET

// func extremesKernel(v *float64, n int) (least, greatest float64)
TEXT ·extremesKernel(SB), NOSPLIT, $0-32
	MOVQ    v+0(FP), SI
	MOVQ    n+8(FP), CX
	VMOVUPD -64(SI)(CX*8), Y0 // the last eight, which may overlap the others
	VMOVUPD -32(SI)(CX*8), Y1
	VMOVUPD Y0, Y2
	VMOVUPD Y1, Y3
	ANDQ    $-8, CX

loop:
	VMINPD (SI), Y0, Y0
	VMINPD 32(SI), Y1, Y1
	VMAXPD (SI), Y2, Y2
	VMAXPD 32(SI), Y3, Y3
	ADDQ   $64, SI
	SUBQ   $8, CX
	JNZ    loop
	VMINPD Y1, Y0, Y0
	VMAXPD Y3, Y2, Y2
	FOLD(VMINPD, X0, Y0)
	FOLD(VMAXPD, X2, Y2)
	VMOVSD X0, least+16(FP)
	VMOVSD X2, greatest+24(FP)
	VZEROUPPER
	RET

// SPLIT sorts four numbers by the pivot in Y0: it counts those at or below it in Y3, and keeps the
// greatest of them and the least of the others.
#define SPLIT(at, below, above) \
	VMOVUPD   at, Y8;            \
	VCMPPD    $2, Y0, Y8, Y9;    \
	VPSUBQ    Y9, Y3, Y3;        \
	VBLENDVPD Y9, Y8, Y2, Y10;   \
	VBLENDVPD Y9, Y1, Y8, Y11;   \
	VMAXPD    Y10, below, below; \
	VMINPD    Y11, above, above

// func splitKernel(v *float64, n int, pivot float64) (count int, below, above float64)
TEXT ·splitKernel(SB), NOSPLIT, $0-48
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), CX
	VBROADCASTSD pivot+16(FP), Y0
	SPREAD(PLUS_INF, X1, Y1)
	SPREAD(MINUS_INF, X2, Y2)
	VPXOR        Y3, Y3, Y3
	VMOVUPD      Y2, Y4
	VMOVUPD      Y2, Y5
	VMOVUPD      Y1, Y6
	VMOVUPD      Y1, Y7

loop:
	SPLIT((SI), Y4, Y6)
	SPLIT(32(SI), Y5, Y7)
	ADDQ   $64, SI
	SUBQ   $8, CX
	JNZ    loop
	VMAXPD Y5, Y4, Y4
	VMINPD Y7, Y6, Y6
	FOLD(VPADDQ, X3, Y3)
	FOLD(VMAXPD, X4, Y4)
	FOLD(VMINPD, X6, Y6)
	VMOVQ  X3, count+24(FP)
	VMOVSD X4, below+32(FP)
	VMOVSD X6, above+40(FP)
	VZEROUPPER
	RET

// CODES4 adds to four numbers those of the next codes, which an instruction loads into X0.
#define CODES4(load, in, out, divide) \
	load(in);                 \
	VCVTDQ2PD   X0, Y0;       \
	VMULPD      Y3, Y0, Y0;   \
	VADDPD      Y2, Y0, Y0;   \
	divide;                   \
	VADDPD      out(DI), Y0, Y0; \
	VMOVUPD     Y0, out(DI)

#define CODES(loop, load, width, divide) \
loop:                                    \
	CODES4(load, 0, 0, divide);          \
	CODES4(load, 4*width, 32, divide);   \
	ADDQ $(8*width), SI;                 \
	ADDQ $64, DI;                        \
	SUBQ $8, CX;                         \
	JNZ  loop;                           \
	VZEROUPPER;                          \
	RET

#define ONE_BYTE(at) VPMOVZXBD (at)(SI), X0
#define TWO_BYTES(at) VPMOVZXWD (at)(SI), X0
#define FOUR_BYTES(at) VPAND (at)(SI), X5, X0
#define DIVIDE VDIVPD Y4, Y0, Y0

// func addCodesKernel(dst *float64, codes *byte, n, width int, base, unit, divisor float64)
TEXT ·addCodesKernel(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         codes+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         width+24(FP), DX
	VBROADCASTSD base+32(FP), Y2
	VBROADCASTSD unit+40(FP), Y3
	VBROADCASTSD divisor+48(FP), Y4
	VPCMPEQD     X5, X5, X5
	VPSRLD       $1, X5, X5
	MOVQ         $ONE, BX
	CMPQ         BX, divisor+48(FP)
	JNE          divided
	CMPQ         DX, $2
	JA           four
	JEQ          two
	CODES(one, ONE_BYTE, 1, NOP)
	CODES(two, TWO_BYTES, 2, NOP)
	CODES(four, FOUR_BYTES, 4, NOP)

divided:
	CMPQ DX, $2
	JA   fourDivided
	JEQ  twoDivided
	CODES(oneDivided, ONE_BYTE, 1, DIVIDE)
	CODES(twoDivided, TWO_BYTES, 2, DIVIDE)
	CODES(fourDivided, FOUR_BYTES, 4, DIVIDE)

// The 32 bytes that begin n before the middle of firstBytes keep the first n of a vector.
DATA  firstBytes<>+0(SB)/8, $-1
DATA  firstBytes<>+8(SB)/8, $-1
DATA  firstBytes<>+16(SB)/8, $-1
DATA  firstBytes<>+24(SB)/8, $-1
GLOBL firstBytes<>(SB), RODATA|NOPTR, $64

// func sumCodesKernel(codes *byte, n, width int) uint64
TEXT ·sumCodesKernel(SB), NOSPLIT, $0-32
	MOVQ     codes+0(FP), SI
	MOVQ     n+8(FP), CX
	MOVQ     width+16(FP), DX
	VPXOR    Y0, Y0, Y0         // four sums
	VPXOR    Y1, Y1, Y1
	VPCMPEQB Y2, Y2, Y2
	VPSRLQ   $33, Y2, Y4        // the low 31 bits of each quarter
	VPSRLW   $8, Y2, Y2         // the low byte of each pair

loop:
	VMOVDQU (SI), Y5
	SUBQ    $32, CX
	JGE     whole
	LEAQ    firstBytes<>(SB), AX
	SUBQ    CX, AX
	VPAND   (AX), Y5, Y5

whole:
	CMPQ    DX, $2
	JA      four
	JB      one
	VPSRLW  $8, Y5, Y6
	VPSADBW Y1, Y6, Y6
	VPSLLQ  $8, Y6, Y6
	VPADDQ  Y6, Y0, Y0
	VPAND   Y2, Y5, Y5

one:
	VPSADBW Y1, Y5, Y5

next:
	VPADDQ Y5, Y0, Y0
	ADDQ   $32, SI
	TESTQ  CX, CX
	JG     loop
	FOLD(VPADDQ, X0, Y0)
	VMOVQ  X0, ret+24(FP)
	VZEROUPPER
	RET

four:
	VPSRLQ $32, Y5, Y6
	VPAND  Y4, Y6, Y6
	VPAND  Y4, Y5, Y5
	VPADDQ Y6, Y5, Y5
	JMP    next

// func prefetchKernel(p unsafe.Pointer, bytes int)
TEXT ·prefetchKernel(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), SI
	MOVQ bytes+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI       // or the last line may be left out

loop:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JB         loop
	RET

// func prefetchEachKernel(at **byte, n, behind int)
TEXT ·prefetchEachKernel(SB), NOSPLIT, $0-24
	MOVQ at+0(FP), SI
	MOVQ n+8(FP), CX
	MOVQ behind+16(FP), DX

loop:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $8, SI
	DECQ       CX
	JNZ        loop
	RET

// FOUR takes the next four lanes: their figures to Y0, their counts to Y1, and those that are not wanted to Y2.
#define FOUR \
	MOVL    R10, AX;          \
	SHRQ    $4, R10;          \
	ANDL    $15, AX;          \
	SHLL    $5, AX;           \
	VMOVUPD (R11)(AX*1), Y2;  \
	VMOVUPD (SI)(CX*8), Y0;   \
	VANDNPD (DX)(CX*8), Y2, Y1

// NOTE takes four figures, and in Y0 what they leave. Those that are not wanted become NaN, which no extreme takes.
#define NOTE(figures, loop) \
	VADDPD  Y1, Y8, Y8;                \
	VANDNPD Y0, Y2, Y0;                \
	VORPD   Y0, Y12, Y12;              \
	VANDNPD figures, Y2, Y0;           \
	VMOVUPD Y0, Digest_room(DI)(CX*8); \
	VADDPD  Y0, Y9, Y9;                \
	VORPD   figures, Y2, Y0;           \
	VMINPD  Y10, Y0, Y10;              \
	VMAXPD  Y11, Y0, Y11;              \
	ADDQ    $4, CX;                    \
	CMPQ    CX, BX;                    \
	JB      loop

#define RESULT(op, x, y, field) \
	FOLD(op, x, y); \
	VMOVSD x, field(DI)

// func digestKernel(d *Digest, figures, counts *[64]float64, lanes uint64, power float64)
TEXT ·digestKernel(SB), NOSPLIT, $0-40
	MOVQ         d+0(FP), DI
	MOVQ         figures+8(FP), SI
	MOVQ         counts+16(FP), DX
	MOVQ         lanes+24(FP), R10
	VBROADCASTSD power+32(FP), Y14
	LEAQ         ·dropLanes(SB), R11
	MOVQ         Digest_from(DI), CX
	MOVQ         Digest_to(DI), BX
	SHRQ         CX, R10
	VPXOR        Y8, Y8, Y8
	VPXOR        Y9, Y9, Y9
	VPXOR        Y12, Y12, Y12
	VPCMPEQQ     Y11, Y11, Y11
	VPSLLQ       $52, Y11, Y11       // -Inf
	VPSRLQ       $1, Y11, Y10
	VPAND        Y11, Y10, Y10       // +Inf
	CMPQ         power+32(FP), $0
	JEQ          plain

divided:
	FOUR
	VMULPD      Y14, Y1, Y4
	VDIVPD      Y4, Y0, Y3
	VFMSUB231PD Y4, Y3, Y0
	NOTE(Y3, divided)
	JMP         done

plain:
	FOUR
	VMOVAPD  Y0, Y3
	VROUNDPD $3, Y0, Y4
	VSUBPD   Y4, Y0, Y0
	NOTE(Y3, plain)

done:
	RESULT(VADDPD, X8, Y8, Digest_Count)
	RESULT(VADDPD, X9, Y9, Digest_sum)
	RESULT(VMINPD, X10, Y10, Digest_Least)
	RESULT(VMAXPD, X11, Y11, Digest_Greatest)
	VPSLLQ $1, Y12, Y12
	VPTEST Y12, Y12
	SETNE  Digest_Inexact(DI)
	VZEROUPPER
	RET

// func cutKernel(v *float64, n int, coarse, fine float64) (high, low float64, left uint64)
TEXT ·cutKernel(SB), NOSPLIT, $0-56
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), CX
	VBROADCASTSD coarse+16(FP), Y13
	VBROADCASTSD fine+24(FP), Y14
	VPXOR        Y0, Y0, Y0
	VPXOR        Y1, Y1, Y1
	VPXOR        Y2, Y2, Y2

loop:
	VMOVUPD (SI), Y3
	VADDPD  Y13, Y3, Y4
	VSUBPD  Y13, Y4, Y4
	VADDPD  Y4, Y0, Y0
	VSUBPD  Y4, Y3, Y3
	VADDPD  Y14, Y3, Y4
	VSUBPD  Y14, Y4, Y4
	VADDPD  Y4, Y1, Y1
	VSUBPD  Y4, Y3, Y3
	VORPD   Y3, Y2, Y2
	ADDQ    $32, SI
	SUBQ    $4, CX
	JNZ     loop
	FOLD(VADDPD, X0, Y0)
	FOLD(VADDPD, X1, Y1)
	FOLD(VORPD, X2, Y2)
	VMOVSD  X0, high+32(FP)
	VMOVSD  X1, low+40(FP)
	VMOVQ   X2, left+48(FP)
	VZEROUPPER
	RET
