//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define REPEAT(value, to) \
	MOVL         $(value), AX \
	VPBROADCASTD AX, to

// APPEND adds the spans that K2 picks. They start at Z16.
#define APPEND(ends) \
	VMOVDQA32   Z16, Z20         \
	VPCOMPRESSD Z20, K2, Z20     \
	VPCOMPRESSD ends, K2, ends   \
	VMOVDQU32   Z20, (SI)(DX*4)  \
	VMOVDQU32   ends, (DI)(DX*4) \
	KMOVW       K2, AX           \
	POPCNTL     AX, AX           \
	ADDQ        AX, DX

// VPCMPUD $MORE, b, a finds where a > b.
#define EQUAL 0
#define AT_LEAST 5
#define MORE 6

// func findByVectors(s *spans, starts, ends, classes *uint32, words int) (count int)
TEXT ·findByVectors(SB), NOSPLIT, $0-48
	MOVQ s+0(FP), DI
	MOVQ spans_starts(DI), SI
	MOVQ spans_ends(DI), DI
	MOVQ starts+8(FP), R8
	MOVQ ends+16(FP), R9
	MOVQ classes+24(FP), R10
	MOVQ words+32(FP), CX
	XORL BX, BX
	XORL DX, DX
	MOVL $-1, R11
	REPEAT(const_digitClass, Z24)
	REPEAT(const_characters, Z25)
	REPEAT(const_joinedClass, Z26)
	REPEAT(const_minNumberBytes, Z27)
	REPEAT(const_minWordBytes, Z28)
	REPEAT(const_minPairDigits, Z29)
	REPEAT(1, Z30)

next:
	// K6 has the words, and K7 those that another follows.
	MOVL    $17, AX
	CMPQ    CX, AX
	CMOVQLT CX, AX
	BZHIL   AX, R11, AX
	KMOVW   AX, K6
	SHRL    $1, AX
	KMOVW   AX, K7

	// K3 has the numbers.
	VMOVDQU32 (R8)(BX*4), Z16
	VMOVDQU32 (R9)(BX*4), Z17
	VMOVDQU32 (R10)(BX*4), Z18
	VPANDD    Z25, Z18, Z19
	VPCMPUD   $EQUAL, Z24, Z19, K6, K3

	// Pairs
	KANDW     K7, K3, K2
	VPTESTMD  Z26, Z18, K2, K2
	VPANDD    4(R10)(BX*4), Z25, Z19
	VPCMPUD   $EQUAL, Z24, Z19, K2, K2
	VPADDD    Z30, Z17, Z19
	VPCMPUD   $EQUAL, 4(R8)(BX*4), Z19, K2, K2
	VMOVDQU32 4(R9)(BX*4), Z21
	VPSUBD    Z16, Z21, Z19
	VPCMPUD   $MORE, Z29, Z19, K2, K2
	APPEND(Z21)

	// Single words
	VPSUBD   Z16, Z17, Z19
	VPCMPUD  $AT_LEAST, Z27, Z19, K3, K3
	VPTESTMD Z24, Z18, K6, K2
	VPCMPUD  $AT_LEAST, Z28, Z19, K2, K2
	KORW     K3, K2, K2
	APPEND(Z17)

	ADDQ $16, BX
	SUBQ $16, CX
	JGT  next
	MOVQ DX, count+40(FP)
	RET
