//go:build !purego

#include "textflag.h"

// func prefetch(data []byte)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX

next:
	PREFETCHT1 (SI)
	PREFETCHT1 64(SI)
	ADDQ       $128, SI
	CMPQ       SI, CX
	JB         next
	RET
