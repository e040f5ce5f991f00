//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These functions need only AVX2. They flip eight words of a lane about their diagonal by three exchanges of bits.

// The 32 bytes that start n words before the middle of this table are a mask of the first n words, for n from -16 to 16.
#define ONES(at) \
	DATA firstWords<>+(at)(SB)/8, $-1;    \
	DATA firstWords<>+(at+8)(SB)/8, $-1;  \
	DATA firstWords<>+(at+16)(SB)/8, $-1; \
	DATA firstWords<>+(at+24)(SB)/8, $-1
ONES(0)
ONES(32)
ONES(64)
ONES(96)
GLOBL firstWords<>(SB), RODATA|NOPTR, $288

#define VECTOR(name, a, b, c, d) \
	DATA name+0(SB)/8, $a;  \
	DATA name+8(SB)/8, $b;  \
	DATA name+16(SB)/8, $c; \
	DATA name+24(SB)/8, $d; \
	GLOBL name(SB), RODATA|NOPTR, $32
#define REPEATED(name, word) VECTOR(name, word, word, word, word)

REPEATED(lowFours<>, 0x0f0f0f0f0f0f0f0f)
REPEATED(lowTwos<>, 0x3333333333333333)
REPEATED(lowOnes<>, 0x5555555555555555)
REPEATED(diagonal<>, 0x8040201008040201)
REPEATED(sevens<>, 0x0007000700070007)
VECTOR(alternately<>, 0x400000000, 0x500000001, 0x600000002, 0x700000003)
VECTOR(counting<>, 0, 1, 2, 3)
VECTOR(eachEightTimes<>, 0, 0x0101010101010101, 0x0202020202020202, 0x0303030303030303)

// SET_WIDTH sets Y12 to Y15 to the words of a lane whose width, of up to 16, is in R11.
#define SET_WIDTH \
	LEAQ    firstWords<>+128(SB), AX; \
	LEAQ    (R11*8), DX;              \
	SUBQ    DX, AX;                   \
	VMOVDQU (AX), Y12;                \
	VMOVDQU 32(AX), Y13;              \
	VMOVDQU 64(AX), Y14;              \
	VMOVDQU 96(AX), Y15

#define EXCHANGE(distance, mask, low, high) \
	VPSRLQ $distance, low, Y8; \
	VPXOR  high, Y8, Y8;       \
	VPAND  mask(SB), Y8, Y8;   \
	VPXOR  Y8, high, high;     \
	VPSLLQ $distance, Y8, Y8;  \
	VPXOR  Y8, low, low

// FLIP turns eight words in two registers into a byte for each of the 64 values.
#define FLIP(a, b) \
	EXCHANGE(4, lowFours<>, a, b);     \
	VPERM2I128  $0x20, b, a, Y6;       \
	VPERM2I128  $0x31, b, a, Y7;       \
	EXCHANGE(2, lowTwos<>, Y6, Y7);    \
	VPUNPCKLQDQ Y7, Y6, a;             \
	VPUNPCKHQDQ Y7, Y6, b;             \
	EXCHANGE(1, lowOnes<>, a, b);      \
	VPUNPCKLBW  b, a, Y6;              \
	VPUNPCKHBW  b, a, Y7;              \
	VPUNPCKLWD  Y7, Y6, a;             \
	VPUNPCKHWD  Y7, Y6, b;             \
	VMOVDQU     alternately<>(SB), Y8; \
	VPERMD      a, Y8, a;              \
	VPERMD      b, Y8, b

// UNPACK sets Y0 and Y1 to the first 32 values of the lane at SI, and Y2 and Y3 to the others.
// Each pair has eight values in turn, which packing it undoes, as does PUT_IN_ORDER.
#define UNPACK \
	VPMASKMOVQ (SI), Y12, Y1;   \
	VPMASKMOVQ 32(SI), Y13, Y3; \
	FLIP(Y1, Y3);               \
	VPXOR      Y4, Y4, Y4;      \
	VPXOR      Y5, Y5, Y5;      \
	CMPQ       R11, $8;         \
	JLE        interleave;      \
	VPMASKMOVQ 64(SI), Y14, Y4; \
	VPMASKMOVQ 96(SI), Y15, Y5; \
	FLIP(Y4, Y5);               \
