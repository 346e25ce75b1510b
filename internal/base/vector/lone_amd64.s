#include "go_asm.h"
#include "textflag.h"

// inOrder has where each of 32 rows lies after ROWS.
DATA  inOrder<>+0(SB)/8, $0x000c000800040000
DATA  inOrder<>+8(SB)/8, $0x001c001800140010
DATA  inOrder<>+16(SB)/8, $0x000d000900050001
DATA  inOrder<>+24(SB)/8, $0x001d001900150011
DATA  inOrder<>+32(SB)/8, $0x000e000a00060002
DATA  inOrder<>+40(SB)/8, $0x001e001a00160012
DATA  inOrder<>+48(SB)/8, $0x000f000b00070003
DATA  inOrder<>+56(SB)/8, $0x001f001b00170013
GLOBL inOrder<>(SB), RODATA|NOPTR, $64

DATA  counting<>+0(SB)/8, $0x0003000200010000
DATA  counting<>+8(SB)/8, $0x0007000600050004
DATA  counting<>+16(SB)/8, $0x000b000a00090008
DATA  counting<>+24(SB)/8, $0x000f000e000d000c
DATA  counting<>+32(SB)/8, $0x0013001200110010
DATA  counting<>+40(SB)/8, $0x0017001600150014
DATA  counting<>+48(SB)/8, $0x001b001a00190018
DATA  counting<>+56(SB)/8, $0x001f001e001d001c
GLOBL counting<>(SB), RODATA|NOPTR, $64

// SOME sets K2 to the first bytes of a vector, as many as CX says. It then takes some from CX, which stays at 0 or above.
#define SOME(taken) \
	MOVL    $64, AX;     \
	CMPQ    CX, AX;      \
	CMOVQLT CX, AX;      \
	BZHIQ   AX, R15, AX; \
	KMOVQ   AX, K2;      \
	XORL    AX, AX;      \
	SUBQ    taken, CX;   \
	CMOVQLT AX, CX

// EIGHT moves the counts in z down, and puts those of the next eight rows above them. A row's count has how many of its lanes
// change, in the byte above that how many before the wanted lane, and in the highest bit whether that lane does.
#define EIGHT(z) \
	SOME(DX);                   \
	VMOVDQU8.Z (SI), K2, Z0;    \
	ADDQ       DX, SI;          \
	VPERMB.Z   Z0, Z16, K1, Z0; \
	VPTESTMQ   Z17, Z0, K3;     \
	VPANDQ     Z18, Z0, Z1;     \
	VPOPCNTQ   Z0, Z0;          \
	VPOPCNTQ   Z1, Z1;          \
	VPSLLQ     $8, Z1, Z1;      \
	VPORQ      Z1, Z0, Z0;      \
	VPORQ      Z19, Z0, K3, Z0; \
	VPSHRDQ    $16, Z0, z, z

// ROWS sets z to the counts of the next 32 rows.
#define ROWS(z) \
	EIGHT(z); \
	EIGHT(z); \
	EIGHT(z); \
	EIGHT(z); \
	VPERMW z, Z20, z

// STEP adds to each number of a and b the one that lies so many before it.
#define STEP(by, a, b) \
	MOVL         $by, AX;          \
	VPBROADCASTW AX, Z0;           \
	VPCMPW       $5, Z0, Z21, K2;  \
	VPSUBW       Z0, Z21, Z0;      \
	VPERMW.Z     a, Z0, K2, Z1;    \
	VPADDW       Z1, a, a;         \
	VPERMW.Z     b, Z0, K2, Z1;    \
	VPADDW       Z1, b, b

// PLACE makes the running sums in z the places of the lane's nibbles, and sets k to the rows that have one.
#define PLACE(counts, z, k) \
	VPANDQ   Z22, counts, Z0; \
	VPSUBW   Z0, z, z;        \
	VPMOVW2M counts, k;       \
	VPSLLW   $1, counts, Z0;  \
	VPSRLW   $9, Z0, Z0;      \
	VPADDW   Z0, z, z

// FETCH takes the words of Z1 that some places name, and moves those on.
#define FETCH(places, words) \
	VPCMPUW $1, Z23, places, K2;   \
	VPERMW  Z1, places, K2, words; \
	VPSUBW  Z23, places, places

// CHANGES stores the changes of 32 rows.
#define CHANGES(places, words, k, offset) \
	VPSLLW        $14, places, Z0; \
	VPSRLW        $12, Z0, Z0;     \
	VPSRLVW       Z0, words, Z0;   \
	VPERMW.Z      Z24, Z0, k, Z0;  \
	VEXTRACTI64X4 $1, Z0, Y1;      \
	VPMOVSXWD     Y0, Z0;          \
	VPMOVSXWD     Y1, Z1;          \
	VMOVDQU32     Z0, offset(DI);  \
	VMOVDQU32     Z1, (offset+64)(DI)

