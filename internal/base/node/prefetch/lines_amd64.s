#include "textflag.h"

// It asks for the second-level cache. Of a burst of requests for the first, an AMD EPYC drops about a third (journal/the-peaks-cpu.md).
//
// func lines(p unsafe.Pointer, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET
