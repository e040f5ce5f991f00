//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA places<>+0(SB)/8, $0x0706050403020100
DATA places<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA places<>+16(SB)/8, $0x1716151413121110
DATA places<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA places<>+32(SB)/8, $0x2726252423222120
DATA places<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA places<>+48(SB)/8, $0x3736353433323130
DATA places<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL places<>(SB), RODATA|NOPTR, $64

#define UNEQUAL 4

// PUT appends to a list the bytes that one of the edges' masks picks, each widened and added to base. It leaves their count in AX.
#define PUT(mask, bytes, base, list) \
	KMOVQ         mask(BX), K1   \
	POPCNTQ       mask(BX), AX   \
	VPCOMPRESSB.Z bytes, K1, Z16 \
	VEXTRACTI32X4 $1, Z16, X17   \
	VPMOVZXBD     X16, Z16       \
	VPMOVZXBD     X17, Z17       \
	VPADDD        base, Z16, Z18 \
	VPADDD        base, Z17, Z17 \
	VMOVDQU32     Z18, (list)    \
	VMOVDQU32     Z17, 64(list)  \
	VPXORQ        X16, X16, X16  \
	LEAQ          (list)(AX*4), list

// CLASS shifts each byte of Z19 up, and puts one bit of its Class in.
#define CLASS(bit) \
	KMOVQ  (edges_classes+8*bit)(BX), K2 \
	VPADDB Z19, Z19, Z19                 \
	VPSUBB Z25, Z19, K2, Z19

// func expandByVectors(c *Columns, all []edges, text *byte, base uint32, tag uint64)
TEXT ·expandByVectors(SB), NOSPLIT, $0-56
	MOVQ c+0(FP), DI
	MOVQ all_base+8(FP), BX
	MOVQ all_len+16(FP), CX
	MOVQ text+32(FP), SI
	MOVQ Columns_Len(DI), DX
	MOVQ Columns_Starts(DI), R8
	MOVQ Columns_Ends(DI), R9
	MOVQ Columns_DigitEnds(DI), R10
	MOVQ Columns_Classes(DI), R11
	MOVQ Columns_Tags(DI), R12
	LEAQ (R8)(DX*4), R8
	LEAQ (R9)(DX*4), R9
	LEAQ (R10)(DX*4), R10
	LEAQ (R11)(DX*4), R11

	VMOVDQU64    places<>(SB), Z20
	MOVL         base+40(FP), AX
	VPBROADCASTD AX, Z21
	MOVL         $const_chunkBytes, AX
	VPBROADCASTD AX, Z22
	VPBROADCASTQ tag+48(FP), Z23
	VPXORQ       Z24, Z24, Z24
	VPTERNLOGD   $0xff, Z24, Z24, Z25
	MOVL         $'-', AX
	VPBROADCASTB AX, Z26
	MOVL         $'_', AX
	VPBROADCASTB AX, Z27
	MOVL         $'/', AX
	VPBROADCASTB AX, Z28

next:
	VPCMPB   $UNEQUAL, (SI), Z26, K2
	VPCMPB   $UNEQUAL, (SI), Z27, K2, K2
	VPCMPB   $UNEQUAL, (SI), Z28, K2, K2
	KNOTQ    K2, K2
	VPABSB.Z Z25, K2, Z19
	CLASS(4)
	CLASS(3)
	CLASS(2)
	CLASS(1)
	CLASS(0)
	PUT(edges_starts, Z20, Z21, R8)
	PUT(edges_digitEnds, Z20, Z21, R10)
	PUT(edges_ends, Z20, Z21, R9)
	PUT(edges_ends, Z19, Z24, R11)
	VMOVDQU64 Z23, (R12)(DX*8)
	VMOVDQU64 Z23, 64(R12)(DX*8)
	VMOVDQU64 Z23, 128(R12)(DX*8)
	VMOVDQU64 Z23, 192(R12)(DX*8)
	ADDQ      AX, DX
	VPADDD    Z22, Z21, Z21
	ADDQ      $const_chunkBytes, SI
	ADDQ      $edges__size, BX
	DECQ      CX
	JNZ       next

	MOVQ DX, Columns_Len(DI)
	RET
