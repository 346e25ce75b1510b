#include "go_asm.h"
#include "textflag.h"

// func addCountsKernel(dst *int32, counts *uint16, n int)
TEXT ·addCountsKernel(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ counts+8(FP), SI
	MOVQ n+16(FP), CX
	XORQ AX, AX

next:
	VPMOVZXWD (SI)(AX*2), Y0
	VPADDD    (DI)(AX*4), Y0, Y0
	VMOVDQU   Y0, (DI)(AX*4)
	ADDQ      $8, AX
	CMPQ      AX, CX
	JB        next
	VZEROUPPER
	RET

DATA places<>+0(SB)/8, $0x0000000100000000
DATA places<>+8(SB)/8, $0x0000000300000002
DATA places<>+16(SB)/8, $0x0000000500000004
DATA places<>+24(SB)/8, $0x0000000700000006
GLOBL places<>(SB), RODATA|NOPTR, $32

// The 32 bytes that begin n before the middle of someBytes keep the first n of a vector.
DATA  someBytes<>+0(SB)/8, $-1
DATA  someBytes<>+8(SB)/8, $-1
DATA  someBytes<>+16(SB)/8, $-1
DATA  someBytes<>+24(SB)/8, $-1
GLOBL someBytes<>(SB), RODATA|NOPTR, $64

// EIGHT defines a vector of equal halves of words.
#define EIGHT(name, half) \
	DATA name<>+0(SB)/8, $(half*0x100000001);  \
	DATA name<>+8(SB)/8, $(half*0x100000001);  \
	DATA name<>+16(SB)/8, $(half*0x100000001); \
	DATA name<>+24(SB)/8, $(half*0x100000001); \
	GLOBL name<>(SB), RODATA|NOPTR, $32

EIGHT(flag0, 1)
EIGHT(flag1, 2)
EIGHT(flag2, 4)
EIGHT(flag3, 8)
EIGHT(flag4, 16)
EIGHT(flag5, 32)
EIGHT(fiveBits, 31)
EIGHT(slotMask, 1023)
EIGHT(beforeMask, ((1<<const_beforeBits)-1))
EIGHT(oneWithin, (1<<const_beforeBits))

// FLAGGED sets Y1 to the counts in Y2 of the pieces whose flags in Y3 have one, and adds those to a sum.
#define FLAGGED(flag, sum) \
	VPAND   flag<>(SB), Y3, Y1; \
	VPSIGND Y1, Y2, Y1;         \
	VPADDD  Y1, sum, sum

// AHEAD asks memory for some lines from an address on, and moves that.
#define AHEAD(at, lines, loop, test) \
	MOVQ lines, AX;    \
	JMP  test;         \
loop:                  \
	PREFETCHT0 (at);   \
	ADDQ       $64, at; \
test:                  \
	DECQ AX;           \
	JGE  loop

// func cutsKernel(cuts *Cut, n int, of *Cutting, pieceLines, codeLines int)
TEXT ·cutsKernel(SB), NOSPLIT, $0-40
	MOVQ           cuts+0(FP), DI
	MOVQ           n+8(FP), R10
	MOVQ           of+16(FP), R9
	MOVQ           Cutting_Flags(R9), AX
	VBROADCASTI128 (AX), Y14
	MOVQ           Cutting_Weights(R9), R8
	MOVQ           Cutting_NextPieces(R9), R11
	MOVQ           Cutting_NextCodes(R9), R12
	LEAQ           someBytes<>+32(SB), R13

cut:
	AHEAD(R11, pieceLines+24(FP), nextPieces, anyPieces)
	AHEAD(R12, codeLines+32(FP), nextCodes, anyCodes)
	MOVL         Cut_From(DI), AX
	MOVL         Cut_To(DI), DX
	SUBQ         AX, DX
	MOVQ         Cutting_Pieces(R9), SI
	LEAQ         (SI)(AX*4), SI
	VPBROADCASTD Cut_Slot(DI), Y13
	VPXOR        Y6, Y6, Y6
	VPXOR        Y7, Y7, Y7
	VPXOR        Y8, Y8, Y8
	VPXOR        Y9, Y9, Y9
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	VPXOR        Y12, Y12, Y12
	VPXOR        Y15, Y15, Y15
	XORL         BX, BX
	TESTQ        DX, DX
	JZ           summed

next:
	// What lies beyond the last piece becomes an empty one of rank 0.
	VMOVD        DX, X0
	VPBROADCASTD X0, Y0
	VPCMPGTD     places<>(SB), Y0, Y0
	VPMASKMOVD   (SI), Y0, Y0

	VPAND    slotMask<>(SB), Y0, Y4 // from
	VPSRLD   $10, Y0, Y5
	VPAND    slotMask<>(SB), Y5, Y5 // to
	VPMINSD  Y13, Y5, Y2
	VPSUBUSW Y4, Y2, Y2             // the slots before
	VPCMPGTD Y13, Y4, Y4
	VPCMPGTD Y13, Y5, Y5
	VPANDN   Y5, Y4, Y4
	VPAND    oneWithin<>(SB), Y4, Y4
	VPOR     Y4, Y2, Y2

	VPSLLD  $8, Y0, Y3
	VPSRLD  $28, Y3, Y3
	VPSHUFB Y3, Y14, Y3
	FLAGGED(flag0, Y6)
	FLAGGED(flag1, Y7)
	FLAGGED(flag2, Y8)
	FLAGGED(flag3, Y9)

	VPSRLD    $29, Y0, Y4
	VPSRLD    $24, Y0, Y0
	VPERMD    Cut_Marks(DI), Y4, Y4
	VPANDN    fiveBits<>(SB), Y0, Y5
	VPSLLVD   Y5, Y4, Y4
	VPSLLD    $(31-const_beforeBits), Y1, Y1
	VPAND     Y1, Y4, Y4
	VMOVMSKPS Y4, AX
	POPCNTL   AX, AX
	ADDL      AX, BX

	FLAGGED(flag4, Y10)
	FLAGGED(flag5, Y11)
	CMPQ       (Cutting_Weights+8)(R9), $0
	JEQ        weighed
	VPCMPEQD   Y4, Y4, Y4
	VPXOR      Y5, Y5, Y5
	VPGATHERDD Y4, (R8)(Y0*4), Y5
	VPSRLD     $const_beforeBits, Y1, Y2
	VPAND      beforeMask<>(SB), Y1, Y1
	VPSRLQ     $32, Y5, Y4
	VPMULUDQ   Y1, Y5, Y0
	VPADDQ     Y0, Y12, Y12
	VPMULUDQ   Y2, Y5, Y0
	VPADDQ     Y0, Y15, Y15
	VPSRLQ     $32, Y1, Y1
	VPSRLQ     $32, Y2, Y2
	VPMULUDQ   Y1, Y4, Y0
	VPADDQ     Y0, Y12, Y12
	VPMULUDQ   Y2, Y4, Y0
	VPADDQ     Y0, Y15, Y15

weighed:
	ADDQ $32, SI
	SUBQ $8, DX
	JG   next

summed:
	MOVL         BX, Cut_Marked(DI)
	VPHADDD      Y7, Y6, Y6
	VPHADDD      Y9, Y8, Y8
	VPHADDD      Y11, Y10, Y10
	VPHADDD      Y8, Y6, Y6
	VPXOR        Y1, Y1, Y1
	VPHADDD      Y1, Y10, Y10
	VPERM2I128   $0x20, Y10, Y6, Y0
	VPERM2I128   $0x31, Y10, Y6, Y2
	VPADDD       Y2, Y0, Y0
	VMOVDQU      Y0, Cut_flagged(DI)
	VPUNPCKLQDQ  Y15, Y12, Y0
	VPUNPCKHQDQ  Y15, Y12, Y2
	VPADDQ       Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X2
	VPADDQ       X2, X0, X0
	VMOVDQU      X0, Cut_Before(DI)

	// Y6 adds up all bytes of the codes, and Y7 every second one, which counts 255 times more if a code has two.
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7
	MOVL  Cut_Width(DI), BX
	MOVL  Cut_Slot(DI), CX
	IMULL BX, CX
	MOVL  Cut_Codes(DI), SI
	ADDQ  Cutting_Codes(R9), SI
	TESTL CX, CX
	JZ    coded

codes:
	MOVL    $32, AX
	CMPQ    CX, AX
	CMOVQLT CX, AX
	NEGQ    AX
	VMOVDQU (SI), Y0
	VPAND   (R13)(AX*1), Y0, Y0
	VPSRLW  $8, Y0, Y2
	VPSADBW Y1, Y0, Y0
	VPSADBW Y1, Y2, Y2
	VPADDQ  Y0, Y6, Y6
	VPADDQ  Y2, Y7, Y7
	ADDQ    $32, SI
	SUBQ    $32, CX
	JG      codes

coded:
	VPUNPCKLQDQ  Y7, Y6, Y0
	VPUNPCKHQDQ  Y7, Y6, Y2
	VPADDQ       Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X2
	VPADDQ       X2, X0, X0
	VMOVQ        X0, AX
	VPEXTRQ      $1, X0, CX
	SHRL         $1, BX
	IMUL3Q       $255, BX, BX
	IMULQ        BX, CX
	ADDQ         CX, AX
	MOVQ         AX, Cut_Sum(DI)

	ADDQ $Cut__size, DI
	DECQ R10
	JNZ  cut
	VZEROUPPER
	RET