interleave: \
	VPUNPCKLBW Y4, Y1, Y0; \
	VPUNPCKHBW Y4, Y1, Y1; \
	VPUNPCKLBW Y5, Y3, Y2; \
	VPUNPCKHBW Y5, Y3, Y3

#define PUT_IN_ORDER(to) \
	VPERM2I128 $0x20, Y1, Y0, Y4; \
	VPERM2I128 $0x31, Y1, Y0, Y5; \
	VPERM2I128 $0x20, Y3, Y2, Y6; \
	VPERM2I128 $0x31, Y3, Y2, Y7; \
	VMOVDQU    Y4, (to);          \
	VMOVDQU    Y5, 32(to);        \
	VMOVDQU    Y6, 64(to);        \
	VMOVDQU    Y7, 96(to)

// EACH applies an instruction and its operand to Y0 to Y3.
#define EACH(DO, operand) \
	DO operand, Y0, Y0; \
	DO operand, Y1, Y1; \
	DO operand, Y2, Y2; \
	DO operand, Y3, Y3

// KEEP clears the bits of the mask at DI for which two registers have a byte of 0.
#define KEEP(low, high) \
	VPMOVMSKB low, AX;  \
	VPMOVMSKB high, DX; \
	SHLQ      $32, DX;  \
	ORQ       DX, AX;   \
	ANDQ      AX, (DI)

// ADVANCE goes on to the next lane and mask.
#define ADVANCE \
	ADDQ R8, SI; \
	ADDQ $8, DI; \
	DECQ CX

// SPREAD sets each 16 bits of a register to those of AX.
#define SPREAD(to) \
	VMOVQ        AX, X0; \
	VPBROADCASTW X0, to

// SPREAD_BITS gives each word of a register one of the lowest four bits of Y0's, and drops those. Y1 has ones, and Y2 zeros.
#define SPREAD_BITS(to) \
	VPSRLVQ counting<>(SB), Y0, to; \
	VPAND   Y1, to, to;             \
	VPSUBQ  to, Y2, to;             \
	VPSRLQ  $4, Y0, Y0

// func keepBetweenAVX2(data *byte, width, stride int, masks *uint64, lanes, low, span int)
TEXT ·keepBetweenAVX2(SB), NOSPLIT, $0-56
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), R11
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	SET_WIDTH
	MOVQ  span+48(FP), AX
	TESTQ AX, AX
	JZ    equal
	SPREAD(Y10)
	MOVQ  low+40(FP), AX
	SPREAD(Y9)
	VPXOR Y11, Y11, Y11

next:
	CMPQ (DI), $0
	JEQ  skip
	UNPACK
	EACH(VPSUBW, Y9)
	EACH(VPSUBUSW, Y10)
	EACH(VPCMPEQW, Y11)
	VPACKSSWB Y1, Y0, Y0
	VPACKSSWB Y3, Y2, Y2
	KEEP(Y0, Y2)

skip:
	ADVANCE
	JNZ next
	VZEROUPPER
	RET

	// One value is compared with the words as they lie.
equal:
	VPBROADCASTQ low+40(FP), Y0
	VPBROADCASTQ counting<>+8(SB), Y1
	VPXOR        Y2, Y2, Y2
	SPREAD_BITS(Y8)
	SPREAD_BITS(Y9)
	SPREAD_BITS(Y10)
	SPREAD_BITS(Y11)

nextEqual:
	MOVQ         (DI), BX
	TESTQ        BX, BX
	JZ           skipEqual
	VPMASKMOVQ   (SI), Y12, Y0
	VPMASKMOVQ   32(SI), Y13, Y1
	VPMASKMOVQ   64(SI), Y14, Y2
	VPMASKMOVQ   96(SI), Y15, Y3
	VPXOR        Y8, Y0, Y0
	VPXOR        Y9, Y1, Y1
	VPXOR        Y10, Y2, Y2
	VPXOR        Y11, Y3, Y3
	VPOR         Y1, Y0, Y0
	VPOR         Y3, Y2, Y2
	VPOR         Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPOR         X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPOR         X1, X0, X0
	VMOVQ        X0, AX
	ANDNQ        BX, AX, BX
	MOVQ         BX, (DI)

skipEqual:
	ADVANCE
	JNZ nextEqual
	VZEROUPPER
	RET

