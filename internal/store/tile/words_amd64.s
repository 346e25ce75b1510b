#include "go_asm.h"
#include "textflag.h"

// The kernels for narrow blocks; words.go says what each does. A row of words is four vectors.

// Eight bytes, twice each, to the top of a word. The factors then leave one nibble there.
DATA  nibbleBytes<>+0(SB)/8, $0x0180018000800080
DATA  nibbleBytes<>+8(SB)/8, $0x0380038002800280
DATA  nibbleBytes<>+16(SB)/8, $0x0580058004800480
DATA  nibbleBytes<>+24(SB)/8, $0x0780078006800680
GLOBL nibbleBytes<>(SB), RODATA|NOPTR, $32

// SPLAT sets each 32 bits of a register to a constant.
#define SPLAT(bits, x, y) \
	MOVL         $bits, AX; \
	VMOVD        AX, x;     \
	VPBROADCASTD x, y

// PUT32 writes Y0 and Y1, passes so many bytes of input, and repeats a loop or returns.
#define PUT32(bytes, loop) \
	VMOVDQU Y0, (DI);   \
	VMOVDQU Y1, 32(DI); \
	ADDQ    $bytes, SI; \
	ADDQ    $64, DI;    \
	SUBQ    $32, CX;    \
	JG      loop;       \
	VZEROUPPER;         \
	RET

#define NIBBLES(at, v) \
	VPBROADCASTQ at(SI), v; \
	VPSHUFB      Y2, v, v;  \
	VPMULLW      Y3, v, v;  \
	VPSRAW       $12, v, v

// func widenWordsKernel(dst *int16, src *byte, n, width int)
TEXT ·widenWordsKernel(SB), NOSPLIT, $0-32
	MOVQ    dst+0(FP), DI
	MOVQ    src+8(FP), SI
	MOVQ    n+16(FP), CX
	CMPQ    width+24(FP), $8
	JEQ     bytes
	JA      words
	VMOVDQU nibbleBytes<>(SB), Y2
	SPLAT(0x00010010, X3, Y3)

nibbles:
	NIBBLES(0, Y0)
	NIBBLES(8, Y1)
	PUT32(16, nibbles)

bytes:
	VPMOVSXBW (SI), Y0
	VPMOVSXBW 16(SI), Y1
	PUT32(32, bytes)

words:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	PUT32(64, words)

// EACH applies a macro to each quarter of a row: its offset among 32-bit numbers, its heights, its sums or keys,
// and its counts.
#define EACH(do) do(0, Y0, Y4, Y8); do(64, Y1, Y5, Y9); do(128, Y2, Y6, Y10); do(192, Y3, Y7, Y11)

#define NARROW(field, at, v) \
	VMOVDQU   (field+at)(DI), v;       \
	VPACKUSDW (field+at+32)(DI), v, v; \
	VPERMQ    $0xd8, v, v

#define LOAD_HEIGHTS(at, heights, sum, count) NARROW(tally_heights, at, heights)
#define LOAD_REST(at, heights, sum, count) NARROW(tally_rest, at, heights)

#define CLEAR(at, heights, sum, count) \
	VPXOR sum, sum, sum; \
	VPXOR count, count, count

// Y13 has 1 in each word.
#define COUNT(heights, count) \
	VPMINUW Y13, heights, Y12; \
	VPADDW  Y12, count, count

#define ADD(at, heights, sum, count) \
	VPADDW heights, sum, sum; \
	COUNT(heights, count)

// Y14 has the sign.
#define RAISE(at, heights, key, count) \
	VPSIGNW Y14, heights, Y12; \
	VPMAXUW Y12, key, key;     \
	COUNT(heights, count)

// Y14 has the number of the row, above the heights.
#define RAISE_TAGGED(at, heights, key, count) \
	VPADDW  Y14, heights, Y12; \
	VPSIGNW heights, Y12, Y12; \
	VPMAXUW Y12, key, key;     \
	COUNT(heights, count)

