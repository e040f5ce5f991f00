//go:build !purego

#include "textflag.h"

// Bytes leave this state just if they end with the CRC of the others.
#define RIGHT_STATE 0xb798b438

// FOLD moves the 64 bytes at an offset, and folds them into Z0, whose CRC is that of the page so far.
#define FOLD(offset) \
	VMOVDQU64  offset(SI), Z2    \
	VMOVDQU64  Z2, offset(DI)    \
	VPCLMULQDQ $0x00, Z3, Z0, Z1 \
	VPCLMULQDQ $0x11, Z3, Z0, Z0 \
	VPTERNLOGQ $0x96, Z2, Z1, Z0

// func closeUpByVectors(pages *byte, count int, first int64) (right int)
TEXT ·closeUpByVectors(SB), NOSPLIT, $64-32
	MOVQ pages+0(FP), SI
	MOVQ SI, DI
	MOVQ count+8(FP), CX
	MOVQ first+16(FP), DX
	NOTL DX               // A CRC's state is its complement.
	XORQ BX, BX

	// These are the powers of x that move each half of 16 bytes on by 64, modulo the polynomial.
	MOVL       $0x740eef02, AX
	VMOVQ      AX, X3
	MOVL       $0x9e4addf8, AX
	VPINSRQ    $1, AX, X3, X3
	VSHUFI64X2 $0, Z3, Z3, Z3

page:
	VMOVDQU64 (SI), Z2
	VMOVDQU64 Z2, (DI)
	VMOVD     DX, X0
	VPXORQ    Z2, Z0, Z0
	FOLD(64)
	FOLD(128)
	FOLD(192)
	FOLD(256)
	FOLD(320)
	FOLD(384)
	FOLD(448)
	FOLD(512)
	FOLD(576)
	FOLD(640)
	FOLD(704)
	FOLD(768)
	FOLD(832)
	FOLD(896)
	FOLD(960)

	VMOVDQU64 Z0, (SP)
	XORL      AX, AX
	CRC32Q    0(SP), AX
	CRC32Q    8(SP), AX
	CRC32Q    16(SP), AX
	CRC32Q    24(SP), AX
	CRC32Q    32(SP), AX
	CRC32Q    40(SP), AX
	CRC32Q    48(SP), AX
	CRC32Q    56(SP), AX

	CMPL AX, $RIGHT_STATE
	JNE  done
	ADDQ $1024, SI
	ADDQ $1020, DI
	DECL DX
	INCQ BX
	CMPQ BX, CX
	JLT  page

done:
	VZEROUPPER
	MOVQ BX, right+24(FP)
	RET

// func fourAreRight(pages *byte, first int64) bool
TEXT ·fourAreRight(SB), NOSPLIT, $0-17
	MOVQ pages+0(FP), SI
	LEAQ 1024(SI), DI
	MOVQ first+8(FP), AX
	NOTL AX
	LEAL -1(AX), BX
	LEAL -2(AX), CX
	LEAL -3(AX), DX

next:
	CRC32Q (SI), AX
	CRC32Q 1024(SI), BX
	CRC32Q 2048(SI), CX
	CRC32Q 3072(SI), DX
	ADDQ   $8, SI
	CMPQ   SI, DI
	JB     next

	XORL  AX, BX
	XORL  AX, CX
	XORL  AX, DX
	XORL  $RIGHT_STATE, AX
	ORL   BX, AX
	ORL   CX, AX
	ORL   DX, AX
	SETEQ ret+16(FP)
	RET