// FETCH puts byte i of X0 to X3 in place, from the set at R9. Their offsets are listed at R10.
#define FETCH(i) \
	MOVWLZX (2*i)(R10), AX;         \
	VPINSRB $i, (R9)(AX*1), X0, X0; \
	MOVWLZX (32+2*i)(R10), AX;      \
	VPINSRB $i, (R9)(AX*1), X1, X1; \
	MOVWLZX (64+2*i)(R10), AX;      \
	VPINSRB $i, (R9)(AX*1), X2, X2; \
	MOVWLZX (96+2*i)(R10), AX;      \
	VPINSRB $i, (R9)(AX*1), X3, X3

// BITS_OF sets a register to the bit that each value of a pair has in its byte of a set.
#define BITS_OF(a, b, to) \
	VPAND     sevens<>(SB), a, Y4; \
	VPAND     sevens<>(SB), b, Y5; \
	VPACKUSWB Y5, Y4, Y4;          \
	VMOVDQU   diagonal<>(SB), to;  \
	VPSHUFB   Y4, to, to

// func keepInAVX2(data *byte, width, stride int, masks *uint64, lanes, base int, set *uint64, pages int)
//
// It does without VPGATHERDD, which is slow on many of the processors that lack AVX-512.
TEXT ·keepInAVX2(SB), NOSPLIT, $128-64
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), R11
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	MOVQ set+48(FP), R9
	MOVQ SP, R10
	SET_WIDTH
	MOVQ base+40(FP), AX
	SPREAD(Y9)
	MOVQ pages+56(FP), AX
	SHLQ $10, AX
	DECQ AX
	SPREAD(Y10)

next:
	CMPQ (DI), $0
	JEQ  skip
	UNPACK
	EACH(VPADDW, Y9)
	EACH(VPMINUW, Y10) // A value outside the mask may lie past the set.
	BITS_OF(Y0, Y1, Y8)
	BITS_OF(Y2, Y3, Y11)
	EACH(VPSRLW, $3)
	PUT_IN_ORDER(R10)
	FETCH(0); FETCH(1); FETCH(2); FETCH(3); FETCH(4); FETCH(5); FETCH(6); FETCH(7)
	FETCH(8); FETCH(9); FETCH(10); FETCH(11); FETCH(12); FETCH(13); FETCH(14); FETCH(15)
	VINSERTI128 $1, X1, Y0, Y0
	VINSERTI128 $1, X3, Y2, Y2
	VPAND       Y8, Y0, Y0
	VPAND       Y11, Y2, Y2
	VPCMPEQB    Y8, Y0, Y0
	VPCMPEQB    Y11, Y2, Y2
	KEEP(Y0, Y2)

skip:
	ADVANCE
	JNZ next
	VZEROUPPER
	RET

// func listValuesAVX2(data *byte, width, stride int, masks *uint64, lanes, base int, out *uint16) (count int)
TEXT ·listValuesAVX2(SB), NOSPLIT, $128-64
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), R11
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	MOVQ out+48(FP), R9
	MOVQ SP, R10
	SET_WIDTH
	MOVQ base+40(FP), AX
	SPREAD(Y9)

next:
	MOVQ  (DI), BX
	TESTQ BX, BX
	JZ    skip
	UNPACK
	EACH(VPADDW, Y9)
	CMPQ  BX, $-1
	JNE   some
	PUT_IN_ORDER(R9)
	ADDQ  $128, R9
	JMP   skip

some:
	PUT_IN_ORDER(R10)

value:
	TZCNTQ  BX, AX
	MOVWLZX (R10)(AX*2), AX
	MOVW    AX, (R9)
	ADDQ    $2, R9
	BLSRQ   BX, BX
	JNZ     value

skip:
	ADVANCE
	JNZ  next
	SUBQ out+48(FP), R9
	SHRQ $1, R9
	MOVQ R9, count+56(FP)
	VZEROUPPER
	RET

// func getValueAVX2(data *byte, width, i int) uint64
//
// It starts with the last one to four words, and goes down four at a time.
TEXT ·getValueAVX2(SB), NOSPLIT, $0-32
	MOVQ       data+0(FP), SI
	MOVQ       width+8(FP), DX
	MOVQ       i+16(FP), AX
	NOTL       AX
	ANDL       $63, AX
	VMOVQ      AX, X1
	LEAQ       -1(DX), CX
	ANDQ       $-4, CX
	SUBQ       CX, DX
	NEGQ       DX
	LEAQ       firstWords<>+128(SB), AX
	VMOVDQU    (AX)(DX*8), Y0
	VPMASKMOVQ (SI)(CX*8), Y0, Y0
	XORL       AX, AX
	JMP        take

