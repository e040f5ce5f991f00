//go:build !purego

#include "textflag.h"

// func Prefetch(data []byte)
TEXT ·Prefetch(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

next:
	PREFETCHT1 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JB         next
	RET

// func PrefetchEach(data []byte, size, stride int, masks []uint64)
TEXT ·PrefetchEach(SB), NOSPLIT, $0-64
	MOVQ data_base+0(FP), SI
	MOVQ size+24(FP), R8
	MOVQ stride+32(FP), R9
	MOVQ masks_base+40(FP), DI
	MOVQ masks_len+48(FP), CX
	JMP  test

part:
	CMPQ       (DI), $0
	JEQ        skip
	PREFETCHT1 -1(SI)(R8*1)
	XORL       AX, AX

line:
	PREFETCHT1 (SI)(AX*1)
	ADDQ       $64, AX
	CMPQ       AX, R8
	JB         line

skip:
	ADDQ R9, SI
	ADDQ $8, DI

test:
	DECQ CX
	JNS  part
	RET
