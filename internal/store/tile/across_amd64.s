#include "go_asm.h"
#include "textflag.h"

// across.go says what each kernel does.

#define ROW (4*const_Lanes)

// SCALING loads the factor into Y13 and the power into Y14. R12 is 0 if the power is 1.
#define SCALING(factor, power) \
	VBROADCASTSD factor, Y13;              \
	VBROADCASTSD power, Y14;               \
	MOVQ         $0x3ff0000000000000, R12; \
	SUBQ         power, R12

#define SCALE(v) \
	VMULPD Y13, v, v; \
	TESTQ  R12, R12;  \
	JZ     whole;     \
	VDIVPD Y14, v, v; \
whole:

// func laneValuesKernel(values *float64, heights *int32, base, factor, power float64) (present uint64)
TEXT ·laneValuesKernel(SB), NOSPLIT, $0-48
	MOVQ         values+0(FP), DI
	MOVQ         heights+8(FP), SI
	VBROADCASTSD base+16(FP), Y12
	SCALING(factor+24(FP), power+32(FP))
	VPXOR        X11, X11, X11
	XORL         DX, DX
	MOVQ         $(const_tileRows/4), CX

loop:
	VMOVD       (SI), X0
	VMOVD       (2*ROW)(SI), X1
	VPINSRD     $1, ROW(SI), X0, X0
	VPINSRD     $1, (3*ROW)(SI), X1, X1
	VPUNPCKLQDQ X1, X0, X0
	VPCMPGTD    X11, X0, X1
	VMOVMSKPS   X1, AX
	ORQ         AX, DX
	RORQ        $4, DX
	VCVTDQ2PD   X0, Y0
	VADDPD      Y12, Y0, Y0
	SCALE(Y0)
	VMOVUPD     Y0, (DI)
	ADDQ        $(4*ROW), SI
	ADDQ        $32, DI
	DECQ        CX
	JNZ         loop
	SHRQ        $(64-const_tileRows), DX
	MOVQ        DX, present+40(FP)
	VZEROUPPER
	RET

// Shifting by these puts each of the lowest eight bits at the top of its lane.
DATA  bitShifts<>+0(SB)/8, $0x0000001e0000001f
DATA  bitShifts<>+8(SB)/8, $0x0000001c0000001d
DATA  bitShifts<>+16(SB)/8, $0x0000001a0000001b
DATA  bitShifts<>+24(SB)/8, $0x0000001800000019
GLOBL bitShifts<>(SB), RODATA|NOPTR, $32

// PICK32 leaves in eight parts the sum of those of 32 changes that have a bit in BX.
#define PICK32(at, sum) \
	VMOVD        BX, X8;               \
	VPBROADCASTD X8, Y8;               \
	VPSLLVD      Y12, Y8, Y9;          \
	VPMASKMOVD   (at)(DX), Y9, sum;    \
	VPSLLVD      Y13, Y8, Y9;          \
	VPMASKMOVD   (at+32)(DX), Y9, Y9;  \
	VPADDD       Y9, sum, sum;         \
	VPSLLVD      Y14, Y8, Y9;          \
	VPMASKMOVD   (at+64)(DX), Y9, Y9;  \
	VPSLLVD      Y15, Y8, Y8;          \
	VPMASKMOVD   (at+96)(DX), Y8, Y8;  \
	VPADDD       Y9, Y8, Y8;           \
	VPADDD       Y8, sum, sum

// PICK does that for the changes of one row. Extracting the wanted lanes' bits by the row's mask tells which
// of its changes are theirs.
#define PICK(sum, done) \
	MOVQ    (SI), AX;     \
	PEXTQ   AX, R8, BX;   \
	POPCNTQ AX, AX;       \
	PICK32(0, sum);       \
	SHRQ    $32, BX;      \
	JZ      done;         \
	PICK32(128, Y4);      \
	VPADDD  Y4, sum, sum; \
done:                     \
	ADDQ    R9, SI;       \
	LEAQ    (DX)(AX*4), DX

// func sumChangesKernel(sums *float64, masks *byte, stride int, changes *int32, n int, lanes uint64)
TEXT ·sumChangesKernel(SB), NOSPLIT, $0-48
	MOVQ     sums+0(FP), DI
	MOVQ     masks+8(FP), SI
	MOVQ     stride+16(FP), R9
	MOVQ     changes+24(FP), DX
	MOVQ     n+32(FP), CX
	MOVQ     lanes+40(FP), R8
	VMOVDQU  bitShifts<>(SB), Y12
	VPCMPEQD Y0, Y0, Y0
	VPSLLD   $3, Y0, Y0           // -8
	VPADDD   Y0, Y12, Y13
	VPADDD   Y0, Y13, Y14
	VPADDD   Y0, Y14, Y15

loop:
	PICK(Y0, first)
	PICK(Y1, second)
	PICK(Y2, third)
	PICK(Y3, fourth)
	VPHADDD      Y1, Y0, Y0
	VPHADDD      Y3, Y2, Y2
	VPHADDD      Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VCVTDQ2PD    X0, Y0
	VMOVUPD      Y0, (DI)
	ADDQ         $32, DI
	SUBQ         $4, CX
	JG           loop
	VZEROUPPER
	RET

// func addRunningKernel(dst, steps *float64, n int, sum, factor float64) (last float64)
TEXT ·addRunningKernel(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         steps+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD sum+24(FP), Y12
	VBROADCASTSD factor+32(FP), Y13

loop:
	VMOVUPD    (SI), Y0
	VPSLLDQ    $8, Y0, Y1
	VADDPD     Y1, Y0, Y0          // a, a+b, c, c+d
	VPERMILPD  $15, Y0, Y1
	VPERM2F128 $0x08, Y1, Y1, Y1   // 0, 0, a+b, a+b
	VADDPD     Y1, Y0, Y0
	VPERMPD    $0xff, Y0, Y1
	VADDPD     Y12, Y0, Y0
	VADDPD     Y1, Y12, Y12
	VMULPD     Y13, Y0, Y0
	VADDPD     (DI), Y0, Y0
	VMOVUPD    Y0, (DI)
	ADDQ       $32, SI
	ADDQ       $32, DI
	SUBQ       $4, CX
	JNZ        loop
	VMOVSD     X12, last+40(FP)
	VZEROUPPER
	RET