next:
	VMOVDQU (SI)(CX*8), Y0

take:
	VPSLLQ    X1, Y0, Y0
	VMOVMSKPD Y0, BX
	SHLQ      $4, AX
	ORQ       BX, AX
	SUBQ      $4, CX
	JNS       next
	MOVQ      AX, ret+24(FP)
	VZEROUPPER
	RET

// WIDEN sets Y0 to Y3 to sixteen of the values that are listed at R10.
#define WIDEN \
	VPMOVZXWQ (R10)(AX*2), Y0;   \
	VPMOVZXWQ 8(R10)(AX*2), Y1;  \
	VPMOVZXWQ 16(R10)(AX*2), Y2; \
	VPMOVZXWQ 24(R10)(AX*2), Y3

#define STORE_SIXTEEN \
	VMOVDQU Y0, (DI)(AX*8);   \
	VMOVDQU Y1, 32(DI)(AX*8); \
	VMOVDQU Y2, 64(DI)(AX*8); \
	VMOVDQU Y3, 96(DI)(AX*8); \
	ADDL    $16, AX;          \
	CMPL    AX, $64

// func unpackWideAVX2(data *byte, width int, base uint64, out *Values)
//
// It takes 16 bits of each value at a time. BX counts those that are done, and CX those that are left.
TEXT ·unpackWideAVX2(SB), NOSPLIT, $128-32
	MOVQ         data+0(FP), SI
	MOVQ         width+8(FP), CX
	MOVQ         out+24(FP), DI
	MOVQ         SP, R10
	VPBROADCASTQ base+16(FP), Y9
	XORL         BX, BX

next:
	MOVL    $16, R11
	CMPQ    CX, R11
	CMOVQLT CX, R11
	SET_WIDTH
	UNPACK
	PUT_IN_ORDER(R10)
	VMOVQ   BX, X10
	XORL    AX, AX
	TESTL   BX, BX
	JNZ     higher

lowest:
	WIDEN
	EACH(VPADDQ, Y9)
	STORE_SIXTEEN
	JB  lowest
	JMP advance

higher:
	WIDEN
	EACH(VPSLLQ, X10)
	VPADDQ (DI)(AX*8), Y0, Y0
	VPADDQ 32(DI)(AX*8), Y1, Y1
	VPADDQ 64(DI)(AX*8), Y2, Y2
	VPADDQ 96(DI)(AX*8), Y3, Y3
	STORE_SIXTEEN
	JB     higher

advance:
	ADDQ $128, SI
	ADDL $16, BX
	SUBQ $16, CX
	JG   next
	VZEROUPPER
	RET

// FAIL keeps in a register those of four values whose fractions fail, given the values' halves. Y8 to Y10 have the
// reciprocal, 32 bits each. Y14 and Y15 have the bounds with their highest bits flipped, since the comparison is signed.
#define FAIL(low, high, failed) \
	VPMULUDQ Y9, low, Y6;   \
	VPMULUDQ Y8, high, Y7;  \
	VPADDQ   Y7, Y6, Y6;    \
	VPSLLQ   $32, Y6, Y6;   \
	VPMULUDQ Y8, low, Y7;   \
	VPADDQ   Y7, Y6, Y6;    \
	VPMULUDQ Y10, high, Y7; \
	VPSUBQ   Y14, Y7, Y7;   \
	VPADDQ   Y7, Y6, Y6;    \
	VPCMPGTQ Y15, Y6, Y6;   \
	VPAND    Y6, failed, failed

// func passingFractions(f *Fractions, values *Values) (passed uint64)
TEXT ·passingFractions(SB), NOSPLIT, $0-24
	MOVQ         f+0(FP), R10
	MOVQ         values+8(FP), SI
	VPCMPEQQ     Y13, Y13, Y13
	VPSLLQ       $63, Y13, Y0
	VPBROADCASTQ Fractions_Low(R10), Y14
	VPBROADCASTQ Fractions_Span(R10), Y15
	VPXOR        Y0, Y14, Y14
	VPXOR        Y0, Y15, Y15
	MOVL         $56, CX

