#include "go_asm.h"
#include "textflag.h"

// kernels.go says what each kernel does. A row is eight vectors, and 256 bytes.

#define ROW 256

// EACH applies a macro to the offset and the register of each of a row's vectors.
#define EACH(do) do(0, Y0); do(32, Y1); do(64, Y2); do(96, Y3); do(128, Y4); do(160, Y5); do(192, Y6); do(224, Y7)

#define LOAD(at, v) VMOVDQU at(DI), v
#define STORE(at, v) VMOVDQU v, at(DI)

// Shifting by these puts each of eight nibbles at the top of its lane.
DATA  nibbleShifts<>+0(SB)/8, $0x000000180000001c
DATA  nibbleShifts<>+8(SB)/8, $0x0000001000000014
DATA  nibbleShifts<>+16(SB)/8, $0x000000080000000c
DATA  nibbleShifts<>+24(SB)/8, $0x0000000000000004
GLOBL nibbleShifts<>(SB), RODATA|NOPTR, $32

// PUT16 writes Y0 and Y1 plus the bias, passes so many bytes of input, and repeats a loop or returns.
#define PUT16(bytes, loop) \
	VPADDD  Y2, Y0, Y0;  \
	VPADDD  Y2, Y1, Y1;  \
	VMOVDQU Y0, (DI);    \
	VMOVDQU Y1, 32(DI);  \
	ADDQ    $bytes, SI;  \
	ADDQ    $64, DI;     \
	SUBQ    $16, CX;     \
	JG      loop;        \
	VZEROUPPER;          \
	RET

// func widenKernel(dst *int32, src *byte, n, width int, bias int32)
TEXT ·widenKernel(SB), NOSPLIT, $0-36
	MOVQ         dst+0(FP), DI
	MOVQ         src+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         width+24(FP), DX
	VBROADCASTSS bias+32(FP), Y2
	VMOVDQU      nibbleShifts<>(SB), Y3
	CMPQ         DX, $8
	JEQ          bytes
	JA           wider
	TESTQ        DX, DX
	JZ           none

nibbles:
	VPBROADCASTD (SI), Y0
	VPBROADCASTD 4(SI), Y1
	VPSLLVD      Y3, Y0, Y0
	VPSLLVD      Y3, Y1, Y1
	VPSRAD       $28, Y0, Y0
	VPSRAD       $28, Y1, Y1
	PUT16(8, nibbles)

none:
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	PUT16(0, none)

bytes:
	VPMOVSXBD (SI), Y0
	VPMOVSXBD 8(SI), Y1
	PUT16(16, bytes)

wider:
	CMPQ DX, $16
	JNE  words

halves:
	VPMOVSXWD (SI), Y0
	VPMOVSXWD 16(SI), Y1
	PUT16(32, halves)

words:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	PUT16(64, words)

// SPREAD moves the next changes to the lanes of one byte of the mask, and adds them. The table's entry
// serves twice: as the order of the changes, and as the sign that drops those of the other lanes.
#define SPREAD(at, v) \
	MOVBLZX (at/32)(SI), AX; \
	POPCNTL AX, BX;          \
	SHLL    $5, AX;          \
	VMOVDQU (R8)(AX*1), Y8;  \
	VPERMD  (DX), Y8, Y9;    \
	VPSIGND Y8, Y9, Y9;      \
	VPADDD  Y9, v, v;        \
	LEAQ    (DX)(BX*4), DX

#define CHANGE(at, v) VPADDD at(DX), v, v

// func expandKernel(rows *row, masks *byte, stride int, changes *int32, n int)
TEXT ·expandKernel(SB), NOSPLIT, $0-40
	MOVQ rows+0(FP), DI
	MOVQ masks+8(FP), SI
	MOVQ stride+16(FP), R9
	MOVQ changes+24(FP), DX
	MOVQ n+32(FP), CX
	LEAQ ·spread(SB), R8
	EACH(LOAD)

loop:
	CMPQ (SI), $-1
	JEQ  all
	EACH(SPREAD)

next:
	ADDQ $ROW, DI
	EACH(STORE)
	ADDQ R9, SI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

all:
	EACH(CHANGE)
	ADDQ $ROW, DX
	JMP  next

// HALF applies a macro to the offset, the sum and the count of each of four vectors.
#define HALF(do) do(0, Y0, Y4); do(32, Y1, Y5); do(64, Y2, Y6); do(96, Y3, Y7)

#define LOAD_TALLY(at, s, c) \
	VMOVDQU (tally_sum+at)(DI), s; \
	VMOVDQU (tally_count+at)(DI), c

// ADD_HEIGHTS adds the heights in Y8. Y14 is all ones.
#define ADD_HEIGHTS(s, c) \
	VPADDD  Y8, s, s;    \
	VPMINUD Y14, Y8, Y8; \
	VPADDD  Y8, c, c

