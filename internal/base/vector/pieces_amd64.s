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

// FLAGGED sets Y1 to the slots in Y2 of the pieces whose flags in Y3 have a bit, and adds those to a sum.
#define FLAGGED(bit, sum) \
	VPSLLD $(31-bit), Y3, Y1; \
	VPSRAD $31, Y1, Y1;       \
	VPAND  Y2, Y1, Y1;        \
	VPADDD Y1, sum, sum

// func piecesKernel(s *PieceSums, pieces *uint32, n, slot int, flags *[16]byte, weights *int32, ranks int) (covered uint64)
TEXT ·piecesKernel(SB), NOSPLIT, $0-64
	MOVQ           pieces+8(FP), SI
	MOVQ           n+16(FP), DX
	MOVQ           flags+32(FP), AX
	MOVQ           weights+40(FP), R8
	MOVQ           ranks+48(FP), R9
	VBROADCASTI128 (AX), Y14
	MOVQ           slot+24(FP), AX
	VMOVD          AX, X13
	VPBROADCASTD   X13, Y13
	VPXOR          Y6, Y6, Y6
	VPXOR          Y7, Y7, Y7
	VPXOR          Y8, Y8, Y8
	VPXOR          Y9, Y9, Y9
	VPXOR          Y10, Y10, Y10
	VPXOR          Y11, Y11, Y11
	VPXOR          Y12, Y12, Y12
	XORQ           BX, BX
	XORQ           CX, CX

next:
	// What lies beyond the last piece becomes an empty one of rank 0.
	VMOVD        DX, X0
	VPBROADCASTD X0, Y0
	VPCMPGTD     places<>(SB), Y0, Y0
	VPAND        (SI)(CX*4), Y0, Y0

	VPSLLD    $22, Y0, Y4
	VPSRLD    $22, Y4, Y4  // from
	VPSLLD    $12, Y0, Y5
	VPSRLD    $22, Y5, Y5  // to
	VPMINSD   Y13, Y5, Y2
	VPSUBUSW  Y4, Y2, Y2   // the slots before
	VPCMPGTD  Y13, Y4, Y4
	VPCMPGTD  Y13, Y5, Y5
	VPANDN    Y5, Y4, Y4
	VMOVMSKPS Y4, AX
	SHLXQ     CX, AX, AX
	ORQ       AX, BX

	VPSLLD  $8, Y0, Y3
	VPSRLD  $28, Y3, Y3
	VPSHUFB Y3, Y14, Y3
	FLAGGED(0, Y6)
	FLAGGED(1, Y7)
	FLAGGED(2, Y8)
	FLAGGED(3, Y9)
	FLAGGED(4, Y10)
	FLAGGED(5, Y11)

	TESTQ      R9, R9
	JZ         weighed
	VPSRLD     $24, Y0, Y0
	VPCMPEQD   Y4, Y4, Y4
	VPXOR      Y5, Y5, Y5
	VPGATHERDD Y4, (R8)(Y0*4), Y5
	VPMULUDQ   Y1, Y5, Y0
	VPADDQ     Y0, Y12, Y12
	VPSRLQ     $32, Y1, Y1
	VPSRLQ     $32, Y5, Y5
	VPMULUDQ   Y1, Y5, Y0
	VPADDQ     Y0, Y12, Y12

weighed:
	ADDQ $8, CX
	SUBQ $8, DX
	JG   next

	MOVQ         s+0(FP), DI
	VPHADDD      Y7, Y6, Y6
	VPHADDD      Y9, Y8, Y8
	VPHADDD      Y11, Y10, Y10
	VPHADDD      Y8, Y6, Y6
	VPXOR        Y0, Y0, Y0
	VPHADDD      Y0, Y10, Y10
	VPERM2I128   $0x20, Y10, Y6, Y0
	VPERM2I128   $0x31, Y10, Y6, Y1
	VPADDD       Y1, Y0, Y0
	VPADDD       (DI), Y0, Y0
	VMOVDQU      Y0, (DI)
	VEXTRACTI128 $1, Y12, X0
	VPADDQ       X0, X12, X0
	VPSHUFD      $0x4e, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, AX
	ADDQ         AX, 32(DI)
	MOVQ         BX, covered+56(FP)
	VZEROUPPER
	RET