next:
	VMOVDQU (SI)(CX*8), Y0
	VMOVDQU 32(SI)(CX*8), Y1
	VPSRLQ  $32, Y0, Y2
	VPSRLQ  $32, Y1, Y3
	VMOVDQA Y13, Y4
	VMOVDQA Y13, Y5
	MOVQ    Fractions_Reciprocals(R10), AX
	MOVQ    (Fractions_Reciprocals+8)(R10), DX

reciprocal:
	VPBROADCASTD Reciprocal_first64(AX), Y8
	VPBROADCASTD (Reciprocal_first64+4)(AX), Y9
	VPBROADCASTD Reciprocal_next32(AX), Y10
	FAIL(Y0, Y2, Y4)
	FAIL(Y1, Y3, Y5)
	ADDQ         $Reciprocal__size, AX
	DECQ         DX
	JNZ          reciprocal

	VMOVMSKPD Y4, AX
	VMOVMSKPD Y5, DX
	SHLL      $4, DX
	ORL       DX, AX
	SHLQ      $8, BX
	ORQ       AX, BX
	SUBQ      $8, CX
	JNS       next
	NOTQ      BX
	MOVQ      BX, passed+16(FP)
	VZEROUPPER
	RET

// ADD_SHARE adds to sixteen rough fractions what 16 bits of their values bring. Y8 and Y9 have the two halves of those bits' factor.
#define ADD_SHARE(offset, sums) \
	VPMULLW  offset(R10), Y8, Y10; \
	VPMULHUW offset(R10), Y9, Y11; \
	VPADDW   Y10, sums, sums;      \
	VPADDW   Y11, sums, sums

// func keepRoughly(data *byte, width, stride int, masks *uint64, lanes int, reciprocals []roughReciprocal, span int)
//
// It lists the values on the stack, 16 bits of each at a time, up to R12. Y4 to Y7 get each value's least fraction.
TEXT ·keepRoughly(SB), 0, $512-72
	MOVQ data+0(FP), R13
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX

next:
	CMPQ (DI), $0
	JEQ  skip
	MOVQ R13, SI
	MOVQ width+8(FP), BX
	MOVQ SP, R12

unpack:
	MOVL    $16, R11
	CMPQ    BX, R11
	CMOVQLT BX, R11
	SET_WIDTH
	UNPACK
	VMOVDQU Y0, (R12)
	VMOVDQU Y1, 32(R12)
	VMOVDQU Y2, 64(R12)
	VMOVDQU Y3, 96(R12)
	ADDQ    $128, SI
	ADDQ    $128, R12
	SUBQ    $16, BX
	JG      unpack

	VPCMPEQW Y4, Y4, Y4
	VMOVDQA  Y4, Y5
	VMOVDQA  Y4, Y6
	VMOVDQA  Y4, Y7
	MOVQ     reciprocals_base+40(FP), AX
	MOVQ     reciprocals_len+48(FP), DX

reciprocal:
	VPBROADCASTD roughReciprocal_start(AX), Y0
	VMOVDQA      Y0, Y1
	VMOVDQA      Y0, Y2
	VMOVDQA      Y0, Y3
	LEAQ         roughReciprocal_factors(AX), BX
	MOVQ         SP, R10

share:
	VPBROADCASTD (BX), Y8
	VPBROADCASTD 4(BX), Y9
	ADD_SHARE(0, Y0)
	ADD_SHARE(32, Y1)
	ADD_SHARE(64, Y2)
	ADD_SHARE(96, Y3)
	ADDQ         $8, BX
	ADDQ         $128, R10
	CMPQ         R10, R12
	JB           share
	VPMINUW      Y0, Y4, Y4
	VPMINUW      Y1, Y5, Y5
	VPMINUW      Y2, Y6, Y6
	VPMINUW      Y3, Y7, Y7
	ADDQ         $roughReciprocal__size, AX
	DECQ         DX
	JNZ          reciprocal

	MOVQ      span+64(FP), AX
	SPREAD(Y8)
	VPXOR     Y9, Y9, Y9
	VPSUBUSW  Y8, Y4, Y0
	VPSUBUSW  Y8, Y5, Y1
	VPSUBUSW  Y8, Y6, Y2
	VPSUBUSW  Y8, Y7, Y3
	EACH(VPCMPEQW, Y9)
	VPACKSSWB Y1, Y0, Y0
	VPACKSSWB Y3, Y2, Y2
	KEEP(Y0, Y2)

