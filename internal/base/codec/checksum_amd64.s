#include "go_asm.h"
#include "textflag.h"

// ONWARDS takes the two factors that move the remainder of 16 bytes so many words on, in each quarter of a register.
#define ONWARDS(words, x, z) \
	VPMOVZXDQ  ·wordsOn+(4*words-4)(SB), x; \
	VSHUFI64X2 $0, z, z, z

// FOLD moves a remainder on, and adds the bytes that lie there.
#define FOLD(by, bytes, z) \
	VPCLMULQDQ $0x10, by, z, Z4; \
	VPCLMULQDQ $0x01, by, z, z;  \
	VPTERNLOGD $0x96, bytes, Z4, z

#define QUARTER(i) \
	VEXTRACTI32X4 $i, Z0, X1; \
	VMOVQ         X1, BX;     \
	VPEXTRQ       $1, X1, DX; \
	CRC32Q        BX, AX;     \
	CRC32Q        DX, AX

// func checksumKernel(b *byte, n int) uint32
//
// The first bytes go behind zeros, as in thirdsKernel, so that the only branch is that of the loop.
TEXT ·checksumKernel(SB), NOSPLIT, $0-20
	MOVQ    b+0(FP), SI
	MOVQ    n+8(FP), CX
	LEAQ    (SI)(CX*1), DI
	NEGL    CX
	ANDL    $(const_folded-1), CX
	SUBQ    CX, SI
	MOVQ    $-1, AX
	MOVQ    AX, BX
	SHLQ    CX, BX
	XORL    DX, DX
	CMPL    CX, $64
	CMOVQCS BX, DX
	CMOVQCS AX, BX
	KMOVQ   DX, K1
	KMOVQ   BX, K2
	LEAQ    ·beforeZeros(SB), DX
	VMOVD   (DX)(CX*4), X4

	VMOVDQU8.Z (SI), K1, Z0
	VMOVDQU8.Z 64(SI), K2, Z1
	VPXORD     Z4, Z0, Z0
	ONWARDS(16, X2, Z2)
	ONWARDS(8, X3, Z3)
	JMP        next

fold:
	FOLD(Z2, (SI), Z0)
	FOLD(Z2, 64(SI), Z1)

next:
	ADDQ $const_folded, SI
	CMPQ SI, DI
	JB   fold
	FOLD(Z3, Z1, Z0)
	XORL AX, AX
	QUARTER(0)
	QUARTER(1)
	QUARTER(2)
	QUARTER(3)
	VZEROUPPER
	NOTL AX
	MOVL AX, ret+16(FP)
	RET

// func thirdsKernel(b *byte, n int) uint32
TEXT ·thirdsKernel(SB), NOSPLIT, $0-20
	MOVQ b+0(FP), SI
	MOVQ n+8(FP), CX
	MOVL $-1, AX
	LEAQ ·wordsOn(SB), R8

	CMPQ CX, $32
	JB   words

	// The first bytes go behind zeros, from the remainder that those zeros turn into all ones. So no branch depends on
	// their number, nor on that of the words that do not make thirds.
	MOVQ   CX, R9
	NEGL   CX
	ANDL   $7, CX
	LEAQ   ·beforeZeros(SB), DX
	MOVL   (DX)(CX*4), AX
	MOVQ   (SI), BX
	SUBQ   CX, SI
	LEAQ   -8(R9)(CX*1), R9
	SHLL   $3, CX
	SHLQ   CX, BX
	CRC32Q BX, AX
	ADDQ   $8, SI
	MOVQ   R9, CX

	// DX has the words of a third, and DI its bytes.
thirds:
	MOVQ    $(24*const_longestThird), DX
	CMPQ    CX, DX
	CMOVQLT CX, DX
	IMULQ   $(65536/24+1), DX
	SHRQ    $16, DX
	LEAQ    (DX*8), DI
	LEAQ    (SI)(DI*1), R10
	XORL    BX, BX
	XORL    R9, R9

three:
	CRC32Q    (SI), AX
	CRC32Q    (SI)(DI*1), BX
	CRC32Q    (SI)(DI*2), R9
	ADDQ      $8, SI
	CMPQ      SI, R10
	JB        three
	MOVQ      AX, X0
	MOVQ      BX, X1
	MOVSS     -4(R8)(DX*8), X2
	MOVSS     -4(R8)(DX*4), X3
	PCLMULQDQ $0, X2, X0
	PCLMULQDQ $0, X3, X1
	PXOR      X1, X0
	MOVQ      X0, BX
	XORL      AX, AX
	CRC32Q    BX, AX
	XORL      R9, AX
	LEAQ      (SI)(DI*2), SI
	LEAQ      (DI)(DI*2), DI
	SUBQ      DI, CX
	CMPQ      CX, $24
	JAE       thirds

	MOVL    AX, BX
	CRC32Q  -16(SI)(CX*1), BX
	CMPQ    CX, $16
	CMOVLCC BX, AX
	MOVL    AX, BX
	CRC32Q  -8(SI)(CX*1), BX
	CMPQ    CX, $8
	CMOVLCC BX, AX
	JMP     done

words:
	CMPQ   CX, $8
	JB     bytes
	CRC32Q (SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JMP    words

bytes:
	DECQ   CX
	JL     done
	CRC32B (SI), AX
	INCQ   SI
	JMP    bytes

done:
	NOTL AX
	MOVL AX, ret+16(FP)
	RET
