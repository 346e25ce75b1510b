#include "go_asm.h"
#include "textflag.h"

// BYTES sets each byte of a vector to a constant.
#define BYTES(value, x, y) \
	MOVL         $(value), AX; \
	VMOVD        AX, x;        \
	VPBROADCASTB x, y

// MASK sets a register to the bytes of Y0 and Y1 for which a comparison with a vector holds.
#define MASK(compare, with, mask) \
	compare   Y0, with, Y2; \
	compare   Y1, with, Y3; \
	VPMOVMSKB Y2, mask;     \
	VPMOVMSKB Y3, DX;       \
	SHLQ      $32, DX;      \
	ORQ       DX, mask

#define PLACE(i) \
	TZCNTQ AX, DX;        \
	ADDL   SI, DX;        \
	MOVL   DX, (4*i)(R11); \
	BLSRQ  AX, AX

// Of each 64 bytes, the four at either end only tell what their neighbours belong to.
//
// func boundsKernel(bounds *uint32, text *byte, from, to int) (n int)
TEXT ·boundsKernel(SB), NOSPLIT, $0-40
	MOVQ bounds+0(FP), DI
	MOVQ text+8(FP), R8
	MOVQ from+16(FP), SI
	SUBQ $4, SI
	MOVQ to+24(FP), R9
	SUBQ $4, R9
	MOVQ $-16, R10                          // nothing before the first place counts as a phrase
	MOVQ $0x0ffffffffffffff0, R12
	BYTES(0x80-const_firstNumeral, X4, Y4)  // which makes the numerals the least of signed bytes
	BYTES(0x80+const_numerals, X5, Y5)
	BYTES(0x80+'0'-const_firstNumeral, X6, Y6)

block:
	VPADDB (R8)(SI*1), Y4, Y0
	VPADDB 32(R8)(SI*1), Y4, Y1
	MASK(VPCMPGTB, Y5, AX)
	NOTQ   AX
	TESTQ  AX, AX
	JZ     next
	MASK(VPCMPGTB, Y6, BX)
	MASK(VPCMPEQB, Y6, CX)

	// A phrase takes the signs beside it, and then a lone 0 that another follows.
	MOVQ AX, DX
	SHRQ $1, DX
	LEAQ (AX)(AX*1), R11
	ORQ  R11, DX
	ANDQ BX, DX
	ORQ  DX, AX
	MOVQ AX, DX
	SHRQ $1, DX
	LEAQ (AX)(AX*1), R11
	ANDQ R11, DX
	ANDQ CX, DX
	ORQ  DX, AX

	ANDQ    R10, AX
	LEAQ    (AX)(AX*1), DX
	XORQ    DX, AX
	ANDQ    R12, AX
	POPCNTQ AX, CX
	MOVQ    DI, R11
	LEAQ    (DI)(CX*4), DI

places:
	PLACE(0)
	PLACE(1)
	PLACE(2)
	PLACE(3)
	PLACE(4)
	PLACE(5)
	PLACE(6)
	PLACE(7)
	LEAQ 32(R11), R11
	JNZ  places

next:
	MOVQ $-1, R10
	ADDQ $56, SI
	CMPQ SI, R9
	JLT  block
	SUBQ bounds+0(FP), DI
	SHRQ $2, DI
	MOVQ DI, n+32(FP)
	VZEROUPPER
	RET

// The codes of the numerals, first bit first, by the low half of their bytes.
DATA  numeralCodes<>+0(SB)/8, $0x0d0509010e060a02
DATA  numeralCodes<>+8(SB)/8, $0x0c04080000000b03
GLOBL numeralCodes<>(SB), RODATA|NOPTR, $16

// CODES prepares for PACK, and takes the stream: its place in R8, and its bits in R9.
#define CODES \
	VBROADCASTI128 numeralCodes<>(SB), Y4; \
	MOVL           $0x1001, AX;            \
	VMOVD          AX, X5;                 \
	VPBROADCASTW   X5, Y5;                 \
	MOVQ           s+0(FP), AX;            \
	MOVQ           stream_at(AX), R8;      \
	MOVQ           stream_bits(AX), R9

// PACK leaves the codes of the numerals in each half of a vector in the first word of that half.
#define PACK(v, codes, weights) \
	VPSHUFB    v, codes, v;   \
	VPMADDUBSW weights, v, v; \
	VPACKUSWB  v, v, v

#define LEAVE \
	MOVQ s+0(FP), AX;         \
	MOVQ R8, stream_at(AX);   \
	MOVQ R9, stream_bits(AX); \
	VZEROUPPER

// PUT appends the CX bits in AX to the stream, whose bytes are at DI. They are at most 56.
#define PUT \
	MOVL  R8, DX;           \
	ANDL  $7, DX;           \
	SHLXQ DX, AX, AX;       \
	ORQ   AX, R9;           \
	MOVQ  R8, AX;           \
	SHRQ  $3, AX;           \
	MOVQ  R9, (DI)(AX*1);   \
	ADDQ  CX, R8;           \
	ADDL  CX, DX;           \
	ANDL  $56, DX;          \
	SHRXQ DX, R9, R9

// NUMERALS appends the CX numerals at R10, of which there are at most 14.
#define NUMERALS \
	VMOVDQU (SI)(R10*1), X0; \
	PACK(X0, X4, X5);        \
	VMOVQ   X0, AX;          \
	SHLL    $2, CX;          \
	BZHIQ   CX, AX, AX;      \
	PUT