#define ADD_ROW(at, s, c) \
	VMOVDQU at(SI), Y8; \
	ADD_HEIGHTS(s, c)

// CLOSE splits the edge's row by the offset in Y15, and closes the bucket.
#define CLOSE(at, s, c) \
	VPCMPGTD at(DX), Y15, Y9;                 \
	VPAND    at(SI), Y9, Y8;                  \
	VPANDN   at(SI), Y9, Y9;                  \
	VMOVDQU  Y9, at(SI);                      \
	VMOVDQU  Y8, (tally_early+at)(DI);        \
	ADD_HEIGHTS(s, c);                        \
	VPSUBD   (tally_lastSum+at)(DI), s, Y8;   \
	VPSUBD   (tally_lastCount+at)(DI), c, Y9; \
	VMOVDQU  Y8, (tally_bucketSum+at)(DI);    \
	VMOVDQU  Y9, (tally_bucketCount+at)(DI);  \
	VMOVDQU  s, (tally_sum+at)(DI);           \
	VMOVDQU  s, (tally_lastSum+at)(DI);       \
	VMOVDQU  c, (tally_count+at)(DI);         \
	VMOVDQU  c, (tally_lastCount+at)(DI)

// func passKernel(t *tally, rows *row, n int, phases *row, offset int32)
TEXT ·passKernel(SB), NOSPLIT, $0-36
	MOVQ         t+0(FP), DI
	MOVQ         rows+8(FP), R8
	MOVQ         phases+24(FP), DX
	VBROADCASTSS offset+32(FP), Y15
	VPCMPEQD     Y14, Y14, Y14
	VPSRLD       $31, Y14, Y14
	MOVQ         $2, R9

	// Sixteen registers hold the sums and counts of half a row.
half:
	MOVQ  R8, SI
	HALF(LOAD_TALLY)
	MOVQ  n+16(FP), CX
	TESTQ CX, CX
	JZ    edge

loop:
	HALF(ADD_ROW)
	ADDQ $ROW, SI
	DECQ CX
	JNZ  loop

edge:
	HALF(CLOSE)
	ADDQ $(ROW/2), DI
	ADDQ $(ROW/2), R8
	ADDQ $(ROW/2), DX
	DECQ R9
	JNZ  half
	VZEROUPPER
	RET

#define RAISE(at, key) \
	VMOVDQU at(SI), Y8;  \
	VPSIGND Y13, Y8, Y9; \
	VPADDD  Y14, Y9, Y9; \
	VPSIGND Y8, Y9, Y9;  \
	VPMAXUD Y9, key, key

#define RAISE_UNTAGGED(at, key) \
	VMOVDQU at(SI), Y8;  \
	VPSIGND Y13, Y8, Y9; \
	VPMAXUD Y9, key, key

// func raiseKeysKernel(keys, rows *row, n int, sign, tag, step int32)
TEXT ·raiseKeysKernel(SB), NOSPLIT, $0-36
	MOVQ         keys+0(FP), DI
	MOVQ         rows+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSS sign+24(FP), Y13
	VBROADCASTSS tag+28(FP), Y14
	VBROADCASTSS step+32(FP), Y15
	EACH(LOAD)
	VPOR         Y14, Y15, Y8
	VPTEST       Y8, Y8
	JZ           untagged

tagged:
	EACH(RAISE)
	VPADDD Y15, Y14, Y14
	ADDQ   $ROW, SI
	DECQ   CX
	JNZ    tagged
	JMP    done

untagged:
	EACH(RAISE_UNTAGGED)
	ADDQ $ROW, SI
	DECQ CX
	JNZ  untagged

done:
	EACH(STORE)
	VZEROUPPER
	RET

// KEEP32 adds the kept heights of four vectors to Y8, and leaves in a register a bit for each that is not 0.
// Packing keeps a height above 0, and Y13 undoes the way in which it mixes the lanes.
#define KEEP32(at, a, b, c, d, bits) \
	VPAND     at(SI), a, Y9;        \
	VPAND     (at+32)(SI), b, Y10;  \
	VPAND     (at+64)(SI), c, Y11;  \
	VPAND     (at+96)(SI), d, Y12;  \
	VPADDD    Y9, Y10, Y14;         \
	VPADDD    Y14, Y8, Y8;          \
	VPADDD    Y11, Y12, Y14;        \
	VPADDD    Y14, Y8, Y8;          \
	VPACKSSDW Y10, Y9, Y9;          \
	VPACKSSDW Y12, Y11, Y11;        \
	VPACKSSWB Y11, Y9, Y9;          \
	VPERMD    Y9, Y13, Y9;          \
	VPCMPGTB  Y15, Y9, Y9;          \
	VPMOVMSKB Y9, bits