// func wideLaneKernel(changes *[Lanes]int32, t *Tile, s *maskSpread, lane uint64)
TEXT ·wideLaneKernel(SB), NOSPLIT, $0-32
	MOVQ         changes+0(FP), DI
	MOVQ         t+8(FP), R8
	MOVQ         s+16(FP), BX
	MOVQ         lane+24(FP), AX
	MOVQ         $-1, R15
	VPBROADCASTQ AX, Z17
	DECQ         AX
	VPBROADCASTQ AX, Z18
	MOVL         $0x8000, AX
	VPBROADCASTQ AX, Z19
	VMOVDQU64    maskSpread_bytes(BX), Z16
	KMOVQ        maskSpread_kept(BX), K1
	MOVQ         maskSpread_size(BX), DX
	VMOVDQU64    inOrder<>(SB), Z20
	VMOVDQU64    counting<>(SB), Z21
	MOVL         $0xff, AX
	VPBROADCASTW AX, Z22
	MOVL         $32, AX
	VPBROADCASTW AX, Z23
	MOVQ         Tile_steps(R8), AX
	VPMOVSXBW    (AX), Y24
	VINSERTI64X4 $1, Y24, Z24, Z24
	MOVQ         Tile_masks(R8), SI
	MOVQ         (Tile_masks+8)(R8), CX
	ROWS(Z2)
	ROWS(Z3)

	VPANDQ       Z22, Z2, Z4
	VPANDQ       Z22, Z3, Z5
	STEP(1, Z4, Z5)
	STEP(2, Z4, Z5)
	STEP(4, Z4, Z5)
	STEP(8, Z4, Z5)
	STEP(16, Z4, Z5)
	VPERMW       Z4, Z22, Z0 // the last
	VPADDW       Z0, Z5, Z5
	PLACE(Z2, Z4, K4)
	PLACE(Z3, Z5, K5)

	VPSRLW $2, Z4, Z6
	VPSRLW $2, Z5, Z7
	VPXOR  X8, X8, X8
	VPXOR  X9, X9, X9
	MOVQ   Tile_changes(R8), SI
	MOVQ   (Tile_changes+8)(R8), CX

nibbles:
	SOME($64)
	VMOVDQU8.Z (SI), K2, Z1
	FETCH(Z6, Z8)
	FETCH(Z7, Z9)
	ADDQ       $64, SI
	TESTQ      CX, CX
	JNZ        nibbles

	CHANGES(Z4, Z8, K4, 0)
	CHANGES(Z5, Z9, K5, 128)
	VZEROUPPER
	RET

// func sumPresentKernel(heights *int32, n int) (sum, present int64)
TEXT ·sumPresentKernel(SB), NOSPLIT, $0-32
	MOVQ  heights+0(FP), SI
	MOVQ  n+8(FP), CX
	MOVQ  $-1, R15
	XORL  DX, DX
	VPXOR X2, X2, X2

next:
	SOME($16)
	VMOVDQU32.Z   (SI), K2, Z0
	VPTESTMD      Z0, Z0, K3
	KMOVW         K3, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPSRAQ        $32, Z0, Z1
	VPSLLQ        $32, Z0, Z0
	VPSRAQ        $32, Z0, Z0
	VPADDQ        Z1, Z0, Z0
	VPADDQ        Z0, Z2, Z2
	ADDQ          $64, SI
	TESTQ         CX, CX
	JNZ           next
	VEXTRACTI64X4 $1, Z2, Y0
	VPADDQ        Y0, Y2, Y2
	VEXTRACTI128  $1, Y2, X0
	VPADDQ        X0, X2, X2
	VPSHUFD       $0x4e, X2, X0
	VPADDQ        X0, X2, X2
	VMOVQ         X2, AX
	MOVQ          AX, sum+16(FP)
	MOVQ          DX, present+24(FP)
	VZEROUPPER
	RET

// func lanePatchesKernel(small *byte, bytes uint64, lane int) (own uint64)
TEXT ·lanePatchesKernel(SB), NOSPLIT, $0-32
	MOVQ         small+0(FP), SI
	KMOVQ        bytes+8(FP), K1
	MOVQ         lane+16(FP), AX
	VPBROADCASTB AX, Z16
	MOVL         $(const_Lanes-1), AX
	VPBROADCASTB AX, Z17
	VMOVDQU8.Z   (SI), K1, Z18
	VPANDD       Z17, Z18, Z18
	VPCMPEQB     Z16, Z18, K1, K1
	KMOVQ        K1, own+24(FP)
	RET
