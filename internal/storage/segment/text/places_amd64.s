//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA iota<>+0(SB)/8, $0x0706050403020100
GLOBL iota<>(SB), RODATA|NOPTR, $8

// LOW sets each lane of z to a mask of as many low bits as r says.
#define LOW(r, z) \
	MOVQ         $-1, AX   \
	BZHIQ        r, AX, AX \
	VPBROADCASTQ AX, z

// func unpackByVectors(b *placeBlock, runs *placedRuns, block []byte) (last, starts int64)
TEXT ·unpackByVectors(SB), NOSPLIT, $0-56
	MOVQ b+0(FP), BX
	MOVQ runs+8(FP), DI
	MOVQ block_base+16(FP), SI
	MOVQ block_len+24(FP), R12
	MOVQ placedRuns_count(DI), R13

	// Z1 to Z3 mask the three numbers. Z4 and Z5 are the shifts of the last two.
	MOVQ         placeBlock_stepBits(BX), R8
	MOVQ         placeBlock_placeBits(BX), R9
	MOVQ         placeBlock_lengthBits(BX), R10
	LOW(R8, Z1)
	LOW(R9, Z2)
	LOW(R10, Z3)
	VPBROADCASTQ R8, Z4
	ADDQ         R9, R8
	VPBROADCASTQ R8, Z5
	ADDQ         R10, R8

	// Eight runs take R8 bytes. Z6 picks the bytes of each, and Z7 shifts them.
	VPMOVZXBQ    iota<>(SB), Z7
	VPBROADCASTQ R8, Z0
	VPMULUDQ     Z0, Z7, Z7
	VPSRLQ       $3, Z7, Z6
	VPXORQ       Z8, Z8, Z8
	MOVQ         $0x0101010101010101, AX
	VPBROADCASTQ AX, Z0
	VPMULLQ      Z0, Z6, Z6
	VPADDQ.BCST  iota<>(SB), Z6, Z6
	MOVQ         $7, AX
	VPBROADCASTQ AX, Z9
	VPANDQ       Z9, Z7, Z7

	// Z10 is the last string of the run before, and Z14 gathers the signs of the starts.
	MOVL         placeBlock_before(BX), AX
	DECQ         AX
	VPBROADCASTQ AX, Z10
	MOVL         placeBlock_leastPlace(BX), AX
	VPBROADCASTQ AX, Z11
	MOVQ         $63, AX
	VPBROADCASTQ AX, Z12
	VPTERNLOGQ   $0xff, Z13, Z13, Z13
	VPXORQ       Z14, Z14, Z14
	MOVQ         $-1, R11
	MOVQ         $64, DX
	XORQ         CX, CX
	XORQ         R15, R15

eight:
	MOVQ       R12, AX
	CMPQ       AX, DX
	CMOVQGT    DX, AX
	BZHIQ      AX, R11, AX
	KMOVQ      AX, K1
	BZHIQ      R13, R11, AX
	KMOVB      AX, K2
	VMOVDQU8.Z (SI), K1, Z0
	VPERMB     Z0, Z6, Z0
	VPSRLVQ.Z  Z7, Z0, K2, Z0

	VPANDQ  Z1, Z0, Z15
	VALIGNQ $7, Z8, Z15, Z16
	VPADDQ  Z16, Z15, Z15
	VALIGNQ $6, Z8, Z15, Z16
	VPADDQ  Z16, Z15, Z15
	VALIGNQ $4, Z8, Z15, Z16
	VPADDQ  Z16, Z15, Z15
	VPERMQ  Z15, Z9, Z16
	VPADDQ  Z10, Z15, Z15
	VPADDQ  Z16, Z10, Z10
	VPMOVQD Z15, placedRuns_lasts(DI)(CX*4)

	VPSRLVQ Z4, Z0, Z16
	VPANDQ  Z2, Z16, Z16
	VPADDQ  Z11, Z16, Z16
	VPMOVQD Z16, placedRuns_places(DI)(CX*4)

	VPSRLVQ Z5, Z0, Z16
	VPANDQ  Z3, Z16, Z16
	VPSUBQ  Z16, Z15, Z16
	VPORQ   Z16, Z14, Z14
	VPMOVQD Z16, placedRuns_firsts(DI)(CX*4)

	// Z16 becomes the first string's distance from the start of the last one's zone.
	VPANDNQ   Z15, Z12, Z17
	VPSUBQ    Z17, Z16, Z16
	VPMOVQ2M  Z16, K3
	KMOVB     K3, AX
	SHLXQ     CX, AX, AX
	ORQ       AX, R15
	VPMAXSQ   Z8, Z16, Z16
	VPSLLVQ   Z16, Z13, Z16
	VPANDNQ   Z12, Z15, Z17
	VPSRLVQ   Z17, Z13, Z17
	VPANDQ    Z17, Z16, Z16
	VMOVDQU64 Z16, placedRuns_strings(DI)(CX*8)

	ADDQ R8, SI
	SUBQ R8, R12
	ADDQ $8, CX
	SUBQ $8, R13
	JGT  eight

	MOVQ     R15, placedRuns_long(DI)
	VMOVQ    X10, last+40(FP)
	VPMOVQ2M Z14, K3
	KMOVB    K3, AX
	NEGQ     AX
	MOVQ     AX, starts+48(FP)
	VZEROUPPER
	RET
