//go:build !purego

#include "textflag.h"

// Element i of this vector has only bit i set.
DATA bitOfElement<>+0(SB)/8, $0x0008000400020001
DATA bitOfElement<>+8(SB)/8, $0x0080004000200010
DATA bitOfElement<>+16(SB)/8, $0x0800040002000100
DATA bitOfElement<>+24(SB)/8, $0x8000400020001000
GLOBL bitOfElement<>(SB), RODATA|NOPTR, $32

// APPEND_BIT shifts 16 values left, and gives each its bit of one quarter of the word at SI.
#define APPEND_BIT(quarter, values) \
	VPBROADCASTW quarter(SI), Y4; \
	VPAND        Y8, Y4, Y4;      \
	VPCMPEQW     Y8, Y4, Y4;      \
	VPADDW       values, values, values; \
	VPSUBW       Y4, values, values

// STORE_FOUR widens the lowest four values of X5, adds the base and stores them.
#define STORE_FOUR(offset) \
	VPMOVZXWQ X5, Y4;     \
	VPADDQ    Y9, Y4, Y4; \
	VMOVDQU   Y4, offset(DI)

#define STORE_SIXTEEN(values) \
	VEXTRACTI128 $0, values, X5; \
	STORE_FOUR(0);               \
	VPSRLDQ      $8, X5, X5;     \
	STORE_FOUR(32);              \
	VEXTRACTI128 $1, values, X5; \
	STORE_FOUR(64);              \
	VPSRLDQ      $8, X5, X5;     \
	STORE_FOUR(96);              \
	ADDQ         $128, DI

// func unpackByVectors(lane *byte, width int, base uint64, out *Values)
//
// It builds the 64 values in Y0 to Y3, from their highest bit down.
TEXT ·unpackByVectors(SB), NOSPLIT, $0-32
	MOVQ         lane+0(FP), BX
	MOVQ         width+8(FP), CX
	MOVQ         base+16(FP), AX
	MOVQ         out+24(FP), DI
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9
	VMOVDQU      bitOfElement<>(SB), Y8
	VPXOR        Y0, Y0, Y0
	VPXOR        Y1, Y1, Y1
	VPXOR        Y2, Y2, Y2
	VPXOR        Y3, Y3, Y3
	LEAQ         (BX)(CX*8), SI

next:
	SUBQ $8, SI
	APPEND_BIT(0, Y0)
	APPEND_BIT(2, Y1)
	APPEND_BIT(4, Y2)
	APPEND_BIT(6, Y3)
	CMPQ SI, BX
	JA   next

	STORE_SIXTEEN(Y0)
	STORE_SIXTEEN(Y1)
	STORE_SIXTEEN(Y2)
	STORE_SIXTEEN(Y3)
	VZEROUPPER
	RET
