#include "go_asm.h"
#include "textflag.h"

// The kernels in AVX-512. kernels.go says what each does. A row is four vectors. Those that use only the
// registers from Z16 on need no VZEROUPPER.

// EACH applies a macro to the offset of each quarter of a row, and to its registers.
#define EACH(do) do(0, Z16, Z20, Z24, Z28); do(64, Z17, Z21, Z25, Z29); do(128, Z18, Z22, Z26, Z30); do(192, Z19, Z23, Z27, Z31)

#define LOAD(at, cells, sum, count, key) \
	VMOVDQU32 (tally_cells+at)(DI), cells; \
	VMOVDQU32 (tally_sum+at)(DI), sum;     \
	VMOVDQU32 (tally_count+at)(DI), count

#define LOAD_KEY(at, cells, sum, count, key) VMOVDQU32 (tally_key+at)(DI), key
#define STORE_KEY(at, cells, sum, count, key) VMOVDQU32 key, (tally_key+at)(DI)

// ADD adds some cells. Z0 is all ones.
#define ADD(cells, sum, count) \
	VPADDD  cells, sum, sum; \
	VPMINUD Z0, cells, Z4;   \
	VPADDD  Z4, count, count

// RAISE raises a key. Z1 is -1 where keys are negated, and Z2 the tag less that.
#define RAISE(cells, key) \
	VPTESTMD cells, cells, K2; \
	VPXORD   Z1, cells, Z4;    \
	VPADDD   Z2, Z4, Z4;       \
	VPMAXUD  Z4, key, K2, key

#define ADD_CELLS(at, cells, sum, count, key) ADD(cells, sum, count)
#define RAISE_CELLS(at, cells, sum, count, key) RAISE(cells, key)

#define ADD_REST(at, cells, sum, count, key) \
	VMOVDQU32 (tally_rest+at)(DI), Z5; \
	ADD(Z5, sum, count)

#define RAISE_REST(at, cells, sum, count, key) \
	VMOVDQU32 (tally_rest+at)(DI), Z5; \
	RAISE(Z5, key)

// CHANGE adds the next changes, which begin so many after DX, to the lanes of a quarter of the mask.
#define CHANGE(at, first, cells) \
	KMOVW       (at/32)(SI), K1;   \
	VMOVDQU32   first, Z5;         \
	VPEXPANDD.Z Z5, K1, Z5;        \
	VPADDD      Z5, cells, cells

#define KEEP_CELLS(at, cells, sum, count, key) \
	VMOVDQU32 cells, (tally_cells+at)(DI); \
	VMOVDQU32 cells, (tally_rest+at)(DI)

// CLOSE splits the rest of the row by the offset in Z6, and closes the bucket. It leaves the early cells in
// place of the row's, and enters the lanes' bits in AX and BX.
#define CLOSE(at, cells, sum, count, key) \
	VPTESTMD    cells, cells, K2;                  \
	KMOVW       K2, R12;                           \
	SHLQ        $(at/4), R12;                      \
	ORQ         R12, AX;                           \
	VMOVDQU32   (tally_rest+at)(DI), Z5;           \
	VPCMPGTD    at(R11), Z6, K1;                   \
	VMOVDQA32.Z Z5, K1, cells;                     \
	VPXORD      cells, Z5, Z5;                     \
	VMOVDQU32   Z5, (tally_rest+at)(DI);           \
	VPTESTMD    Z5, Z5, K2;                        \
	KMOVW       K2, R12;                           \
	SHLQ        $(at/4), R12;                      \
	ORQ         R12, BX;                           \
	ADD(cells, sum, count);                        \
	VPSUBD      (tally_lastSum+at)(DI), sum, Z4;   \
	VPSUBD      (tally_lastCount+at)(DI), count, Z5; \
	VMOVDQU32   Z4, (tally_bucketSum+at)(DI);      \
	VMOVDQU32   Z5, (tally_bucketCount+at)(DI);    \
	VMOVDQU32   sum, (tally_sum+at)(DI);           \
	VMOVDQU32   sum, (tally_lastSum+at)(DI);       \
	VMOVDQU32   count, (tally_count+at)(DI);       \
	VMOVDQU32   count, (tally_lastCount+at)(DI)

