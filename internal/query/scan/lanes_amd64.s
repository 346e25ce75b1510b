#include "go_asm.h"
#include "textflag.h"

// Both kernels take eight lanes at a time, and pass over eights that have none. BX is the first lane of the eight.
// R13 is the combiner: 0 to add, 1 for the least and 2 for the greatest.

DATA  neutrals<>+0(SB)/8, $0
DATA  neutrals<>+8(SB)/8, $0x7ff0000000000000
DATA  neutrals<>+16(SB)/8, $0xfff0000000000000
DATA  neutrals<>+24(SB)/8, $0x3ff0000000000000 // and then 1
GLOBL neutrals<>(SB), RODATA|NOPTR, $32

// BEGIN takes the bucket in DI. It leaves the neutral figure in Z16, 0 in Z29, 1 in Z30 and the slots touched in Z31.
#define BEGIN \
	MOVQ         bucketLanes_counts(DI), DX;  \
	MOVQ         bucketLanes_values(DI), SI;  \
	LEAQ         neutrals<>(SB), AX;          \
	VBROADCASTSD (AX)(R13*8), Z16;            \
	VPXORQ       Z29, Z29, Z29;               \
	VBROADCASTSD 24(AX), Z30;                 \
	VBROADCASTSD bucketLanes_touch(DI), Z31

// NEXT takes the next eight out of R10, and leaves their lanes in K1, their counts in Z20, their
// values in Z21, and in Z22 how many readings they have missing if they are steady. CX is BX / 8.
#define NEXT \
	TZCNTQ  R10, BX;                          \
	ANDL    $56, BX;                          \
	SHRXQ   BX, R10, AX;                      \
	KMOVB   AX, K1;                           \
	MOVBLZX AX, AX;                           \
	SHLXQ   BX, AX, AX;                       \
	XORQ    AX, R10;                          \
	MOVL    BX, CX;                           \
	SHRL    $3, CX;                           \
	VMOVUPD (DX)(BX*8), Z20;                  \
	VMOVUPD (SI)(BX*8), Z21;                  \
	KMOVB   bucketLanes_before(DI)(CX*1), K2; \
	KMOVB   bucketLanes_after(DI)(CX*1), K3;  \
	VSUBPD  Z20, Z31, Z22;                    \
	VSUBPD  Z30, Z22, K2, Z22;                \
	VSUBPD  Z30, Z22, K3, Z22

// FOLD stores the result of op on the eight figures of a register.
#define FOLD(op, z, y, x, result) \
	VEXTRACTF64X4 $1, z, Y28;   \
	op            Y28, y, y;    \
	VEXTRACTF64X2 $1, y, X28;   \
	op            X28, x, x;    \
	VPERMILPD     $1, x, X28;   \
	op            X28, x, x;    \
	VMOVSD        x, result

// COMBINE joins the figures in Z21 and their bounds in Z23 and Z24 with those so far, and goes on or ends.
#define COMBINE(op) \
	op    Z21, Z16, K1, Z16;                   \
	op    Z23, Z17, K1, Z17;                   \
	op    Z24, Z18, K1, Z18;                   \
	TESTQ R10, R10;                            \
	JNZ   loop;                                \
	FOLD(op, Z16, Y16, X16, observed+64(FP));  \
	FOLD(op, Z17, Y17, X17, lower+72(FP));     \
	FOLD(op, Z18, Y18, X18, upper+80(FP));     \
	JMP   done

// func completeKernel(b *bucketLanes, lanes uint64, by int, mean bool) (figure, stored float64, holed, seen uint64)
TEXT ·completeKernel(SB), NOSPLIT, $0-64
	MOVQ    b+0(FP), DI
	MOVQ    lanes+8(FP), R10
	MOVQ    by+16(FP), R13
	MOVBLZX mean+24(FP), R12
	BEGIN
	VMOVAPD Z29, Z17
	XORL    R8, R8
	XORL    R9, R9

