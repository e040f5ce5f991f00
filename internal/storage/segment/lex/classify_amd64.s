//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define BELOW_0  Y5
#define DIGIT_9  Y6
#define BELOW_A  Y7
#define LETTER_F Y8
#define LETTER_Z Y9
#define CASE_BIT Y10

// STORE writes the high bit of each byte of a vector to one half of a mask.
#define STORE(vector, mask, half) \
	VPMOVMSKB vector, AX; \
	MOVL      AX, (mask+4*half)(DI)

// HALF does 32 bytes. The comparisons are signed, so bytes above 127 are in no range.
// Y0 is the text, Y1 is the text with its case bits set, and Y2 marks the letters.
#define HALF(half) \
	VMOVDQU  (32*half)(SI), Y0;         \
	VPCMPGTB BELOW_0, Y0, Y3;           \
	VPCMPGTB DIGIT_9, Y0, Y4;           \
	VPANDN   Y3, Y4, Y3;                \
	STORE(Y3, chunk_digit, half);       \
	VPCMPEQB Y11, Y0, Y3;               \
	VPCMPEQB Y12, Y0, Y4;               \
	VPOR     Y3, Y4, Y3;                \
	VPCMPEQB Y13, Y0, Y4;               \
	VPOR     Y3, Y4, Y3;                \
	VPCMPEQB Y14, Y0, Y4;               \
	VPOR     Y3, Y4, Y3;                \
	VPOR     Y3, Y0, Y3;                \
	STORE(Y3, chunk_odd, half);         \
	VPOR     CASE_BIT, Y0, Y1;          \
	VPCMPGTB BELOW_A, Y1, Y2;           \
	VPCMPGTB LETTER_Z, Y1, Y4;          \
	VPANDN   Y2, Y4, Y2;                \
	VPCMPGTB LETTER_F, Y1, Y4;          \
	VPAND    Y2, Y4, Y3;                \
	STORE(Y3, chunk_otherLetter, half); \
	VPANDN   Y2, Y4, Y3;                \
	VPCMPEQB Y0, Y1, Y1;                \
	VPAND    Y3, Y1, Y4;                \
	STORE(Y4, chunk_lowerHex, half);    \
	VPANDN   Y3, Y1, Y4;                \
	STORE(Y4, chunk_upperHex, half);    \
	VPAND    CASE_BIT, Y2, Y2;          \
	VPOR     Y0, Y2, Y0;                \
	VMOVDQU  Y0, (32*half)(SI)

// func classifyByVectors(chunks *chunk, text *byte, count int, vectors *byte)
TEXT ·classifyByVectors(SB), NOSPLIT, $0-32
	MOVQ    chunks+0(FP), DI
	MOVQ    text+8(FP), SI
	MOVQ    count+16(FP), CX
	MOVQ    vectors+24(FP), DX
	VMOVDQU (DX), BELOW_0
	VMOVDQU 32(DX), DIGIT_9
	VMOVDQU 64(DX), BELOW_A
	VMOVDQU 96(DX), LETTER_F
	VMOVDQU 128(DX), LETTER_Z
	VMOVDQU 160(DX), CASE_BIT
	VMOVDQU 192(DX), Y11
	VMOVDQU 224(DX), Y12
	VMOVDQU 256(DX), Y13
	VMOVDQU 288(DX), Y14

next:
	HALF(0)
	HALF(1)
	ADDQ $const_chunkBytes, SI
	ADDQ $chunk__size, DI
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

// ODD sets a bit of AX for each odd one of 16 bytes.
#define ODD(from) \
	MOVOU    from, X0; \
	MOVO     X0, X1;   \
	MOVO     X0, X2;   \
	MOVO     X0, X3;   \
	MOVO     X0, X4;   \
	PCMPEQB  X11, X1;  \
	PCMPEQB  X12, X2;  \
	PCMPEQB  X13, X3;  \
	PCMPEQB  X14, X4;  \
	POR      X1, X0;   \
	POR      X3, X2;   \
	POR      X4, X0;   \
	POR      X2, X0;   \
	PMOVMSKB X0, AX