// func advanceKernel(t *tally, m *move) (changes int, present, late uint64)
TEXT ·advanceKernel(SB), NOSPLIT, $0-40
	MOVQ         t+0(FP), DI
	MOVQ         m+8(FP), R8
	MOVQ         move_masks(R8), SI
	MOVQ         move_stride(R8), R9
	MOVQ         move_changes(R8), DX
	MOVQ         move_rows(R8), CX
	MOVL         move_sign(R8), R10
	MOVL         $1, AX
	VPBROADCASTD AX, Z0
	EACH(LOAD)
	TESTL        R10, R10
	JZ           begin
	EACH(LOAD_KEY)
	VPBROADCASTD R10, Z1
	VPSRAD       $31, Z1, Z1
	VPBROADCASTD move_tag(R8), Z2
	VPSUBD       Z1, Z2, Z2
	VPBROADCASTD move_step(R8), Z3
	TESTQ        CX, CX
	JZ           edge
	EACH(RAISE_REST)
	VPADDD       Z3, Z2, Z2

begin:
	TESTQ CX, CX
	JZ    edge
	EACH(ADD_REST)

row:
	MOVQ    (SI), AX
	MOVWLZX AX, BX
	POPCNTL BX, BX
	POPCNTL AX, R11
	MOVQ    AX, R12
	SHLQ    $16, R12
	POPCNTQ R12, R12
	POPCNTQ AX, AX
	CHANGE(0, (DX), Z16)
	CHANGE(64, (DX)(BX*4), Z17)
	CHANGE(128, (DX)(R11*4), Z18)
	CHANGE(192, (DX)(R12*4), Z19)
	LEAQ    (DX)(AX*4), DX
	ADDQ    R9, SI
	DECQ    CX
	JZ      decoded
	EACH(ADD_CELLS)
	TESTL   R10, R10
	JZ      row
	EACH(RAISE_CELLS)
	VPADDD  Z3, Z2, Z2
	JMP     row

decoded:
	EACH(KEEP_CELLS)

edge:
	VPBROADCASTD move_offset(R8), Z6
	MOVQ         move_phases(R8), R11
	XORL         AX, AX
	XORL         BX, BX
	EACH(CLOSE)
	TESTL        R10, R10
	JZ           done
	EACH(RAISE_CELLS)
	EACH(STORE_KEY)

done:
	SUBQ move_changes(R8), DX
	SHRQ $2, DX
	MOVQ DX, changes+16(FP)
	MOVQ AX, present+24(FP)
	MOVQ BX, late+32(FP)
	VZEROUPPER
	RET

#define ONE 0x3ff0000000000000

// BEGIN takes the figures in AX and the lanes in R10, and starts at the first eight that have a lane.
// R12 is 0 if the power is 1.
#define BEGIN \
	MOVQ         figures_cells(AX), SI;                   \
	MOVQ         figures_counts(AX), DX;                  \
	MOVQ         (figures_scale+scale_base)(AX), R9;      \
	VBROADCASTSD (figures_scale+scale_factor)(AX), Z16;   \
	VBROADCASTSD (figures_scale+scale_power)(AX), Z17;    \
	MOVQ         $ONE, R12;                               \
	SUBQ         (figures_scale+scale_power)(AX), R12;    \
	TZCNTQ       R10, BX;                                 \
	ANDQ         $56, BX;                                 \
	SHRXQ        BX, R10, R10

// COUNT adds the counts of the next eight lanes. It leaves them in Z18, and in K1 the lanes that have a reading.
#define COUNT \
	KMOVB     R10, K1;             \
	VMOVDQU32 (DX)(BX*4), Y18;     \
	VPTESTMD  Y18, Y18, K1, K1;    \
	VCVTDQ2PD Y18, Z18;            \
	VMOVUPD   (R8)(BX*8), Z19;     \
	VADDPD    Z18, Z19, K1, Z19;   \
	VMOVUPD   Z19, (R8)(BX*8)

// JOIN turns the cells in Z20, with their bases, into values, and joins those with the table's.
#define JOIN(op, whole) \
	VMULPD  Z16, Z20, Z20;     \
	TESTQ   R12, R12;          \
	JZ      whole;             \
	VDIVPD  Z17, Z20, Z20;     \
whole:                         \
	VMOVUPD (DI)(BX*8), Z19;   \
	op;                        \
	VMOVUPD Z19, (DI)(BX*8)