skip:
	ADDQ stride+16(FP), R13
	ADDQ $8, DI
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

// LOAD_DIGIT loads the digit at the place DX, or the last if that lies past it, and goes on to the next place.
#define LOAD_DIGIT(to) \
	CMPQ    DX, R12;         \
	CMOVQGT R12, DX;         \
	MOVQ    SI, R14;         \
	CMPQ    DX, R9;          \
	CMOVQGE R10, R14;        \
	VMOVDQU (R14)(DX*1), to; \
	ADDQ    $32, DX

#define DIFFER(digit, wanted, differences) \
	VPXOR wanted, digit, Y4; \
	VPOR  Y4, differences, differences

// DIFFER_FOUR compares four digits with the first four that are wanted.
#define DIFFER_FOUR(a, b, c, d, differences) \
	VPXOR (R13), a, differences;     \
	DIFFER(b, 32(R13), differences); \
	DIFFER(c, 64(R13), differences); \
	DIFFER(d, 96(R13), differences)

// GATHER sets word i of Y4 to all the bits that the words of Yi have, for i up to 3.
#define GATHER \
	VPUNPCKLQDQ Y1, Y0, Y4;        \
	VPUNPCKHQDQ Y1, Y0, Y0;        \
	VPOR        Y4, Y0, Y0;        \
	VPUNPCKLQDQ Y3, Y2, Y4;        \
	VPUNPCKHQDQ Y3, Y2, Y2;        \
	VPOR        Y4, Y2, Y2;        \
	VPERM2I128  $0x21, Y2, Y0, Y4; \
	VPBLENDD    $0xf0, Y2, Y0, Y0; \
	VPOR        Y0, Y4, Y4

// func keepWithDigits(ids *IDs, digits *Digit, count, from, to int, masks *uint64, lanes int)
//
// Four digits nearly always rule out all 64 values at four places. Only where they do not are the places tried one by one.
// All places and sizes are in bytes: BX is the place, R11 their end, R12 the last digit's, R8 the size of the digits, and R9 that of the head.
// SI is the head, and R10 the tail less R9. X14 has the values that have differed at every place, and Y15 ones.
TEXT ·keepWithDigits(SB), NOSPLIT, $8-56
	MOVQ     ids+0(FP), AX
	MOVQ     (IDs_Head+Lanes_Data)(AX), SI
	MOVQ     (IDs_Head+Lanes_Width)(AX), R9
	SHLQ     $3, R9
	MOVQ     (IDs_Tail+Lanes_Data)(AX), R10
	SUBQ     R9, R10
	MOVQ     (IDs_Tail+Lanes_Width)(AX), R12
	LEAQ     -32(R9)(R12*8), R12
	MOVQ     digits+8(FP), R13
	MOVQ     count+16(FP), R8
	SHLQ     $5, R8
	MOVQ     to+32(FP), R11
	SHLQ     $5, R11
	MOVQ     masks+40(FP), DI
	MOVQ     lanes+48(FP), CX
	MOVQ     CX, left-8(SP)
	VPCMPEQQ Y15, Y15, Y15

next:
	CMPQ    (DI), $0
	JEQ     skip
	VMOVDQA X15, X14
	MOVQ    from+24(FP), BX
	SHLQ    $5, BX
	MOVQ    R11, CX
	CMPQ    R8, $128
	JB      onePlace

start:
	MOVQ BX, DX
	LOAD_DIGIT(Y9)
	LOAD_DIGIT(Y10)
	LOAD_DIGIT(Y11)

fourPlaces:
	VMOVDQA Y9, Y5
	VMOVDQA Y10, Y6
	VMOVDQA Y11, Y7
	LEAQ    192(BX), DX
	CMPQ    DX, R9
	JGE     pastHead
	VMOVDQU 96(SI)(BX*1), Y8
	VMOVDQU 128(SI)(BX*1), Y9
	VMOVDQU 160(SI)(BX*1), Y10
	VMOVDQU 192(SI)(BX*1), Y11
	JMP     compare

pastHead:
	LEAQ 96(BX), DX
	LOAD_DIGIT(Y8)
	LOAD_DIGIT(Y9)
	LOAD_DIGIT(Y10)
	LOAD_DIGIT(Y11)

