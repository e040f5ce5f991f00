//go:build !purego

#include "textflag.h"

// vector_amd64.s explains how bits are transposed. Here the squares are in their own order.
DATA squares<>+0(SB)/8, $0x0008101820283038
DATA squares<>+8(SB)/8, $0x0109111921293139
DATA squares<>+16(SB)/8, $0x020a121a222a323a
DATA squares<>+24(SB)/8, $0x030b131b232b333b
DATA squares<>+32(SB)/8, $0x040c141c242c343c
DATA squares<>+40(SB)/8, $0x050d151d252d353d
DATA squares<>+48(SB)/8, $0x060e161e262e363e
DATA squares<>+56(SB)/8, $0x070f171f272f373f
GLOBL squares<>(SB), RODATA|NOPTR, $64

// SPREAD adds to eight values the bytes of one word of Z16, shifted left by X18.
#define SPREAD(offset, values) \
	VPMOVZXBQ offset(SP), Z17; \
	VPSLLQ    X18, Z17, Z17;   \
	VPADDQ    Z17, values, values

// func unpackWide(data *byte, width int, base uint64, out *Values)
TEXT ·unpackWide(SB), NOSPLIT, $64-32
	MOVQ         data+0(FP), SI
	MOVQ         width+8(FP), AX
	MOVQ         out+24(FP), DI
	MOVQ         $-1, DX
	BZHIQ        AX, DX, DX
	VMOVDQU64    squares<>(SB), Z30
	MOVQ         $0x8040201008040201, AX
	VPBROADCASTQ AX, Z31
	MOVQ         base+16(FP), AX
	VPBROADCASTQ AX, Z20
	VPBROADCASTQ AX, Z21
	VPBROADCASTQ AX, Z22
	VPBROADCASTQ AX, Z23
	VPBROADCASTQ AX, Z24
	VPBROADCASTQ AX, Z25
	VPBROADCASTQ AX, Z26
	VPBROADCASTQ AX, Z27
	XORQ         CX, CX

next:
	KMOVB          DX, K1
	VMOVDQU64.Z    (SI), K1, Z16
	VPERMB         Z16, Z30, Z16
	VGF2P8AFFINEQB $0, Z16, Z31, Z16
	VMOVDQU64      Z16, (SP)
	VMOVQ          CX, X18
	SPREAD(0, Z20)
	SPREAD(8, Z21)
	SPREAD(16, Z22)
	SPREAD(24, Z23)
	SPREAD(32, Z24)
	SPREAD(40, Z25)
	SPREAD(48, Z26)
	SPREAD(56, Z27)
	ADDQ $64, SI
	ADDQ $8, CX
	SHRQ $8, DX
	JNZ  next

	VMOVDQU64 Z20, 0(DI)
	VMOVDQU64 Z21, 64(DI)
	VMOVDQU64 Z22, 128(DI)
	VMOVDQU64 Z23, 192(DI)
	VMOVDQU64 Z24, 256(DI)
	VMOVDQU64 Z25, 320(DI)
	VMOVDQU64 Z26, 384(DI)
	VMOVDQU64 Z27, 448(DI)
	RET

// func scaledWithin(values *Values, scale, low, span uint64) uint64
TEXT ·scaledWithin(SB), NOSPLIT, $0-40
	MOVQ         values+0(FP), SI
	VPBROADCASTQ scale+8(FP), Z16
	VPBROADCASTQ low+16(FP), Z17
	VPBROADCASTQ span+24(FP), Z18
	XORQ         AX, AX
	MOVQ         $448, CX

next:
	VPMULLQ (SI)(CX*1), Z16, Z19
	VPSUBQ  Z17, Z19, Z19
	VPCMPUQ $2, Z18, Z19, K1
	KMOVB   K1, BX
	SHLQ    $8, AX
	ORQ     BX, AX
	SUBQ    $64, CX
	JNS     next
	MOVQ    AX, ret+32(FP)
	RET

// func findRun(data *byte, places int, run *uint64, words int) uint64
//
// It takes two places at a time. Z16 gathers the bits that differ, and Z19 the values that have differed at every place.
TEXT ·findRun(SB), NOSPLIT, $0-40
	MOVQ       data+0(FP), SI
	MOVQ       places+8(FP), CX
	MOVQ       run+16(FP), DI
	MOVQ       words+24(FP), R8
	SHLQ       $3, R8
	VPTERNLOGQ $0xff, Z19, Z19, Z19
	KXNORB     K1, K1, K1

next:
	CMPQ     CX, $1
	JA       both
	KSHIFTRB $4, K1, K1

both:
	VPXORQ Z16, Z16, Z16
	XORQ   AX, AX

digit:
	VBROADCASTI64X4 (DI)(AX*1), Z17
	VPTERNLOGQ      $0xf6, (SI)(AX*1), Z17, K1, Z16
	ADDQ            $32, AX
	CMPQ            AX, R8
	JB              digit

	VPERMQ $0xb1, Z16, Z17
	VPORQ  Z17, Z16, Z16
	VPERMQ $0x4e, Z16, Z17
	VPORQ  Z17, Z16, Z16
	VPANDQ Z16, Z19, K1, Z19
	ADDQ   $64, SI
	SUBQ   $2, CX
	JG     next

	VEXTRACTI64X4 $1, Z19, Y17
	VPANDQ        Y17, Y19, Y19
	VMOVQ         X19, AX
	NOTQ          AX
	MOVQ          AX, ret+32(FP)
	RET
