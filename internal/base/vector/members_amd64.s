#include "go_asm.h"
#include "textflag.h"

// These give each byte of a vector its bit of four bytes.
DATA  ownByte<>+0(SB)/8, $0
DATA  ownByte<>+8(SB)/8, $0x0101010101010101
DATA  ownByte<>+16(SB)/8, $0x0202020202020202
DATA  ownByte<>+24(SB)/8, $0x0303030303030303
GLOBL ownByte<>(SB), RODATA|NOPTR, $32

// CHOSEN leaves, in sixteen words, the sum of those of 32 changes that the bits of DX choose.
#define CHOSEN(at, x, y) \
	VMOVD        DX, x;     \
	VPBROADCASTD x, y;      \
	VPSHUFB      Y14, y, y; \
	VPAND        Y13, y, y; \
	VPMINUB      Y11, y, y; \
	VPMADDUBSW   at(SI), y, y

// MEMBERS does that for the members' changes in the next row.
#define MEMBERS(x, y, few) \
	MOVQ    (BX), AX;   \
	ANDQ    R10, AX;    \
	PEXTQ   AX, R9, DX; \
	POPCNTQ AX, AX;     \
	CHOSEN(0, x, y);    \
	SHRQ    $32, DX;    \
	JZ      few;        \
	CHOSEN(32, X8, Y8); \
	VPADDW  Y8, y, y;   \
few:                    \
	ADDQ    AX, SI;     \
	ADDQ    R8, BX

// WEAVE adds the halves of a, and those of b, and leaves them in turn in a.
#define WEAVE(low, high, a, b) \
	low    b, a, Y8; \
	high   b, a, a;  \
	VPADDW Y8, a, a

// func addSparseKernel(sums *int64, changes, masks *byte, stride, rows int, members *[Lanes]byte)
TEXT ·addSparseKernel(SB), NOSPLIT, $0-48
	MOVQ         sums+0(FP), DI
	MOVQ         changes+8(FP), SI
	MOVQ         masks+16(FP), BX
	MOVQ         stride+24(FP), R8
	MOVQ         rows+32(FP), CX
	MOVQ         members+40(FP), AX
	VPCMPEQW     Y12, Y12, Y12
	VPABSB       Y12, Y11
	VPABSW       Y12, Y12
	VPCMPEQB     (AX), Y11, Y0
	VPCMPEQB     32(AX), Y11, Y1
	VPMOVMSKB    Y0, R9
	VPMOVMSKB    Y1, AX
	SHLQ         $32, AX
	ORQ          AX, R9
	MOVQ         $-1, R10
	LEAQ         (R8*8), AX
	BZHIQ        AX, R10, R10
	VMOVDQU      ownByte<>(SB), Y14
	MOVQ         $0x8040201008040201, AX
	VMOVQ        AX, X13
	VPBROADCASTQ X13, Y13

loop:
	MEMBERS(X0, Y0, few0)
	MEMBERS(X1, Y1, few1)
	MEMBERS(X2, Y2, few2)
	MEMBERS(X3, Y3, few3)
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

DATA  toTop<>+0(SB)/8, $0x0000001e0000001f
DATA  toTop<>+8(SB)/8, $0x0000001c0000001d
DATA  toTop<>+16(SB)/8, $0x0000001a0000001b
DATA  toTop<>+24(SB)/8, $0x0000001800000019
GLOBL toTop<>(SB), RODATA|NOPTR, $32

// Y8 adds up the counts, and Y9 their products with the upper halves of the bases. Y10 has the rest, in 64 bits.

// func totalKernel(t *Tally, lanes uint64, bases *Bases) (readings, sum int64)
TEXT ·totalKernel(SB), NOSPLIT, $0-40
	MOVQ     t+0(FP), SI
	MOVQ     lanes+8(FP), CX
	LEAQ     lanes+8(FP), DX
	MOVQ     bases+16(FP), BX
	VPXOR    Y8, Y8, Y8
	VPXOR    Y9, Y9, Y9
	VPXOR    Y10, Y10, Y10
	VPCMPEQD Y11, Y11, Y11

loop:
	VPBROADCASTB (DX), Y0
	VPSLLVD      toTop<>(SB), Y0, Y0
	VPSRAD       $31, Y0, Y0
	VPAND        Tally_Count(SI), Y0, Y1
	VPAND        (SI), Y0, Y0
	VPADDD       Y1, Y8, Y8
	VPMULLD      Bases_upper(BX), Y1, Y2
	VPADDD       Y2, Y9, Y9
	VPMULUDQ     Bases_lower(BX), Y1, Y2
	VPSRLQ       $32, Y1, Y1
	VPMULUDQ     (Bases_lower+4)(BX), Y1, Y1
	VPADDQ       Y2, Y1, Y1
	VPMULDQ      Y11, Y0, Y2
	VPSRLQ       $32, Y0, Y0
	VPMULDQ      Y11, Y0, Y0
	VPSUBQ       Y2, Y1, Y1
	VPSUBQ       Y0, Y1, Y1
	VPADDQ       Y1, Y10, Y10
	INCQ         DX
	ADDQ         $32, SI
	ADDQ         $32, BX
	SHRQ         $8, CX
	JNZ          loop

	VPHADDD      Y9, Y8, Y8
	VEXTRACTI128 $1, Y8, X0
	VPADDD       X0, X8, X8
	VPHADDD      X8, X8, X8
	VEXTRACTI128 $1, Y10, X0
	VPADDQ       X0, X10, X10
	VPSRLDQ      $8, X10, X0
	VPADDQ       X0, X10, X10
	VPADDQ       X8, X10, X10
	VMOVD        X8, AX
	VMOVQ        X10, BX
	SUBQ         AX, BX
	MOVQ         AX, readings+24(FP)
	MOVQ         BX, sum+32(FP)
	VZEROUPPER
	RET