compare:
	DIFFER_FOUR(Y5, Y6, Y7, Y8, Y0)
	DIFFER_FOUR(Y6, Y7, Y8, Y9, Y1)
	DIFFER_FOUR(Y7, Y8, Y9, Y10, Y2)
	DIFFER_FOUR(Y8, Y9, Y10, Y11, Y3)
	GATHER
	VPTEST Y15, Y4
	JCC    doubt
	ADDQ   $128, BX
	CMPQ   BX, R11
	JLT    fourPlaces
	JMP    keep

doubt:
	LEAQ    128(BX), CX
	CMPQ    CX, R11
	CMOVQGT R11, CX

	// This tries the places up to CX.
onePlace:
	VPXOR Y0, Y0, Y0
	MOVQ  BX, DX
	XORL  AX, AX

oneDigit:
	LOAD_DIGIT(Y1)
	DIFFER(Y1, (R13)(AX*1), Y0)
	ADDQ         $32, AX
	CMPQ         AX, R8
	JB           oneDigit
	VEXTRACTI128 $1, Y0, X1
	VPOR         X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPOR         X1, X0, X0
	VPAND        X0, X14, X14
	ADDQ         $32, BX
	CMPQ         BX, CX
	JLT          onePlace
	CMPQ         BX, R11
	JLT          start

keep:
	VMOVQ X14, AX
	NOTQ  AX
	ANDQ  AX, (DI)

skip:
	MOVQ ids+0(FP), AX
	ADDQ (IDs_Head+Lanes_Stride)(AX), SI
	ADDQ (IDs_Tail+Lanes_Stride)(AX), R10
	ADDQ $8, DI
	DECQ left-8(SP)
	JNZ  next
	VZEROUPPER
	RET

// APPEND_BIT doubles 32 digits, and adds to each its bit of the four bytes at an offset.
#define APPEND_BIT(offset, digits) \
	VPBROADCASTD offset(SI), Y6;         \
	VPSHUFB      Y14, Y6, Y6;            \
	VPAND        Y15, Y6, Y6;            \
	VPCMPEQB     Y15, Y6, Y6;            \
	VPADDB       digits, digits, digits; \
	VPSUBB       Y6, digits, digits

// STEP gives their next codes to the IDs whose code is in Y8. Y7 has that state's row of the table.
#define STEP(codes, digits, next) \
	VPCMPEQB Y8, codes, Y6;  \
	VPSHUFB  digits, Y7, Y9; \
	VPAND    Y9, Y6, Y6;     \
	VPOR     Y6, next, next

// func runMachine(m *Machine, codes *[LaneValues]uint8, data *byte, digits int)
TEXT ·runMachine(SB), NOSPLIT, $0-32
	MOVQ    m+0(FP), R13
	MOVQ    codes+8(FP), DI
	MOVQ    data+16(FP), SI
	MOVQ    digits+24(FP), CX
	VMOVDQU eachEightTimes<>(SB), Y14
	VMOVDQU diagonal<>(SB), Y15
	VPBROADCASTB X15, Y12
	VPSLLW  $4, Y12, Y13
	VMOVDQU (DI), Y0
	VMOVDQU 32(DI), Y1

digit:
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	APPEND_BIT(24, Y2); APPEND_BIT(16, Y2); APPEND_BIT(8, Y2); APPEND_BIT(0, Y2)
	APPEND_BIT(28, Y3); APPEND_BIT(20, Y3); APPEND_BIT(12, Y3); APPEND_BIT(4, Y3)
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y10, Y10, Y10
	LEAQ  Machine_next(R13), DX
	MOVQ  Machine_lastPage(R13), AX

page:
	VMOVDQA Y10, Y8
	MOVL    $8, BX

state:
	VBROADCASTI128 (DX), Y7
	STEP(Y0, Y2, Y4)
	STEP(Y1, Y3, Y5)
	VPADDB         Y13, Y8, Y8
	ADDQ           $16, DX
	DECL           BX
	JNZ            state
	VPADDB         Y12, Y10, Y10
	DECQ           AX
	JNS            page

	VMOVDQA Y4, Y0
	VMOVDQA Y5, Y1
	ADDQ    $32, SI
	DECQ    CX
	JNZ     digit
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	VZEROUPPER
	RET
