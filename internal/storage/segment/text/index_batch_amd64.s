//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// This follows batch.chooseFor step by step. Each vector has 64 bits for each of eight tokens, and a mask stands for each branch.

#define NUMBER(name, value) \
	DATA  name<>(SB)/8, $(value) \
	GLOBL name<>(SB), RODATA|NOPTR, $8

NUMBER(one, 1)
NUMBER(bits64, 64)
NUMBER(firstByte, 0xff)
NUMBER(secondByte, 0xff00)
NUMBER(digitClass, const_digitClass)
NUMBER(lettersClass, const_lettersClass)
NUMBER(unlisted, const_unlisted)
NUMBER(foldedFlag, const_foldedFlag)
NUMBER(unsampled, (const_sampledStrings-1)<<32)
NUMBER(often, const_often)
NUMBER(idCounters, const_idCounters)
NUMBER(phraseCounters, const_phraseCounters)
NUMBER(minIDBytes, const_minIDBytes)
NUMBER(maxWordBytes, const_maxWordBytes)
NUMBER(maxKeyText, const_maxKeyText)
NUMBER(maxAfterBytes, const_maxGapBytes+1)
NUMBER(maxSpelledLetters, const_maxSpelledLetters)
NUMBER(maxLabelDigits, const_maxLabelDigits)
NUMBER(thenEnd, const_thenEnd)
NUMBER(thenLetter, const_thenLetter)
NUMBER(thenGap, const_thenGap)
NUMBER(factor0, const_factor0)
NUMBER(factor1, const_factor1)
NUMBER(factor2, const_factor2)
NUMBER(factor3, const_factor3)

// These two, as bytes, transpose four rows of four numbers, which lie in two vectors.
NUMBER(firstRows, 0x0d0905010c080400)
NUMBER(lastRows, 0x0f0b07030e0a0602)

// TEXT0 to TEXT3 have 32 bytes of text for each token. Z0 to Z7 are for any use.
#define TEXT0 Z8
#define TEXT1 Z9
#define TEXT2 Z10
#define TEXT3 Z11
#define START Z12
#define STOP Z13
#define SIZE Z14
#define TAG Z16
#define LIMIT Z17
#define FROM Z18
#define TO Z19
#define THEN Z20
#define MOST Z21
#define TOKEN Z22
#define ONES Z23
#define FIRST_ROWS Z24
#define LAST_ROWS Z25
#define BYTES_0 Z26
#define BYTES_A Z27
#define BYTES_10 Z28
#define BYTES_26 Z29
#define SPACES Z30
#define BEFORE Z31

// K1 to K3 are for any use.
#define PAIRED K4
#define FREQUENT K5
#define SAMPLED K6
#define LISTED K7

#define REPEAT_BYTE(value, to) \
	MOVL         $value, AX \
	VPBROADCASTB AX, to

// WINDOWS loads the text of tokens i and i+1, from maxBeforeBytes before each.
#define WINDOWS(i, y, z) \
	MOVL         (4*i)(R8)(BX*4), AX                \
	MOVL         (4*i+4)(R8)(BX*4), DX              \
	VMOVDQU      -const_maxBeforeBytes(SI)(AX*1), y \
	VINSERTI64X4 $1, -const_maxBeforeBytes(SI)(DX*1), z, z

// TRANSPOSE takes rows in a and b, and leaves them in a and c.
#define TRANSPOSE(a, b, c) \
	VMOVDQA64 a, c             \
	VPERMT2Q  b, FIRST_ROWS, a \
	VPERMT2Q  b, LAST_ROWS, c

// HALVES gives low the first halves of a and b, and high their second halves.
#define HALVES(a, b, low, high) \
	VSHUFI64X2 $0x44, b, a, low \
	VSHUFI64X2 $0xee, b, a, high

// APPEND adds the numbers that a mask picks to one of the choices' lists of uint32. It leaves the new length in DX.
#define APPEND(mask, numbers, list) \
	VPXOR         X7, X7, X7        \
	VPCOMPRESSQ.Z numbers, mask, Z7 \
	MOVQ          list(DI), AX      \
	MOVQ          (list+8)(DI), DX  \
	VPMOVQD       Z7, (AX)(DX*4)    \
	KMOVB         mask, CX          \
	POPCNTL       CX, CX            \
	ADDQ          CX, DX            \
	MOVQ          DX, (list+8)(DI)

// CUT keeps up to Z4 bits of eight bytes of text, and takes 64, which is in Z5, from Z4.
#define CUT(text, kept) \
	VPSLLVQ  Z4, ONES, Z7   \
	VPANDNQ  text, Z7, kept \
	VPSUBUSW Z5, Z4, Z4

