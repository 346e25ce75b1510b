#include "go_asm.h"
#include "textflag.h"

// func wideSpreadKernel(t *Tile)
//
// It lays out the changes of a tile with masks, 64 bytes for each row.
TEXT ·wideSpreadKernel(SB), NOSPLIT, $0-8
	MOVQ            t+0(FP), DX
	MOVQ            Tile_steps(DX), AX
	VBROADCASTI32X4 (AX), Z3
	MOVL            $15, AX
	VPBROADCASTB    AX, Z2
	MOVQ            Tile_changes(DX), SI
	MOVQ            (Tile_changes+8)(DX), CX
	XORL            AX, AX

nibbles:
	VPMOVZXBW  (SI)(AX*1), Z0
	VPSLLW     $4, Z0, Z1
	VPTERNLOGD $0xa8, Z2, Z1, Z0       // (Z0 | Z1) & Z2
	VPSHUFB    Z0, Z3, Z0
	VMOVDQU8   Z0, Tile_wide(DX)(AX*2)
	ADDQ       $32, AX
	CMPQ       AX, CX
	JB         nibbles
	LEAQ       Tile_wide(DX), SI
	LEAQ       Tile_spread(DX), DI
	MOVQ       Tile_masks(DX), BX
	MOVQ       Tile_rows(DX), CX
	MOVQ       Tile_lanes(DX), R9
	ADDQ       $7, R9
	ANDQ       $~7, R9
	MOVQ       R9, R8
	SHRQ       $3, R8

rows:
	BZHIQ       R9, (BX), AX
	KMOVQ       AX, K1
	POPCNTQ     AX, AX
	VMOVDQU8    (SI), Z0
	VPEXPANDB.Z Z0, K1, Z0
	VMOVDQU8    Z0, (DI)
	ADDQ        AX, SI
	ADDQ        R8, BX
	ADDQ        $64, DI
	DECQ        CX
	JNZ         rows
	VZEROUPPER
	RET

// ROW leaves 16 parts of a row's sum in a register.
#define ROW(at, z) \
	VPMADDUBSW at, Z15, z; \
	VPMADDWD   Z14, z, z

// PAIR halves the parts of two registers, and leaves all in the first.
#define PAIR(a, b) \
	VPACKSSDW b, a, a; \
	VPMADDWD  Z14, a, a

// FOUR leaves a part of each of four rows in each quarter of a register.
#define FOUR(z) \
	ROW((SI), z);           \
	ROW((SI)(DX*1), Z5);    \
	ROW((SI)(DX*2), Z6);    \
	ROW((SI)(BX*1), Z7);    \
	LEAQ    (SI)(DX*4), SI; \
	CMPQ    SI, R8;         \
	CMOVQHI R8, SI;         \
	PAIR(z, Z5); PAIR(Z6, Z7); PAIR(z, Z6)

// QUARTERS is PAIR for whole quarters.
#define QUARTERS(a, b) \
	VSHUFI64X2 $0x88, b, a, Z5; \
	VSHUFI64X2 $0xdd, b, a, a;  \
	VPADDD     Z5, a, a

#define KEEP(y, at) \
	KMOVB     R9, K2;             \
	VPMOVSXDQ y, Z2;              \
	VPADDQ    at(DI), Z2, K2, Z2; \
	VMOVDQU64 Z2, K2, at(DI);     \
	SHRQ      $8, R9