// func phrasesKernel(s *stream, out, text *byte, at int, bounds *uint32, phrases int, seen *[2048]uint32) (taken, end int)
TEXT ·phrasesKernel(SB), NOSPLIT, $8-72
	CODES
	MOVQ out+8(FP), DI
	MOVQ text+16(FP), SI
	MOVQ at+24(FP), R10
	MOVQ bounds+32(FP), R11
	MOVQ phrases+40(FP), AX
	LEAQ (R11)(AX*8), AX
	MOVQ AX, last-8(SP)
	MOVQ seen+48(FP), R12
	MOVQ $0xff51afd7ed558ccd, R13 // with which no two phrases of an answer have one hash
	LEAQ ·matchCodes(SB), R14

phrase:
	MOVL (R11), CX
	SUBL R10, CX
	CMPL CX, $14
	JBE  few
	CMPL CX, $const_mostBeforePhrase
	JA   done
	MOVL $14, CX
	NUMERALS
	ADDL $14, R10
	JMP  phrase

few:
	NUMERALS
	MOVL (R11), R10 // afresh, so that this phrase need not wait for the match of the last
	MOVL 4(R11), BX
	SUBL R10, BX
	CMPL BX, $const_leastMatch
	JB   letters
	CMPL BX, $const_longestPhrase
	JA   done

	// A phrase goes by its first eight bytes and its length.
	LEAL      (BX*8), CX
	BZHIQ     CX, (SI)(R10*1), AX
	XORQ      BX, AX
	IMULQ     R13, AX
	SHRQ      $(64-const_phraseBits), AX
	MOVL      (R12)(AX*4), CX
	MOVL      R10, (R12)(AX*4)
	LEAQ      -1(R10), R15
	SUBQ      CX, R15
	CMPQ      R15, $const_farthestPhrase
	JAE       done
	VMOVDQU   (SI)(R10*1), Y0
	VPCMPEQB  (SI)(CX*1), Y0, Y0
	VPMOVMSKB Y0, AX
	NOTL      AX
	TZCNTL    AX, AX
	CMPL      AX, BX
	JB        done

	// The match may go on into the numerals.
	MOVL    8(R11), BX
	SUBL    R10, BX
	CMPL    AX, BX
	CMOVLCS AX, BX
	ADDL    BX, R10
	MOVL    (matchTables_lengths+code_n)(R14)(BX*8), CX
	SHLXL   CX, (matchTables_distances+code_bits)(R14)(R15*8), AX
	ORL     (matchTables_lengths+code_bits)(R14)(BX*8), AX
	ADDL    (matchTables_distances+code_n)(R14)(R15*8), CX

put:
	PUT
	ADDQ $8, R11
	CMPQ R11, last-8(SP)
	JB   phrase

done:
	SUBQ bounds+32(FP), R11
	SHRQ $3, R11
	MOVQ R11, taken+56(FP)
	MOVQ R10, end+64(FP)
	LEAVE
	RET

letters:
	LEAQ    ·symbolCodes(SB), R15
	MOVBLZX (SI)(R10*1), DX
	MOVL    code_bits(R15)(DX*8), AX
	MOVL    code_n(R15)(DX*8), CX
	ADDL    BX, R10
	CMPL    BX, $1
	JEQ     put
	MOVBLZX -1(SI)(R10*1), DX
	SHLXL   CX, code_bits(R15)(DX*8), BX
	ORL     BX, AX
	ADDL    code_n(R15)(DX*8), CX
	JMP     put

// func numeralsKernel(s *stream, out, text *byte, at, last int) (end int)
TEXT ·numeralsKernel(SB), NOSPLIT, $0-48
	CODES
	BYTES(0x80-const_firstNumeral, X6, Y6)
	BYTES(0x80+const_numerals-1, X7, Y7)
	MOVQ out+8(FP), DI
	MOVQ text+16(FP), SI
	MOVQ at+24(FP), R10
	MOVL R8, R11
	ANDL $7, R11
	MOVL $63, R12
	SUBL R11, R12

more:
	CMPQ         R10, last+32(FP)
	JGT          ended
	VMOVDQU      (SI)(R10*1), Y0
	VPADDB       Y0, Y6, Y1
	VPCMPGTB     Y7, Y1, Y1
	VPTEST       Y1, Y1
	JNZ          ended
	VPXOR        -8(SI)(R10*1), Y0, Y1
	VPTEST       Y1, Y1
	JZ           ended
	PACK(Y0, Y4, Y5)
	VMOVQ        X0, AX
	VEXTRACTI128 $1, Y0, X0
	VMOVQ        X0, BX
	MOVQ         R8, DX
	SHRQ         $3, DX
	SHLXQ        R11, AX, CX
	ORQ          R9, CX
	MOVQ         CX, (DI)(DX*1)
	SHRQ         $1, AX
	SHRXQ        R12, AX, R9
	SHLXQ        R11, BX, CX
	ORQ          R9, CX
	MOVQ         CX, 8(DI)(DX*1)
	SHRQ         $1, BX
	SHRXQ        R12, BX, R9
	ADDQ         $128, R8
	ADDQ         $32, R10
	JMP          more

ended:
	MOVQ R10, end+40(FP)
	LEAVE
	RET