#define PLUS VADDPD Z19, Z20, K1, Z19
#define LESSER VMINPD Z19, Z20, K1, Z19
#define GREATER VMAXPD Z19, Z20, K1, Z19
#define LATER VMOVAPD Z20, K1, Z19

// NEXT goes on with a loop until no lane is left.
#define NEXT(loop) \
	ADDQ $8, BX;  \
	SHRQ $8, R10; \
	JNZ  loop;    \
	RET

// func emitWideKernel(values, counts *float64, f *figures, lanes uint64, stat int)
TEXT ·emitWideKernel(SB), NOSPLIT, $0-40
	MOVQ values+0(FP), DI
	MOVQ counts+8(FP), R8
	MOVQ f+16(FP), AX
	MOVQ lanes+24(FP), R10
	BEGIN
	MOVQ stat+32(FP), CX
	CMPQ CX, $const_Sum
	JEQ  sum
	JB   count
	CMPQ CX, $const_Min
	JEQ  least

greatest:
	COUNT
	VCVTDQ2PD (SI)(BX*4), Z20
	VADDPD    (R9)(BX*8), Z20, Z20
	JOIN(GREATER, wholeGreatest)
	NEXT(greatest)

least:
	COUNT
	VPABSD    (SI)(BX*4), Y20
	VCVTDQ2PD Y20, Z20
	VADDPD    (R9)(BX*8), Z20, Z20
	JOIN(LESSER, wholeLeast)
	NEXT(least)

sum:
	COUNT
	VCVTDQ2PD (SI)(BX*4), Z20
	VMULPD    (R9)(BX*8), Z18, Z18
	VADDPD    Z18, Z20, Z20
	JOIN(PLUS, wholeSum)
	NEXT(sum)

count:
	COUNT
	NEXT(count)

// func emitLastKernel(values, counts *float64, times *int64, f *figures, lanes uint64)
TEXT ·emitLastKernel(SB), NOSPLIT, $0-40
	MOVQ         values+0(FP), DI
	MOVQ         counts+8(FP), R8
	MOVQ         times+16(FP), R11
	MOVQ         f+24(FP), AX
	MOVQ         lanes+32(FP), R10
	BEGIN
	VPBROADCASTQ figures_start(AX), Z21
	VPBROADCASTQ figures_width(AX), Z22
	MOVQ         figures_times(AX), CX

last:
	COUNT
	VPMOVZXDQ (SI)(BX*4), Z20
	VPSRLQ    $const_cellBits, Z20, Z23
	VPMULUDQ  Z22, Z23, Z23
	VPMOVSXDQ (CX)(BX*4), Z24
	VPADDQ    Z21, Z24, Z24
	VPADDQ    Z24, Z23, Z23
	VMOVDQU64 (R11)(BX*8), Z24
	VPCMPQ    $5, Z24, Z23, K1, K1               // not earlier than the table's
	VMOVDQA64 Z23, K1, Z24
	VMOVDQU64 Z24, (R11)(BX*8)
	VPSLLQ    $(64-const_cellBits), Z20, Z20
	VPSRLQ    $(64-const_cellBits), Z20, Z20
	VCVTQQ2PD Z20, Z20
	VADDPD    (R9)(BX*8), Z20, Z20
	JOIN(LATER, whole)
	NEXT(last)

// PACK writes the next quarter's lanes at DI, and perhaps other numbers after them.
#define PACK(at) \
	KMOVW         AX, K1;        \
	VMOVDQU32     at(SI), Z16;   \
	VPCOMPRESSD.Z Z16, K1, Z16;  \
	VMOVDQU32     Z16, (DI);     \
	MOVWLZX       AX, BX;        \
	POPCNTL       BX, BX;        \
	LEAQ          (DI)(BX*4), DI; \
	SHRQ          $16, AX

// func packKernel(dst, src *row, lanes uint64)
TEXT ·packKernel(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ lanes+16(FP), AX
	PACK(0)
	PACK(64)
	PACK(128)
	PACK(192)
	RET

// func packBitsKernel(src, lanes uint64) uint64
TEXT ·packBitsKernel(SB), NOSPLIT, $0-24
	MOVQ  src+0(FP), AX
	PEXTQ lanes+8(FP), AX, AX
	MOVQ  AX, ret+16(FP)
	RET