// func indexOddByVectors(text string, at int, vectors *byte) int
TEXT ·indexOddByVectors(SB), NOSPLIT, $0-40
	MOVQ  text_base+0(FP), SI
	MOVQ  text_len+8(FP), DX
	MOVQ  at+16(FP), DI
	MOVQ  vectors+24(FP), BX
	MOVOU 192(BX), X11
	MOVOU 224(BX), X12
	MOVOU 256(BX), X13
	MOVOU 288(BX), X14
	SUBQ  $16, DX

next:
	CMPQ  DI, DX
	JGT   last
	ODD((SI)(DI*1))
	TESTL AX, AX
	JNZ   found
	ADDQ  $16, DI
	JMP   next

last:
	// The last 16 bytes overlap those that were read. The bit after them stands for the end.
	ODD((SI)(DX*1))
	BTSL $16, AX
	MOVQ DI, CX
	SUBQ DX, CX
	SHRL CX, AX

found:
	BSFL AX, AX
	ADDQ DI, AX
	MOVQ AX, ret+32(FP)
	RET

// func scanByWideVectors(chunks *chunk, folded *byte, text string, vectors *byte)
TEXT ·scanByWideVectors(SB), NOSPLIT, $0-40
	MOVQ         chunks+0(FP), DI
	MOVQ         folded+8(FP), BX
	MOVQ         text_base+16(FP), SI
	MOVQ         text_len+24(FP), CX
	MOVQ         vectors+32(FP), DX
	VPBROADCASTB (DX), Z20
	VPBROADCASTB 32(DX), Z21
	VPBROADCASTB 64(DX), Z22
	VPBROADCASTB 96(DX), Z23
	VPBROADCASTB 128(DX), Z24
	VPBROADCASTB 160(DX), Z25
	VPBROADCASTB 192(DX), Z26
	VPBROADCASTB 224(DX), Z27
	VPBROADCASTB 256(DX), Z28
	VPBROADCASTB 288(DX), Z29
	MOVQ         $-1, R8
	MOVQ         $const_chunkBytes, R9

next:
	PREFETCHT0 512(SI)
	CMPQ       CX, R9
	JLT        last
	VMOVDQU64  (SI), Z16
	JMP        loaded

last:
	// This load takes zeros in place of the bytes past the text.
	BZHIQ      CX, R8, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (SI), K1, Z16

loaded:
	// Z16 is the text, and Z17 has its case bits set.
	VPORQ Z25, Z16, Z17

	VPCMPGTB Z20, Z16, K1
	VPCMPB   $2, Z21, Z16, K1, K1
	KMOVQ    K1, chunk_digit(DI)

	// K2 marks the letters, and K3 the hexadecimal ones.
	VPCMPGTB  Z22, Z17, K2
	VPCMPB    $2, Z24, Z17, K2, K2
	VPCMPGTB  Z23, Z17, K2, K1
	KMOVQ     K1, chunk_otherLetter(DI)
	KANDNQ    K2, K1, K3
	VPTESTMB  Z25, Z16, K3, K1
	KMOVQ     K1, chunk_lowerHex(DI)
	KANDNQ    K3, K1, K1
	KMOVQ     K1, chunk_upperHex(DI)
	VPBLENDMB Z17, Z16, K2, Z17
	VMOVDQU64 Z17, (BX)

	VPMOVB2M Z16, K1
	VPCMPEQB Z26, Z16, K2
	VPCMPEQB Z27, Z16, K3
	VPCMPEQB Z28, Z16, K4
	VPCMPEQB Z29, Z16, K5
	KORQ     K2, K1, K1
	KORQ     K4, K3, K3
	KORQ     K5, K1, K1
	KORQ     K3, K1, K1
	KMOVQ    K1, chunk_odd(DI)

	ADDQ R9, SI
	ADDQ R9, BX
	ADDQ $chunk__size, DI
	SUBQ R9, CX
	JGE  next

	VPXORQ    Z16, Z16, Z16
	VMOVDQU64 Z16, (BX)
	RET
