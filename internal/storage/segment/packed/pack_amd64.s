//go:build !purego

#include "textflag.h"

// lowest picks the lowest byte of each word of two vectors, four times over.
DATA lowest<>+0(SB)/8, $0x3830282018100800
DATA lowest<>+8(SB)/8, $0x7870686058504840
GLOBL lowest<>(SB), RODATA|NOPTR, $16

// PICK sets a vector to one byte of each of sixteen values, those that Z24 picks, four times over.
#define PICK(low, high, bytes) \
	VMOVDQA64 Z24, bytes; \
	VPERMI2B  high, low, bytes

// BIT writes the high bit of each byte of Z26 as one word of the lane, and moves the next bit up.
#define BIT(word) \
	VPMOVB2M Z26, K1;         \
	KMOVQ    K1, (8*word)(DI); \
	VPADDB   Z26, Z26, Z26

// func packLane(values *uint64, base uint64, width int, out *byte)
TEXT ·packLane(SB), NOSPLIT, $0-32
	MOVQ            values+0(FP), SI
	VPBROADCASTQ    base+8(FP), Z25
	MOVQ            width+16(FP), CX
	MOVQ            out+24(FP), DI
	VMOVDQU64       (SI), Z16
	VMOVDQU64       64(SI), Z17
	VMOVDQU64       128(SI), Z18
	VMOVDQU64       192(SI), Z19
	VMOVDQU64       256(SI), Z20
	VMOVDQU64       320(SI), Z21
	VMOVDQU64       384(SI), Z22
	VMOVDQU64       448(SI), Z23
	VPSUBQ          Z25, Z16, Z16
	VPSUBQ          Z25, Z17, Z17
	VPSUBQ          Z25, Z18, Z18
	VPSUBQ          Z25, Z19, Z19
	VPSUBQ          Z25, Z20, Z20
	VPSUBQ          Z25, Z21, Z21
	VPSUBQ          Z25, Z22, Z22
	VPSUBQ          Z25, Z23, Z23
	VBROADCASTI32X4 lowest<>(SB), Z24
	MOVL            $1, AX
	VPBROADCASTB    AX, Z25

next:
	PICK(Z16, Z17, Z26)
	PICK(Z18, Z19, Z27)
	PICK(Z20, Z21, Z28)
	PICK(Z22, Z23, Z29)
	VINSERTI32X4 $1, X27, Z26, Z26
	VINSERTI32X4 $2, X28, Z26, Z26
	VINSERTI32X4 $3, X29, Z26, Z26
	BIT(7)
	BIT(6)
	BIT(5)
	BIT(4)
	BIT(3)
	BIT(2)
	BIT(1)
	BIT(0)
	VPADDB       Z25, Z24, Z24
	ADDQ         $64, DI
	SUBQ         $8, CX
	JGT          next
	RET

// func boundsOfEights(values *uint64, eights int, least, greatest *[8]uint64)
TEXT ·boundsOfEights(SB), NOSPLIT, $0-32
	MOVQ      values+0(FP), SI
	MOVQ      eights+8(FP), CX
	VMOVDQU64 (SI), Z16
	VMOVDQA64 Z16, Z17

next:
	VPMINUQ (SI), Z16, Z16
	VPMAXUQ (SI), Z17, Z17
	ADDQ    $64, SI
	DECQ    CX
	JNZ     next
	MOVQ    least+16(FP), DI
	VMOVDQU64 Z16, (DI)
	MOVQ    greatest+24(FP), DI
	VMOVDQU64 Z17, (DI)
	RET
