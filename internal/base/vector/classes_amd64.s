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

// ROW leaves 16 parts of the next row's sum in a register. Lanes outside the class are not read.
#define ROW(z) \
	VMOVDQU8.Z (SI), K1, z; \
	VPMADDUBSW z, Z15, z;   \
	ADDQ       DX, SI;      \
	CMPQ       SI, R8;      \
	CMOVQHI    R8, SI;      \
	VPMADDWD   Z14, z, z

// PAIR halves the parts of two registers, and leaves all in the first.
#define PAIR(a, b) \
	VPACKSSDW b, a, a; \
	VPMADDWD  Z14, a, a

// FOUR leaves a part of each of four rows in each quarter of a register.
#define FOUR(z) \
	ROW(z); ROW(Z5); ROW(Z6); ROW(Z7); \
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
	VPTESTMB     Z15, Z15, K1
	MOVL         $1, AX
	VPBROADCASTW AX, Z14
	MOVQ         $-1, R9
	BZHIQ        R8, R9, R9          // a bit for each row that is left
	DECQ         R8
	IMULQ        DX, R8
	ADDQ         SI, R8              // the last row, which stands in for any later one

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

// func totalKernel(t *Tally, lanes uint64, bases *[64]int64) (readings, sum int64)
TEXT ·totalKernel(SB), NOSPLIT, $0-40
	MOVQ  t+0(FP), SI
	MOVQ  lanes+8(FP), AX
	MOVQ  bases+16(FP), BX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

loop:
	KMOVB     AX, K1
	VPMOVSXDQ Tally_Count(SI), Z2
	VPMOVSXDQ Tally_Figure(SI), Z3
	VPADDQ    Z2, Z0, K1, Z0
	VPMULLQ   (BX), Z2, Z2
	VPADDQ    Z3, Z2, Z2
	VPADDQ    Z2, Z1, K1, Z1
	ADDQ      $32, SI
	ADDQ      $64, BX
	SHRQ      $8, AX
	JNZ       loop
	ACROSS(VPADDQ, Z0, Y0, X0)
	ACROSS(VPADDQ, Z1, Y1, X1)
	VMOVQ     X0, readings+24(FP)
	VMOVQ     X1, sum+32(FP)
	VZEROUPPER
	RET

// EIGHTS repeats a step for CX numbers. AX is the offset, and K1 has those that are left.
#define EIGHTS(step) \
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

// ADD_UP has the sum so far in Z1, zeros in Z3, and sevens in Z4.
#define ADD_UP \
	VMOVDQU64.Z (DI)(AX*1), K1, Z0; \
	VALIGNQ     $7, Z3, Z0, Z5;     \
	VPADDQ      Z5, Z0, Z0;         \
	VALIGNQ     $6, Z3, Z0, Z5;     \
	VPADDQ      Z5, Z0, Z0;         \
	VALIGNQ     $4, Z3, Z0, Z5;     \
	VPADDQ      Z5, Z0, Z0;         \
	VPERMQ      Z0, Z4, Z5;         \
	VPADDQ      Z1, Z0, Z0;         \
	VPADDQ      Z5, Z1, Z1;         \
	VMOVDQU64   Z0, K1, (DI)(AX*1); \
	VPSRAQ      $63, Z0, Z5;        \
	VPTERNLOGQ  $0xf6, Z5, Z0, Z2   // Z2 | Z0 ^ Z5

// func addUpKernel(steps *int64, n int) (bits int64)
TEXT ·addUpKernel(SB), NOSPLIT, $0-24
	MOVQ         steps+0(FP), DI
	MOVQ         n+8(FP), CX
	VPXOR        Y1, Y1, Y1
	VPXOR        Y2, Y2, Y2
	VPXOR        Y3, Y3, Y3
	MOVL         $7, AX
	VPBROADCASTQ AX, Z4
	EIGHTS(ADD_UP)
	ACROSS(VPOR, Z2, Y2, X2)
	VMOVQ        X2, bits+16(FP)
	VZEROUPPER
	RET

#define ADD_MULTIPLES \
	VCVTQQ2PD.Z (SI)(AX*1), K1, Z0;     \
	VFMADD213PD (DI)(AX*1), Z1, K1, Z0; \
	VMOVUPD     Z0, K1, (DI)(AX*1)

// func addMultiplesKernel(dst *float64, v *int64, n int, factor float64)
TEXT ·addMultiplesKernel(SB), NOSPLIT, $0-32
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Z1
	EIGHTS(ADD_MULTIPLES)
	VZEROUPPER
	RET