DATA  packedOrder<>+0(SB)/8, $0x0000000400000000
DATA  packedOrder<>+8(SB)/8, $0x0000000500000001
DATA  packedOrder<>+16(SB)/8, $0x0000000600000002
DATA  packedOrder<>+24(SB)/8, $0x0000000700000003
GLOBL packedOrder<>(SB), RODATA|NOPTR, $32

// func sumRowsKernel(sums *int32, present *uint64, rows *row, n int, keep *row)
TEXT ·sumRowsKernel(SB), NOSPLIT, $0-40
	MOVQ    keep+32(FP), DI
	EACH(LOAD)
	MOVQ    sums+0(FP), DI
	MOVQ    present+8(FP), DX
	MOVQ    rows+16(FP), SI
	MOVQ    n+24(FP), CX
	VMOVDQU packedOrder<>(SB), Y13
	VPXOR   Y15, Y15, Y15

loop:
	VPXOR        Y8, Y8, Y8
	KEEP32(0, Y0, Y1, Y2, Y3, AX)
	KEEP32(128, Y4, Y5, Y6, Y7, BX)
	MOVL         AX, (DX)
	MOVL         BX, 4(DX)
	VEXTRACTI128 $1, Y8, X9
	VPADDD       X9, X8, X8
	VPSHUFD      $0x4e, X8, X9
	VPADDD       X9, X8, X8
	VPSHUFD      $0xb1, X8, X9
	VPADDD       X9, X8, X8
	VMOVD        X8, (DI)
	ADDQ         $4, DI
	ADDQ         $8, DX
	ADDQ         $ROW, SI
	DECQ         CX
	JNZ          loop
	VZEROUPPER
	RET

#define ONE 0x3ff0000000000000

// COUNT adds the counts of the next four lanes, and leaves them in Y0, and their figures in X1.
#define COUNT \
	MOVL      R10, AX;             \
	ANDL      $15, AX;             \
	SHLL      $4, AX;              \
	VMOVDQU   (R11)(AX*1), X2;     \
	VPAND     (DX)(BX*4), X2, X0;  \
	VPAND     (SI)(BX*4), X2, X1;  \
	VCVTDQ2PD X0, Y0;              \
	VADDPD    (R8)(BX*8), Y0, Y2;  \
	VMOVUPD   Y2, (R8)(BX*8)

// SCALE turns the heights in Y1, with their bases, into values. R12 is 0 if the power is 1.
#define SCALE(whole) \
	VMULPD Y13, Y1, Y1; \
	TESTQ  R12, R12;    \
	JZ     whole;       \
	VDIVPD Y14, Y1, Y1; \
whole:

// NEXT goes on with a loop until no lane is left.
#define NEXT(loop) \
	ADDQ $4, BX;  \
	SHRQ $4, R10; \
	JNZ  loop;    \
	VZEROUPPER;   \
	RET

// EXTREME joins the values in Y1 with the table's, in the lanes that have a reading.
#define EXTREME(op) \
	VCMPPD    $4, Y15, Y0, Y0; \
	VMOVUPD   (DI)(BX*8), Y2;  \
	op        Y2, Y1, Y1;      \
	VBLENDVPD Y0, Y1, Y2, Y2;  \
	VMOVUPD   Y2, (DI)(BX*8)

// func emitKernel(values, counts *float64, times *int64, f *figures, lanes uint64, stat int)
TEXT ·emitKernel(SB), NOSPLIT, $0-48
	MOVQ         values+0(FP), DI
	MOVQ         counts+8(FP), R8
	MOVQ         f+24(FP), R13
	MOVQ         figures_heights(R13), SI
	MOVQ         figures_counts(R13), DX
	MOVQ         (figures_scale+scale_base)(R13), R9
	MOVQ         lanes+32(FP), R10
	VBROADCASTSD (figures_scale+scale_factor)(R13), Y13
	VBROADCASTSD (figures_scale+scale_power)(R13), Y14
	MOVQ         $ONE, R12
	SUBQ         (figures_scale+scale_power)(R13), R12
	LEAQ         ·keepLanes(SB), R11
	VPXOR        Y15, Y15, Y15
	BSFQ         R10, CX             // begin at the first four that have a lane
	ANDQ         $60, CX
	SHRQ         CX, R10
	MOVQ         CX, BX
	MOVQ         stat+40(FP), CX
	CMPQ         CX, $const_Sum
	JEQ          sum
	JB           count
	CMPQ         CX, $const_Max
	JB           least
	JEQ          greatest
	VPBROADCASTQ figures_start(R13), Y11
	VPBROADCASTQ figures_width(R13), Y12
	MOVQ         figures_times(R13), R13
	MOVQ         times+16(FP), CX