loop:
	NEXT
	KMOVB  bucketLanes_steady(DI)(CX*1), K2
	KANDB  K1, K2, K2
	VCMPPD $14, Z29, Z22, K2, K2            // above 0
	VCMPPD $14, Z29, Z20, K1, K3
	KMOVB  K2, AX
	KMOVB  K3, R11
	SHLXQ  BX, AX, AX
	SHLXQ  BX, R11, R11
	ORQ    AX, R8
	ORQ    R11, R9
	KANDNB K3, K2, K1
	VADDPD Z20, Z17, K1, Z17
	TESTL  R12, R12
	JZ     combine
	VDIVPD Z20, Z21, K1, Z21

combine:
	CMPQ   R13, $1
	JEQ    least
	JA     greatest
	VADDPD Z21, Z16, K1, Z16
	TESTQ  R10, R10
	JNZ    loop
	FOLD(VADDPD, Z16, Y16, X16, figure+32(FP))
	JMP    done

least:
	VMINPD Z21, Z16, K1, Z16
	TESTQ  R10, R10
	JNZ    loop
	FOLD(VMINPD, Z16, Y16, X16, figure+32(FP))
	JMP    done

greatest:
	VMAXPD Z21, Z16, K1, Z16
	TESTQ  R10, R10
	JNZ    loop
	FOLD(VMAXPD, Z16, Y16, X16, figure+32(FP))

done:
	FOLD(VADDPD, Z17, Y17, X17, stored+40(FP))
	MOVQ R8, holed+48(FP)
	MOVQ R9, seen+56(FP)
	RET

// func holedKernel(b *bucketLanes, lanes, low, high uint64, way, by int) (stored, missing, observed, lower, upper float64)
TEXT ·holedKernel(SB), NOSPLIT, $0-88
	MOVQ    b+0(FP), DI
	MOVQ    lanes+8(FP), R10
	MOVQ    low+16(FP), R8
	MOVQ    high+24(FP), R9
	MOVQ    way+32(FP), R12
	MOVQ    by+40(FP), R13
	BEGIN
	VMOVAPD Z16, Z17
	VMOVAPD Z16, Z18
	VMOVAPD Z29, Z19
	VMOVAPD Z29, Z27

loop:
	NEXT
	VADDPD  Z20, Z19, K1, Z19
	VADDPD  Z22, Z27, K1, Z27
	VMOVUPD bucketLanes_least(DI)(BX*8), Z23
	VMOVUPD bucketLanes_greatest(DI)(BX*8), Z24
	CMPQ    R12, $const_widenSum
	JEQ     sum
	JA      limits
	VMULPD  Z22, Z23, Z23
	VMULPD  Z22, Z24, Z24
	VADDPD  Z21, Z23, Z23
	VADDPD  Z21, Z24, Z24
	VADDPD  Z20, Z22, Z22
	VDIVPD  Z22, Z23, K1, Z23
	VDIVPD  Z22, Z24, K1, Z24
	VDIVPD  Z20, Z21, K1, Z21
	JMP     combine

	// A sum takes the most missing readings where their limit widens it, and else the fewest.
sum:
	KMOVB     bucketLanes_emptyFirst(DI)(CX*1), K2
	KMOVB     bucketLanes_emptyLast(DI)(CX*1), K3
	VMOVAPD   Z22, Z25
	VSUBPD    Z30, Z25, K2, Z25
	VSUBPD    Z30, Z25, K3, Z25
	VCMPPD    $1, Z29, Z23, K2                     // below 0
	VCMPPD    $14, Z29, Z24, K3
	VBLENDMPD Z22, Z25, K2, Z26
	VBLENDMPD Z22, Z25, K3, Z25
	VMULPD    Z26, Z23, Z23
	VMULPD    Z25, Z24, Z24
	VADDPD    Z21, Z23, Z23
	VADDPD    Z21, Z24, Z24
	JMP       combine

limits:
	SHRXQ     BX, R8, AX
	KMOVB     AX, K2
	SHRXQ     BX, R9, AX
	KMOVB     AX, K3
	VBLENDMPD Z23, Z21, K2, Z23
	VBLENDMPD Z24, Z21, K3, Z24

combine:
	CMPQ R13, $1
	JEQ  least
	JA   greatest
	COMBINE(VADDPD)

least:
	COMBINE(VMINPD)

greatest:
	COMBINE(VMAXPD)

done:
	FOLD(VADDPD, Z19, Y19, X19, stored+48(FP))
	FOLD(VADDPD, Z27, Y27, X27, missing+56(FP))
	RET