// CUT_ALL leaves the text up to an end in Z0 to Z3.
#define CUT_ALL(end) \
	VPSUBQ FROM, end, Z4 \
	VPSLLQ $3, Z4, Z4    \
	CUT(TEXT0, Z0)       \
	CUT(TEXT1, Z1)       \
	CUT(TEXT2, Z2)       \
	CUT(TEXT3, Z3)

// HASH leaves half of a fixedHash in a.
#define HASH(a, b, factorA, factorB) \
	VPMULLQ.BCST factorA<>(SB), a, a \
	VPMULLQ.BCST factorB<>(SB), b, b \
	VPADDQ       b, a, a

// LOOK_UP sets K1 to the tokens whose counters, in Z0, have reached often.
#define LOOK_UP \
	KXNORB        K0, K0, K1          \
	VPXOR         X1, X1, X1          \
	VPGATHERQD    (R13)(Z0*1), K1, Y1 \
	VPTESTMD.BCST often<>(SB), Y1, K1

// SIGHT is batch.sight for some tokens, with their counters in Z0. It sets a mask of those that are frequent. Each use needs a label of its own.
#define SIGHT(some, frequent, counted) \
	LOOK_UP                           \
	KANDB    some, SAMPLED, K2        \
	KORTESTB SAMPLED, SAMPLED         \
	JEQ      counted                  \
	APPEND(K2, Z0, choices_sightings) \
	counted:                          \
	KANDB    some, K1, frequent

// PHRASE is SIGHT for the phrases that end at Z6. It moves TO there for the frequent ones. With no tokens, it skips the other phrases too.
#define PHRASE(some, frequent, done) \
	KORTESTB    some, some                        \
	JEQ         phrased                           \
	CUT_ALL(Z6)                                   \
	HASH(Z0, Z1, factor0, factor1)                \
	HASH(Z2, Z3, factor2, factor3)                \
	VPADDQ      Z2, Z0, Z0                        \
	VPSRLQ      $(64-const_frequencyBits), Z0, Z0 \
	VPADDQ.BCST phraseCounters<>(SB), Z0, Z0      \
	SIGHT(some, frequent, done)                   \
	VMOVDQA64   Z6, frequent, TO

// END_OF sets Z6 to the end of a phrase of so many words.
#define END_OF(words) \
	VPMOVZXDQ (4*words)(R8)(BX*4), Z6 \
	VPMINUQ   MOST, Z6, Z6

// LETTERS sets a mask of the bytes that are ASCII letters.
#define LETTERS(text, mask) \
	VPORQ   SPACES, text, Z7 \
	VPSUBB  BYTES_A, Z7, Z7  \
	VPCMPUB $LESS, BYTES_26, Z7, mask

// FOLD puts the text of the tokens in K2, which has only letters, digits and zeros, in lower case. Z6 has the bit that only letters have.
#define FOLD(text) \
	VPANDQ Z6, text, Z7 \
	VPSRLQ $1, Z7, Z7   \
	VPORQ  Z7, text, K2, text

// VPCMPUQ $LESS, b, a finds where a < b.
#define EQUAL 0
#define LESS 1
#define AT_MOST 2
#define UNEQUAL 4
#define AT_LEAST 5
#define MORE 6

// func chooseByVectors(c *choices, f *frequencies, source *byte, starts, ends, digitEnds, classes *uint32, tags *uint64, from, to, maxIDBytes int)
TEXT ·chooseByVectors(SB), NOSPLIT, $0-88
	MOVQ c+0(FP), DI
	MOVQ f+8(FP), R13
	MOVQ source+16(FP), SI
	MOVQ starts+24(FP), R8
	MOVQ ends+32(FP), R9
	MOVQ digitEnds+40(FP), R10
	MOVQ classes+48(FP), R11
	MOVQ tags+56(FP), R12
	MOVQ from+64(FP), BX

	VPMOVZXBQ firstRows<>(SB), FIRST_ROWS
	VPMOVZXBQ lastRows<>(SB), LAST_ROWS
	REPEAT_BYTE(0xff, ONES)
	REPEAT_BYTE('0', BYTES_0)
	REPEAT_BYTE('a', BYTES_A)
	REPEAT_BYTE(10, BYTES_10)
	REPEAT_BYTE(26, BYTES_26)
	REPEAT_BYTE(' ', SPACES)