// func wideAddChangesKernel(dst *int64, changes *byte, stride, rows int, members *[64]byte)
TEXT ·wideAddChangesKernel(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         changes+8(FP), SI
	MOVQ         stride+16(FP), DX
	MOVQ         rows+24(FP), R8
	MOVQ         members+32(FP), AX
	VMOVDQU8     (AX), Z15
	LEAQ         (DX)(DX*2), BX
	MOVL         $1, AX
	VPBROADCASTW AX, Z14
	MOVQ         $-1, R9
	BZHIQ        R8, R9, R9          // a bit for each row that is left
	SUBQ         $4, R8
	IMULQ        DX, R8
	ADDQ         SI, R8              // the last four rows, which stand in for any later ones

loop:
	FOUR(Z0)
	FOUR(Z1)
	FOUR(Z2)
	FOUR(Z3)
	QUARTERS(Z0, Z1)
	QUARTERS(Z2, Z3)
	QUARTERS(Z0, Z2)
	VEXTRACTI64X4 $1, Z0, Y1
	KEEP(Y0, 0)
	KEEP(Y1, 64)
	LEAQ          128(DI), DI
	JNZ           loop
	VZEROUPPER
	RET

// ACROSS joins the eight numbers of a register in its lowest.
#define ACROSS(join, z, y, x) \
	VEXTRACTI64X4 $1, z, Y7;    \
	join          Y7, y, y;     \
	VEXTRACTI128  $1, y, X7;    \
	join          X7, x, x;     \
	VPSHUFD       $0x4e, x, X7; \
	join          X7, x, x

// EIGHTS repeats a step for CX numbers. AX is the offset, and K1 has those that are left.
#define EIGHTS(step, loop, whole) \
	XORL   AX, AX;     \
	KXNORB K1, K1, K1; \
loop:                  \
	CMPQ   CX, $8;     \
	JAE    whole;      \
	MOVL   $255, DX;   \
	BZHIL  CX, DX, DX; \
	KMOVB  DX, K1;     \
whole:                 \
	step;              \
	ADDQ   $64, AX;    \
	SUBQ   $8, CX;     \
	JG     loop

#define ADD_CODES(load, width) \
	load        (SI), K1, Z0;           \
	ADDQ        $(8*width), SI;         \
	VPANDQ      Z3, Z0, Z0;             \
	VCVTQQ2PD   Z0, Z0;                 \
	VFMADD213PD Z1, Z2, Z0;             \
	VADDPD      (DI)(AX*1), Z0, K1, Z0; \
	VMOVUPD     Z0, K1, (DI)(AX*1)

#define ADD_BYTES ADD_CODES(VPMOVZXBQ.Z, 1)
#define ADD_WORDS ADD_CODES(VPMOVZXWQ.Z, 2)
#define ADD_LONGS ADD_CODES(VPMOVZXDQ.Z, 4)

// func wideCodesKernel(dst *float64, codes *byte, n, width int, base, unit float64)
TEXT ·wideCodesKernel(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         codes+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD base+32(FP), Z1
	VBROADCASTSD unit+40(FP), Z2
	MOVL         $0x7fffffff, AX
	VPBROADCASTQ AX, Z3
	CMPQ         width+24(FP), $2
	JA           four
	JEQ          two
	EIGHTS(ADD_BYTES, bytes, wholeBytes)
	VZEROUPPER
	RET

two:
	EIGHTS(ADD_WORDS, words, wholeWords)
	VZEROUPPER
	RET

four:
	EIGHTS(ADD_LONGS, longs, wholeLongs)
	VZEROUPPER
	RET

#define SPLIT(at, below, above) \
	VMOVUPD at(SI), Z8;             \
	VCMPPD  $2, Z0, Z8, K1;         \
	KNOTB   K1, K2;                 \
	KMOVB   K1, AX;                 \
	POPCNTL AX, AX;                 \
	ADDQ    AX, BX;                 \
	VMAXPD  Z8, below, K1, below;   \
	VMINPD  Z8, above, K2, above

// func wideSplitKernel(v *float64, n int, pivot float64) (count int, below, above float64)
TEXT ·wideSplitKernel(SB), NOSPLIT, $0-48
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), CX
	VBROADCASTSD pivot+16(FP), Z0
	MOVQ         $0xfff0000000000000, AX
	VPBROADCASTQ AX, Z1
	VPBROADCASTQ AX, Z3
	BTRQ         $63, AX
	VPBROADCASTQ AX, Z2
	VPBROADCASTQ AX, Z4
	XORL         BX, BX
	TESTQ        $8, CX
	JZ           loop
	SPLIT(0, Z1, Z2)
	ADDQ         $64, SI
	SUBQ         $8, CX
	JZ           done

loop:
	SPLIT(0, Z1, Z2)
	SPLIT(64, Z3, Z4)
	ADDQ $128, SI
	SUBQ $16, CX
	JNZ  loop

done:
	VMAXPD Z3, Z1, Z1
	VMINPD Z4, Z2, Z2
	ACROSS(VMAXPD, Z1, Y1, X1)
	ACROSS(VMINPD, Z2, Y2, X2)
	MOVQ   BX, count+24(FP)
	VMOVSD X1, below+32(FP)
	VMOVSD X2, above+40(FP)
	VZEROUPPER
	RET

// func ofLanesKernel(dst *uint16, pairs *byte, n int, lanes *[4]uint64) (kept int)
TEXT ·ofLanesKernel(SB), NOSPLIT, $0-40
	MOVQ            dst+0(FP), DI
	MOVQ            pairs+8(FP), SI
	MOVQ            n+16(FP), CX
	MOVQ            lanes+24(FP), AX
	VBROADCASTI64X4 (AX), Z1         // twice, so that the fifth bit of an index does not count
	MOVL            $15, AX
	VPBROADCASTW    AX, Z2
	VPSRLW          $3, Z2, Z3       // ones
	KXNORD          K1, K1, K1
	XORL            BX, BX

loop:
	CMPQ  CX, $32
	JAE   whole
	MOVL  $-1, AX
	BZHIL CX, AX, AX
	KMOVD AX, K1

whole:
	VMOVDQU16.Z   (SI), K1, Z0
	VPSRLW        $4, Z0, Z4
	VPERMW        Z1, Z4, Z4
	VPANDD        Z2, Z0, Z5
	VPSRLVW       Z5, Z4, Z4
	VPTESTMW      Z3, Z4, K1, K2
	VPCOMPRESSW.Z Z0, K2, Z0
	VMOVDQU16     Z0, (DI)(BX*2)
	KMOVD         K2, AX
	POPCNTL       AX, AX
	ADDQ          AX, BX
	ADDQ          $64, SI
	SUBQ          $32, CX
	JG            loop
	MOVQ          BX, kept+32(FP)
	VZEROUPPER
	RET

#define BEYOND \
	VMOVUPD.Z     (SI)(AX*1), K1, Z0;  \
	VMULPD        Z2, Z0, Z3;          \
	VCMPPD        $14, Z1, Z3, K1, K2; \
	VCOMPRESSPD.Z Z0, K2, Z0;          \
	VMOVUPD       Z0, (DI)(BX*8);      \
	KMOVB         K2, DX;              \
	POPCNTL       DX, DX;              \
	ADDQ          DX, BX

// func wideBeyondKernel(dst, v *float64, n int, bound, sign float64) (kept int)
TEXT ·wideBeyondKernel(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD bound+24(FP), Z1
	VBROADCASTSD sign+32(FP), Z2
	XORL         BX, BX
	EIGHTS(BEYOND, loop, whole)
	MOVQ         BX, kept+40(FP)
	VZEROUPPER
	RET
