#include "textflag.h"

// func prefetchRange(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ  byteCount+8(FP), CX
	TESTQ CX, CX
	JZ    done
	MOVQ  start+0(FP), AX
	ADDQ  AX, CX
	ANDQ  $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JB         loop

done:
	RET
