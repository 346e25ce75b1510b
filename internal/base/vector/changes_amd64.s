#include "go_asm.h"
#include "textflag.h"

// PLACES sets SI and BX to where the wanted hour at R9 begins and ends, among the hours of a day. It spoils AX and CX.
#define PLACES(day) \
	MOVL    ChangedDay_Row(day), CX;   \
	MOVQ    ChangedHour_Hour(R9), AX;  \
	IMULQ   CX, AX;                    \
	MOVQ    AX, SI;                    \
	SUBQ    CX, SI;                    \
	CMOVQCS AX, SI;                    \
	MOVQ    ChangedDay_Ends(day), BX;  \
	MOVL    ChangedDay_Bits(day), CX;  \
	BZHIQ   CX, (BX)(SI*1), SI;        \
	BZHIQ   CX, (BX)(AX*1), BX;        \
	TESTQ   AX, AX;                    \
	CMOVLEQ ChangedDay_Begin(day), SI

// ASK asks memory for that hour.
#define ASK(day) \
	PLACES(day);                          \
	MOVQ       ChangedDay_Hours(day), AX; \
	PREFETCHT0 (AX)(SI*1);                \
	PREFETCHT0 64(AX)(SI*1);              \
	PREFETCHT0 (AX)(BX*1)

// func changeSumKernel(c *ChangeSum) (sound bool)
TEXT ·changeSumKernel(SB), NOSPLIT, $16-9
	MOVQ   c+0(FP), R15
	MOVB   $0, sound+8(FP)
	LEAQ   ChangeSum_waiting(R15), R8              // the day in hand
	IMUL3Q $ChangedDay__size, ChangeSum_n(R15), AX
	ADDQ   R8, AX
	MOVQ   AX, lastDay-8(SP)
	IMUL3Q $ChangedHour__size, (ChangeSum_wanted+8)(R15), AX
	ADDQ   ChangeSum_wanted(R15), AX
	MOVQ   AX, lastHour-16(SP)
	MOVQ   R8, R10                                 // the day that memory is asked for
	MOVQ   ChangeSum_ahead(R15), DX
	MOVQ   ChangeSum_slotBits(R15), R13

firstDays:
	MOVQ ChangeSum_wanted(R15), R9

firstHours:
	ASK(R10)
	ADDQ $ChangedHour__size, R9
	CMPQ R9, lastHour-16(SP)
	JB   firstHours
	ADDQ $ChangedDay__size, R10
	CMPQ R10, lastDay-8(SP)
	JAE  day
	DECQ DX
	JG   firstDays

day:
	MOVQ         ChangeSum_wanted(R15), R9
	MOVQ         ChangeSum_sums(R15), R14
	MOVL         ChangedDay_Factor(R8), R12
	VPBROADCASTD R12, Z5

hour:
	CMPQ R10, lastDay-8(SP)
	JAE  asked
	ASK(R10)

asked:
	PLACES(R8)
	CMPQ    SI, BX
	JEQ     next
	CMPL    BX, ChangedDay_Size(R8)
	JA      done
	ADDQ    ChangedDay_Hours(R8), SI
	ADDQ    ChangedDay_Hours(R8), BX // the end
	CMPQ    SI, BX
	JA      done
	MOVBLZX (SI), AX
	MOVL    AX, DX
	ANDL    $31, DX                  // the width
	MOVQ    ChangeSum_coded(R15), R11
	IMULQ   DX, R11
	LEAQ    2(SI)(R11*1), R11        // the jumps
	CMPL    DX, $const_widestPacked
	JA      done
	CMPQ    R11, BX
	JA      done

	LEAQ         ·changeCodes(SB), CX
	VPBROADCASTD (CX)(AX*8), Z3
	VPBROADCASTD 4(CX)(AX*8), Z4
	IMUL3Q       $changeUnpacker__size, DX, AX
	LEAQ         ·changeUnpackers(SB), CX
	VMOVDQU64    changeUnpacker_bytes(CX)(AX*1), Z1
	VMOVDQU64    changeUnpacker_shifts(CX)(AX*1), Z2
	MOVBLZX      1(SI), CX                           // the size of a jump
	MOVQ         ChangedHour_Slots(R9), AX
	LEAQ         (R14)(AX*4), AX
	MOVQ         R14, DI

codes:
	VPERMB    2(SI), Z1, Z0
	VPSRLVD   Z2, Z0, Z0
	VPANDD    Z3, Z0, Z0
	VPADDD    Z4, Z0, Z0
	VPMULLD   Z5, Z0, Z0
	VPADDD    (DI), Z0, Z0
	VMOVDQU32 Z0, (DI)
	LEAQ      (SI)(DX*2), SI
	ADDQ      $64, DI
	CMPQ      DI, AX
	JB        codes

	CMPQ   R11, BX
	JAE    next
	CMPL   CX, $1
	ADCL   $0, CX      // at least 1
	IMUL3L $-8, CX, SI // the bits to spare, as shifts take them

jump:
	SHLXQ SI, (R11), AX
	SARXQ SI, AX, AX
	BZHIQ R13, AX, DX
	SARXQ R13, AX, AX
	IMULL R12, AX
	ADDL  AX, (R14)(DX*4)
	ADDQ  CX, R11
	CMPQ  R11, BX
	JB    jump

next:
	MOVQ ChangeSum_stride(R15), AX
	LEAQ (R14)(AX*4), R14
	ADDQ $ChangedHour__size, R9
	CMPQ R9, lastHour-16(SP)
	JB   hour
	ADDQ $ChangedDay__size, R10
	ADDQ $ChangedDay__size, R8
	CMPQ R8, lastDay-8(SP)
	JB   day
	MOVB $1, sound+8(FP)

done:
	VZEROUPPER
	RET