// SPREAD moves the next changes to the lanes of two bytes of the mask, in Y15.
#define SPREAD(at) \
	MOVBLZX     (at/32)(SI), AX;           \
	MOVBLZX     (at/32+1)(SI), BX;         \
	SHLL        $4, AX;                    \
	SHLL        $4, BX;                    \
	VMOVDQU     (R8)(AX*1), X12;           \
	VINSERTI128 $1, (R8)(BX*1), Y12, Y12;  \
	POPCNTL     AX, AX;                    \
	POPCNTL     BX, BX;                    \
	VMOVDQU     (DX), X15;                 \
	VINSERTI128 $1, (DX)(AX*2), Y15, Y15;  \
	VPSHUFB     Y12, Y15, Y15;             \
	ADDL        AX, BX;                    \
	LEAQ        (DX)(BX*2), DX

#define CHANGE(at, heights, sum, count) \
	SPREAD(at); \
	VPADDW Y15, heights, heights

#define CHANGE_ALL(at, heights, sum, count) VPADDW (at/2)(DX), heights, heights

#define UNDO(at, heights, sum, count) \
	SPREAD(at); \
	VPSUBW Y15, heights, heights

#define UNDO_ALL(at, heights, sum, count) VPSUBW (at/2)(DX), heights, heights

// FORWARDS takes the rest of the row in hand, and then every row that it decodes but the last. Step comes between rows.
#define FORWARDS(take, step, row, all, next, done) \
	EACH(LOAD_REST);    \
	EACH(take);         \
	EACH(LOAD_HEIGHTS); \
row:                  \
	CMPQ (SI), $-1;   \
	JEQ  all;         \
	EACH(CHANGE);     \
next:                 \
	ADDQ R9, SI;      \
	DECQ CX;          \
	JZ   done;        \
	step;             \
	EACH(take);       \
	JMP  row;         \
all:                  \
	EACH(CHANGE_ALL); \
	ADDQ $128, DX;    \
	JMP  next;        \
done:

#define NO_STEP NOP
#define NEXT_TAG VPADDW tagStep-32(SP), Y14, Y14

// WIDEN leaves the words of a vector in Y12 and Y15, as 32 bits each.
#define WIDEN(extend, v) \
	VMOVDQA      v, Y15;       \
	extend       X15, Y12;     \
	VEXTRACTI128 $1, Y15, X15; \
	extend       X15, Y15

// JOIN joins Y12 and Y15 with a quarter of a field.
#define JOIN(op, field, at) \
	VMOVDQU (field+at)(DI), Y13;    \
	op      Y12, Y13, Y12;          \
	VMOVDQU (field+at+32)(DI), Y13; \
	op      Y15, Y13, Y15;          \
	VMOVDQU Y12, (field+at)(DI);    \
	VMOVDQU Y15, (field+at+32)(DI)

#define KEEP_HEIGHTS(at, heights, sum, count) \
	WIDEN(VPMOVZXWD, heights);              \
	VMOVDQU Y12, (tally_heights+at)(DI);    \
	VMOVDQU Y15, (tally_heights+at+32)(DI); \
	VMOVDQU Y12, (tally_rest+at)(DI);       \
	VMOVDQU Y15, (tally_rest+at+32)(DI)

#define KEEP_COUNTS(at, heights, sum, count) WIDEN(VPMOVSXWD, count); JOIN(VPADDD, tally_count, at)
#define KEEP_SUMS(at, heights, sum, count) WIDEN(VPMOVZXWD, sum); JOIN(VPADDD, tally_sum, at)
#define KEEP_KEYS(at, heights, key, count) WIDEN(VPMOVSXWD, key); JOIN(VPMAXUD, tally_key, at)

#define TAKE_SUMS(at, heights, sum, count) \
	WIDEN(VPMOVZXWD, sum);       \
	JOIN(VPSUBD, tally_sum, at); \
	VPXOR  Y12, Y12, Y12;        \
	VPSUBW count, Y12, count

// RETAG moves the number of the row to above a height of 32 bits, and adds the tag in Y14.
#define RETAG(v) \
	VPSRLD  heightBits-48(SP), v, Y13;   \
	VPSLLD  spareBits-64(SP), v, v;      \
	VPSRLD  spareBits-64(SP), v, v;      \
	VPSLLD  $const_heightBits, Y13, Y13; \
	VPADDD  Y14, Y13, Y13;               \
	VPSIGND v, Y13, Y13;                 \
	VPADDD  Y13, v, v

