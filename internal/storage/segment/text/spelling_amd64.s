//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define SPLAT(value, z) \
	MOVL         $(value), AX \
	VPBROADCASTD AX, z

// func describeByVectors(s *spellings, starts, ends, digitEnds, classes *uint32, n int, limit uint32, flags keyFlags)
TEXT ·describeByVectors(SB), NOSPLIT, $0-56
	MOVQ         s+0(FP), AX
	MOVQ         spellings_from(AX), R12
	MOVQ         spellings_to(AX), R13
	MOVQ         spellings_flags(AX), DI
	MOVQ         starts+8(FP), R8
	MOVQ         ends+16(FP), R9
	MOVQ         digitEnds+24(FP), R10
	MOVQ         classes+32(FP), R11
	MOVQ         n+40(FP), DX
	MOVL         limit+48(FP), AX
	VPBROADCASTD AX, Z16
	MOVL         flags+52(FP), AX
	VPBROADCASTD AX, Z17
	SPLAT(const_maxGapBefore, Z18)
	SPLAT(const_maxGapAfter, Z19)
	SPLAT(const_lettersClass, Z20)
	SPLAT(const_beyondASCII, Z21)
	SPLAT(const_joinedClass, Z22)
	SPLAT(const_thenGap, Z23)
	SPLAT(const_notUnderscore, Z24)
	SPLAT(const_thenLetter, Z25)
	SPLAT(const_thenEnd, Z26) // which is also 1
	SPLAT((const_maxLabelDigits-1)*const_oneDigit, Z27)
	SPLAT(const_keyHasDigit, Z28)
	SPLAT(const_flagsOfEnd, Z29)
	SPLAT(const_flagsOfCut, Z30)
	SPLAT(const_maxSpelledSize, Z31)
	VPXORD       Z1, Z1, Z1
	XORQ         CX, CX

sixteen:
	// Z0 is where each setting's text starts, and Z2 the size of the gap before.
	VMOVDQA32 Z1, Z2
	VMOVDQU32 (R8)(CX*4), Z0
	VMOVDQU32 (R9)(CX*4), Z1
	VALIGND   $15, Z2, Z1, Z2
	VPSUBD    Z2, Z0, Z2
	VPMINUD   Z18, Z2, Z2
	VPSUBD    Z2, Z0, Z0

	// Z3 to Z5 are the next word's start, end of digits and class. K1 has the words that tell of it, and K2 those that tell of digits.
	VMOVDQU32 4(R8)(CX*4), Z3
	VMOVDQU32 4(R10)(CX*4), Z4
	VMOVDQU32 4(R11)(CX*4), Z5
	VPTESTMD  (R11)(CX*4), Z20, K1
	VPTESTNMD Z21, Z5, K1, K1
	VPCMPUD   $4, Z3, Z4, K1, K2

	// Z6 is the tail.
	VMOVDQA32   Z23, Z6
	VPTESTNMD   Z22, Z5, K3
	VPORD       Z24, Z6, K3, Z6
	VPCMPUD     $1, 4(R9)(CX*4), Z4, K3
	VMOVDQA32   Z25, K3, Z6
	VPCMPEQD    Z16, Z4, K3
	VMOVDQA32   Z26, K3, Z6
	VPSUBD      Z3, Z4, Z7
	VPSUBD      Z26, Z7, Z7
	VPSLLD      $2, Z7, Z7
	VPADDD      Z7, Z6, Z6
	VPCMPUD     $5, Z27, Z7, K3
	VMOVDQA32   Z27, K3, Z6
	VMOVDQA32.Z Z25, K1, Z7
	VMOVDQA32   Z6, K2, Z7

	// Z7 gathers the flags, and Z3 becomes the end of the text.
	VPSLLD    $const_keyTailShift, Z7, Z7
	VPORD     Z28, Z7, K2, Z7
	VPSUBD    Z1, Z3, Z8
	VPCMPUD   $6, Z19, Z8, K4
	VPSLLD    $const_keyAfterShift, Z8, Z8
	VPORD     Z8, Z7, Z7
	VPCMPEQD  Z16, Z3, K3
	VPORD     Z29, Z7, K3, Z7
	VPADDD    Z26, Z3, K2, Z3
	VMOVDQA32 Z30, K4, Z7
	VPADDD    Z19, Z1, K4, Z3

	VPSUBD     Z0, Z3, Z8
	VPMINUD    Z31, Z8, Z8
	VPSLLD     $const_keySizeShift, Z8, Z8
	VPTERNLOGD $0xfe, Z17, Z2, Z7
	VPORD      Z8, Z7, Z7
	VMOVDQU32  Z0, (R12)(CX*4)
	VMOVDQU32  Z3, (R13)(CX*4)
	VMOVDQU32  Z7, (DI)(CX*4)
	ADDQ       $const_vectorWords, CX
	CMPQ       CX, DX
	JLT        sixteen
	VZEROUPPER
	RET

// func findChangedByVectors(s *spellings, changed *uint32, open []openRun, text *byte) (count int)
TEXT ·findChangedByVectors(SB), NOSPLIT, $0-56
	MOVQ  s+0(FP), AX
	MOVQ  spellings_from(AX), R8
	MOVQ  spellings_flags(AX), R9
	MOVQ  changed+8(FP), DI
	MOVQ  open_base+16(FP), R10
	MOVQ  open_len+24(FP), DX
	MOVQ  text+40(FP), SI
	MOVL  $0x80, AX
	KMOVB AX, K2
	MOVL  $-1, R11
	XORL  CX, CX
	XORL  BX, BX

word:
	// The highest byte of the flags is the size, and they take the last four bytes of a key.
	MOVBLZX      3(R9)(CX*4), AX
	BZHIL        AX, R11, AX
	KMOVD        AX, K1
	MOVL         (R8)(CX*4), AX
	VMOVDQU8.Z   (SI)(AX*1), K1, Y0
	VPBROADCASTD (R9)(CX*4), K2, Y0
	VPCMPD       $4, openRun_key(R10), Y0, K3
	MOVL         CX, (DI)(BX*4)
	KMOVB        K3, AX
	NEGL         AX
	ADCQ         $0, BX
	ADDQ         $openRun__size, R10
	INCQ         CX
	CMPQ         CX, DX
	JLT          word
	MOVQ         BX, count+48(FP)
	VZEROUPPER
	RET
