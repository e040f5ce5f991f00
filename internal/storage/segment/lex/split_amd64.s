//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func compress(partings []parting, text string, pattern, words *byte) (patternBytes, wordBytes int)
TEXT ·compress(SB), NOSPLIT, $0-72
	MOVQ         partings_base+0(FP), BX
	MOVQ         partings_len+8(FP), CX
	MOVQ         text_base+24(FP), SI
	MOVQ         pattern+40(FP), DI
	MOVQ         words+48(FP), DX
	MOVL         $const_SlotMark, AX
	VPBROADCASTB AX, Z20
	MOVL         $' ', AX
	VPBROADCASTB AX, Z21

next:
	MOVQ  parting_toPattern(BX), R8
	MOVQ  parting_toWords(BX), R9
	KMOVQ R8, K1
	KMOVQ parting_slots(BX), K2
	KMOVQ R9, K3
	KMOVQ parting_spaces(BX), K4

	// Only the bytes that are copied are loaded, so none past the text is.
	KANDNQ     K3, K4, K5
	KORQ       K1, K5, K5
	VMOVDQU8.Z (SI), K5, Z16

	VPBLENDMB   Z20, Z16, K2, Z17
	VPBLENDMB   Z21, Z16, K4, Z18
	VPCOMPRESSB Z17, K1, Z17
	VPCOMPRESSB Z18, K3, Z18
	VMOVDQU64   Z17, (DI)
	VMOVDQU64   Z18, (DX)
	POPCNTQ     R8, R8
	POPCNTQ     R9, R9
	ADDQ        R8, DI
	ADDQ        R9, DX
	ADDQ        $const_chunkBytes, SI
	ADDQ        $parting__size, BX
	DECQ        CX
	JNZ         next

	SUBQ pattern+40(FP), DI
	SUBQ words+48(FP), DX
	MOVQ DI, patternBytes+56(FP)
	MOVQ DX, wordBytes+64(FP)
	RET