#define KEEP_TAGGED(at, heights, key, count) WIDEN(VPMOVZXWD, key); RETAG(Y12); RETAG(Y15); JOIN(VPMAXUD, tally_key, at)

// func wordRowsKernel(t *tally, masks *byte, stride int, changes *int16, n, stat, bits int, tag int32) (used int)
TEXT ·wordRowsKernel(SB), NOSPLIT, $64-72
	MOVQ t+0(FP), DI
	MOVQ masks+8(FP), SI
	MOVQ stride+16(FP), R9
	MOVQ changes+24(FP), DX
	MOVQ n+32(FP), CX
	MOVQ stat+40(FP), R10
	LEAQ ·spreadWords(SB), R8
	SPLAT(0x00010001, X13, Y13)
	EACH(CLEAR)
	CMPQ R10, $const_Sum
	JA   keys
	FORWARDS(ADD, NO_STEP, sumRow, sumAll, sumNext, summed)
	EACH(KEEP_SUMS)

finish:
	EACH(KEEP_COUNTS)
	EACH(KEEP_HEIGHTS)
	SUBQ changes+24(FP), DX
	SHRQ $1, DX
	MOVQ DX, used+64(FP)
	VZEROUPPER
	RET

keys:
	VMOVDQA  Y13, Y14
	CMPQ     R10, $const_Max
	JA       last
	JEQ      extreme
	VPCMPEQW Y14, Y14, Y14

extreme:
	FORWARDS(RAISE, NO_STEP, keyRow, keyAll, keyNext, raised)
	EACH(KEEP_KEYS)
	JMP finish

last:
	MOVQ         bits+48(FP), AX
	VMOVQ        AX, X15
	VMOVDQU      X15, heightBits-48(SP)
	VPSLLW       X15, Y13, Y14
	NEGQ         AX
	ADDQ         $32, AX
	VMOVQ        AX, X15
	VMOVDQU      X15, spareBits-64(SP)
	VMOVDQU      Y14, tagStep-32(SP)
	VPXOR        Y14, Y14, Y14
	FORWARDS(RAISE_TAGGED, NEXT_TAG, lastRow, lastAll, lastNext, tagged)
	VBROADCASTSS tag+56(FP), Y14
	EACH(KEEP_TAGGED)
	JMP          finish

// func wordRowsBackKernel(t *tally, masks *byte, stride int, changes *int16, n, undo int) (used int)
TEXT ·wordRowsBackKernel(SB), NOSPLIT, $0-56
	MOVQ t+0(FP), DI
	MOVQ masks+8(FP), SI
	MOVQ stride+16(FP), R9
	MOVQ changes+24(FP), R10
	MOVQ n+32(FP), R11
	MOVQ undo+40(FP), CX
	LEAQ ·spreadWords(SB), R8
	SPLAT(0x00010001, X13, Y13)
	EACH(CLEAR)
	EACH(LOAD_HEIGHTS)

row:
	EACH(ADD)
	DECQ    CX
	JS      done
	POPCNTQ (SI), AX
	SUBQ    AX, R10
	SUBQ    AX, R10
	MOVQ    R10, DX
	CMPQ    AX, $64
	JEQ     all
	EACH(UNDO)
	JMP     next

all:
	EACH(UNDO_ALL)

next:
	SUBQ R9, SI
	DECQ R11
	JNZ  row

done:
	MOVQ changes+24(FP), AX
	SUBQ R10, AX
	SHRQ $1, AX
	MOVQ AX, used+48(FP)
	EACH(TAKE_SUMS)
	EACH(KEEP_COUNTS)
	EACH(KEEP_HEIGHTS)
	VZEROUPPER
	RET

// func onesKernel(masks *byte, n int) int
TEXT ·onesKernel(SB), NOSPLIT, $0-24
	MOVQ masks+0(FP), SI
	MOVQ n+8(FP), CX
	XORL DX, DX

loop:
	POPCNTQ -8(SI)(CX*8), AX
	ADDQ    AX, DX
	DECQ    CX
	JNZ     loop
	MOVQ    DX, ret+16(FP)
	RET