next:
	MOVQ          $0x0706050403020100, AX
	VMOVQ         AX, X0
	VPMOVZXBQ     X0, Z0
	VPBROADCASTQ  BX, TOKEN
	VPADDQ        Z0, TOKEN, TOKEN
	VPBROADCASTQ  to+72(FP), Z0
	VPCMPUQ       $LESS, Z0, TOKEN, LISTED
	VPMOVZXDQ     (R8)(BX*4), START
	VPMOVZXDQ     (R9)(BX*4), STOP
	VPSUBQ        START, STOP, SIZE
	VMOVDQU64     (R12)(BX*8), TAG
	VPSLLQ        $32, TAG, LIMIT
	VPSRLQ        $(32+const_tagFlagBits), LIMIT, LIMIT
	VPTESTNMQ.BCST unsampled<>(SB), TAG, SAMPLED

	WINDOWS(0, Y0, Z0)
	WINDOWS(2, Y1, Z1)
	WINDOWS(4, Y2, Z2)
	WINDOWS(6, Y3, Z3)
	TRANSPOSE(Z0, Z1, Z4)
	TRANSPOSE(Z2, Z3, Z5)
	HALVES(Z0, Z2, TEXT0, TEXT1)
	HALVES(Z4, Z5, TEXT2, TEXT3)

	// startOfContext
	LETTERS(TEXT0, K1)
	VPSUBB         BYTES_0, TEXT0, Z7
	VPCMPUB        $LESS, BYTES_10, Z7, K2
	KORQ           K1, K2, K1
	VPMOVM2B       K1, Z0
	VPTESTNMQ.BCST secondByte<>(SB), Z0, K1
	VPBROADCASTQ.Z one<>(SB), K1, BEFORE
	VPTESTNMQ.BCST firstByte<>(SB), Z0, K1, K1
	VPXORQ         SPACES, TEXT0, Z0
	VPTESTMQ.BCST  secondByte<>(SB), Z0, K1, K1
	VPADDQ         BEFORE, BEFORE, K1, BEFORE
	VPSUBQ         BEFORE, START, FROM
	VPADDQ.BCST    maxKeyText<>(SB), FROM, MOST

	// The next token has its start in Z0, its end in Z1, the end of its digits in Z2 and its leadingDigits in Z3. K3 says that it has some.
	VPMOVZXDQ    4(R8)(BX*4), Z0
	VPMOVZXDQ    4(R9)(BX*4), Z1
	VPMOVZXDQ    4(R10)(BX*4), Z2
	VPSUBQ       Z0, Z2, Z3
	VPMINUQ.BCST maxLabelDigits<>(SB), Z3, Z3
	VPTESTMQ     Z3, Z3, K3

	// Labels. Z6 has the token's class.
	VPMOVZXDQ      (R11)(BX*4), Z6
	KANDB          K3, LISTED, K1
	VPCMPUQ        $LESS, LIMIT, Z0, K1, K1
	VPTESTMQ.BCST  lettersClass<>(SB), Z6, K1, K1
	APPEND(K1, TOKEN, choices_labels)
	VPTESTNMQ.BCST unlisted<>(SB), Z6, LISTED, LISTED

	// endOfShortContext, from its last case to its first. thenAnything is 0.
	VPBROADCASTQ   thenGap<>(SB), THEN
	VPCMPUQ        $EQUAL, LIMIT, Z1, K1
	VPBROADCASTQ   thenEnd<>(SB), K1, THEN
	VPCMPUQ        $LESS, Z1, Z2, K1
	VPBROADCASTQ   thenLetter<>(SB), K1, THEN
	VPCMPUQ.BCST   $UNEQUAL, maxLabelDigits<>(SB), Z3, K1
	VPADDQ         ONES, Z3, Z3
	VPSLLQ         $2, Z3, Z3
	VPADDQ         THEN, Z3, K1, Z3
	VMOVDQA64.Z    Z3, K3, THEN
	VPSUBQ         ONES, Z0, TO
	VPSUBQ         Z0, Z1, Z2
	VPCMPUQ.BCST   $AT_MOST, maxSpelledLetters<>(SB), Z2, K1
	VPMOVZXDQ      4(R11)(BX*4), Z2
	VPTESTNMQ.BCST digitClass<>(SB), Z2, K1, K1
	VPCMPUQ        $LESS, LIMIT, Z1, K1, K1
	VMOVDQA64      Z1, K1, TO
	VPBROADCASTQ   thenGap<>(SB), K1, THEN
	VPCMPUQ        $AT_LEAST, LIMIT, Z0, K1
	VMOVDQA64      LIMIT, K1, TO
	VPBROADCASTQ   thenEnd<>(SB), K1, THEN
	VPADDQ.BCST    maxAfterBytes<>(SB), STOP, Z0
	VPMINUQ        MOST, Z0, Z0
	VPCMPUQ        $AT_MOST, Z0, TO, K1
	VPMINUQ        Z0, TO, TO
	VMOVDQA64.Z    THEN, K1, THEN

	// The word's own frequency. K3 has the IDs.
	VPTESTMQ.BCST digitClass<>(SB), Z6, K1
	VPCMPUQ.BCST  $AT_LEAST, minIDBytes<>(SB), SIZE, K1, K1
	VPCMPUQ.BCST  $MORE, maxWordBytes<>(SB), SIZE, K3
	KORB          K1, K3, K3
	VPBROADCASTQ  bits64<>(SB), Z5
	VPMINUQ.BCST  maxWordBytes<>(SB), SIZE, Z4
	VPSLLQ        $3, Z4, Z4
	VPSHRDQ       $(8*const_maxBeforeBytes), TEXT1, TEXT0, Z0
	VPSHRDQ       $(8*const_maxBeforeBytes), TEXT2, TEXT1, Z1
	VPORQ         SPACES, Z0, Z0
	VPORQ         SPACES, Z1, Z1
	CUT(Z0, Z0)
	CUT(Z1, Z1)
	HASH(Z0, Z1, factor0, factor1)
	VPSRLQ        $(64-const_frequencyBits), Z0, Z0
	VPADDQ.BCST   idCounters<>(SB), Z0, K3, Z0
	SIGHT(LISTED, FREQUENT, sightedWord)
	VPBROADCASTQ  maxIDBytes+80(FP), Z0
	VPCMPUQ       $AT_MOST, Z0, SIZE, FREQUENT, K1
	KANDNB        K3, K1, K3
	KANDB         LISTED, K3, K3
	APPEND(K3, TOKEN, choices_ids)
	KANDNB        LISTED, K3, LISTED
	KANDNB        FREQUENT, K3, FREQUENT

	// From here on, the text starts at FROM.
	VPSLLQ   $3, BEFORE, Z1
	VPSRLQ   $2, Z5, Z0
	VPSUBQ   Z1, Z0, Z0
	VPSHRDVQ Z0, TEXT1, TEXT0
	VPSHRDVQ Z0, TEXT2, TEXT1
	VPSHRDVQ Z0, TEXT3, TEXT2
	VPSRLVQ  Z0, TEXT3, TEXT3

	// endOfPhrase. K3 has the tokens that have found no longer one yet.
	VPMINUQ   LIMIT, MOST, MOST
	END_OF(2)
	PHRASE(FREQUENT, PAIRED, sightedTwo)
	VMOVDQA64 MOST, Z6
	PHRASE(PAIRED, K1, sightedMost)
	KANDNB    PAIRED, K1, K3
	END_OF(4)
	PHRASE(K3, K1, sightedFour)
	KANDNB    K3, K1, K3
	END_OF(3)
	PHRASE(K3, K1, sightedThree)

