#include "go_asm.h"
#include "textflag.h"

// Multiplying the halves of 16 bytes by these moves their remainder 64 bytes on.
DATA  onwards<>+0(SB)/8, $0x740eef02
DATA  onwards<>+8(SB)/8, $0x9e4addf8
GLOBL onwards<>(SB), RODATA|NOPTR, $16

#define QUARTER(i) \
	VEXTRACTI32X4 $i, Z0, X1; \
	VMOVQ         X1, BX;     \
	VPEXTRQ       $1, X1, DX; \
	CRC32Q        BX, AX;     \
	CRC32Q        DX, AX

// REST goes on from the remainder in AX, through CX bytes at SI, and leaves the checksum there.
#define REST \
words:                   \
	CMPQ   CX, $8;         \
	JB     bytes;          \
	CRC32Q (SI), AX;       \
	ADDQ   $8, SI;         \
	SUBQ   $8, CX;         \
	JMP    words;          \
bytes:                   \
	DECQ   CX;             \
	JL     done;           \
	CRC32B (SI), AX;       \
	INCQ   SI;             \
	JMP    bytes;          \
done:                    \
	NOTL   AX

// func checksumKernel(b *byte, n int) uint32
TEXT ·checksumKernel(SB), NOSPLIT, $0-20
	MOVQ            b+0(FP), SI
	MOVQ            n+8(FP), CX
	MOVL            $-1, AX
	CMPQ            CX, $128
	JB              words
	VBROADCASTI32X4 onwards<>(SB), Z2
	VMOVD           AX, X0
	VPXORD          (SI), Z0, Z0

fold:
	VPCLMULQDQ $0x00, Z2, Z0, Z1
	VPCLMULQDQ $0x11, Z2, Z0, Z0
	VPTERNLOGD $0x96, 64(SI), Z1, Z0
	ADDQ       $64, SI
	SUBQ       $64, CX
	CMPQ       CX, $128
	JAE        fold
	ADDQ       $64, SI
	SUBQ       $64, CX
	XORL       AX, AX
	QUARTER(0)
	QUARTER(1)
	QUARTER(2)
	QUARTER(3)
	VZEROUPPER

	REST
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

	REST
	MOVL AX, ret+16(FP)
	RET