last:
	COUNT
	VPMOVZXDQ X1, Y3
	VPSRLQ    $const_heightBits, Y3, Y3
	VPMULUDQ  Y12, Y3, Y3
	VPMOVSXDQ (R13)(BX*4), Y4
	VPADDQ    Y11, Y3, Y3
	VPADDQ    Y4, Y3, Y3              // the readings' times
	VMOVDQU   (CX)(BX*8), Y4
	VPCMPGTQ  Y3, Y4, Y5
	VCMPPD    $4, Y15, Y0, Y0
	VPANDN    Y0, Y5, Y0              // the lanes that have one, and no later one in the table
	VBLENDVPD Y0, Y3, Y4, Y4
	VMOVDQU   Y4, (CX)(BX*8)
	VPSLLD    $(32-const_heightBits), X1, X1
	VPSRLD    $(32-const_heightBits), X1, X1
	VCVTDQ2PD X1, Y1
	VADDPD    (R9)(BX*8), Y1, Y1
	SCALE(wholeLast)
	VMOVUPD   (DI)(BX*8), Y2
	VBLENDVPD Y0, Y1, Y2, Y2
	VMOVUPD   Y2, (DI)(BX*8)
	NEXT(last)

greatest:
	COUNT
	VCVTDQ2PD X1, Y1
	VADDPD    (R9)(BX*8), Y1, Y1
	SCALE(wholeGreatest)
	EXTREME(VMAXPD)
	NEXT(greatest)

least:
	COUNT
	VPSUBD    X1, X15, X1
	VCVTDQ2PD X1, Y1
	VADDPD    (R9)(BX*8), Y1, Y1
	SCALE(wholeLeast)
	EXTREME(VMINPD)
	NEXT(least)

sum:
	COUNT
	VCVTDQ2PD X1, Y1
	VMULPD    (R9)(BX*8), Y0, Y0
	VADDPD    Y0, Y1, Y1
	SCALE(wholeSum)
	VADDPD    (DI)(BX*8), Y1, Y1
	VMOVUPD   Y1, (DI)(BX*8)
	NEXT(sum)

count:
	COUNT
	NEXT(count)

// SAME sets the byte of the result for eight lanes, with a bit for each that is the same in both rows.
#define SAME(at, v) \
	VMOVDQU   at(DI), v;    \
	VPCMPEQD  at(SI), v, v; \
	VMOVMSKPS v, AX;        \
	SHLQ      $(at/4), AX;  \
	ORQ       AX, DX

// func differingKernel(a, b *row) uint64
TEXT ·differingKernel(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), DI
	MOVQ b+8(FP), SI
	XORL DX, DX
	EACH(SAME)
	NOTQ DX
	MOVQ DX, ret+16(FP)
	VZEROUPPER
	RET

// ZERO32 leaves in a register a bit for each of 32 lanes that is 0. Packing keeps any other number from 0.
#define ZERO32(at, bits) \
	VMOVDQU   at(SI), Y0;          \
	VMOVDQU   (at+64)(SI), Y1;     \
	VPACKSSDW (at+32)(SI), Y0, Y0; \
	VPACKSSDW (at+96)(SI), Y1, Y1; \
	VPACKSSWB Y1, Y0, Y0;          \
	VPERMD    Y0, Y13, Y0;         \
	VPCMPEQB  Y15, Y0, Y0;         \
	VPMOVMSKB Y0, bits

// func nonzeroKernel(r *row) uint64
TEXT ·nonzeroKernel(SB), NOSPLIT, $0-16
	MOVQ    r+0(FP), SI
	VMOVDQU packedOrder<>(SB), Y13
	VPXOR   Y15, Y15, Y15
	ZERO32(0, AX)
	ZERO32(128, BX)
	SHLQ    $32, BX
	ORQ     BX, AX
	NOTQ    AX
	MOVQ    AX, ret+8(FP)
	VZEROUPPER
	RET

// PACK writes the lanes of the next byte of the mask at DI, and other numbers after them.
#define PACK(at, v) \
	MOVBLZX   DX, AX;         \
	SHRQ      $8, DX;         \
	VPMOVZXBD (R8)(AX*8), v;  \
	VPERMD    at(SI), v, v;   \
	VMOVDQU   v, (DI);        \
	POPCNTL   AX, AX;         \
	LEAQ      (DI)(AX*4), DI

// func packKernel(dst, src *row, lanes uint64)
TEXT ·packKernel(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ lanes+16(FP), DX
	LEAQ ·gather(SB), R8
	EACH(PACK)
	VZEROUPPER
	RET

// func packBitsKernel(src, lanes uint64) uint64
TEXT ·packBitsKernel(SB), NOSPLIT, $0-24
	MOVQ  src+0(FP), AX
	PEXTQ lanes+8(FP), AX, AX
	MOVQ  AX, ret+16(FP)
	RET