phrased:
	VPXORQ       THEN, THEN, PAIRED, THEN
	VPCMPUQ      $EQUAL, LIMIT, TO, PAIRED, K1
	VPBROADCASTQ thenEnd<>(SB), K1, THEN

	// A word that is not frequent, as in K2, is its own key.
	KNOTB     FREQUENT, K2
	VPSLLQ.Z  $3, BEFORE, K2, Z0
	VPSHRDVQ  Z0, TEXT1, TEXT0
	VPSHRDVQ  Z0, TEXT2, TEXT1
	VPSHRDVQ  Z0, TEXT3, TEXT2
	VMOVDQA64 START, K2, FROM
	VMOVDQA64 STOP, K2, TO
	CUT_ALL(TO)
	VPADDB    SPACES, SPACES, Z6
	FOLD(Z0)
	FOLD(Z1)
	FOLD(Z2)

	// The key's size, and markContext.
	VPSUBQ      FROM, TO, Z4
	VPSLLQ      $48, Z4, Z4
	VPORQ       Z4, Z3, Z3
	VPANDQ.BCST foldedFlag<>(SB), TAG, Z4
	VPORQ       BEFORE, Z4, Z4
	VPSLLQ      $53, Z4, Z4
	VPORQ       Z4, Z3, FREQUENT, Z3
	VPSUBQ      ONES, THEN, Z4
	VPSLLQ      $56, Z4, Z4
	VPORQ       Z4, Z3, FREQUENT, Z3

	VPCOMPRESSQ Z0, LISTED, Z0
	VPCOMPRESSQ Z1, LISTED, Z1
	VPCOMPRESSQ Z2, LISTED, Z2
	VPCOMPRESSQ Z3, LISTED, Z3
	HALVES(Z0, Z1, Z4, Z5)
	HALVES(Z2, Z3, Z6, Z7)
	TRANSPOSE(Z4, Z6, Z0)
	TRANSPOSE(Z5, Z7, Z1)
	MOVQ      (choices_keys+8)(DI), AX
	SHLQ      $5, AX
	ADDQ      choices_keys(DI), AX
	VMOVDQU64 Z4, (AX)
	VMOVDQU64 Z0, 64(AX)
	VMOVDQU64 Z5, 128(AX)
	VMOVDQU64 Z1, 192(AX)
	VPSRLQ    $32, TAG, Z0
	APPEND(LISTED, Z0, choices_numbers)
	MOVQ      DX, (choices_keys+8)(DI)

	ADDQ $const_tokensAtOnce, BX
	CMPQ BX, to+72(FP)
	JLT  next
	VZEROUPPER
	RET
