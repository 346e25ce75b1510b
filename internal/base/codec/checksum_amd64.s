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
