//go:build !purego

#include "dispatch_amd64.h"
#include "go_asm.h"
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

// Each byte of word i is i.
DATA places<>+0(SB)/8, $0x0000000000000000
DATA places<>+8(SB)/8, $0x0101010101010101
DATA places<>+16(SB)/8, $0x0202020202020202
DATA places<>+24(SB)/8, $0x0303030303030303
DATA places<>+32(SB)/8, $0x0404040404040404
DATA places<>+40(SB)/8, $0x0505050505050505
DATA places<>+48(SB)/8, $0x0606060606060606
DATA places<>+56(SB)/8, $0x0707070707070707
GLOBL places<>(SB), RODATA|NOPTR, $64

// LOAD_CONSTANTS also sets Z0 to Z7, which each pick the bytes of eight values.
#define LOAD_CONSTANTS \
	VMOVDQU64    squares<>(SB), Z30;      \
	MOVQ         $0x8040201008040201, AX; \
	VPBROADCASTQ AX, Z31;                 \
	MOVL         $8, AX;                  \
	VPBROADCASTB AX, Z16;                 \
	VMOVDQU64    places<>(SB), Z0;        \
	VPADDB       Z16, Z16, Z17;           \
	VPADDB       Z16, Z0, Z1;             \
	VPADDB       Z17, Z0, Z2;             \
	VPADDB       Z17, Z1, Z3;             \
	VPADDB       Z17, Z2, Z4;             \
	VPADDB       Z17, Z3, Z5;             \
	VPADDB       Z17, Z4, Z6;             \
	VPADDB       Z17, Z5, Z7

// EACH_EIGHT applies a macro to each register of values, with its picker and its number.
#define EACH_EIGHT(DO) \
	DO(Z20, Z0, 0); \
	DO(Z21, Z1, 1); \
	DO(Z22, Z2, 2); \
	DO(Z23, Z3, 3); \
	DO(Z24, Z4, 4); \
	DO(Z25, Z5, 5); \
	DO(Z26, Z6, 6); \
	DO(Z27, Z7, 7)

#define CLEAR(values, picker, n) VPXORQ values, values, values
#define SET_BYTE(values, picker, n) VPERMB Z16, picker, K2, values
#define ADD_BASE(values, picker, n) VPADDQ Z29, values, values
#define STORE(values, picker, n) VMOVDQU64 values, (64*n)(DI)

// UNPACK sets Z20 to Z27 to Z29 plus the values of the lane at SI, a byte of each at a time. R9 has a bit for each word of the lane.
#define UNPACK \
	EACH_EIGHT(CLEAR);             \
	MOVQ  $0x0101010101010101, AX; \
	KMOVQ AX, K2;                  \
	MOVQ  SI, AX;                  \
	MOVQ  R9, DX;                  \
nextByte: \
	KMOVB          DX, K1;            \
	VMOVDQU64.Z    (AX), K1, Z16;     \
	VPERMB         Z16, Z30, Z16;     \
	VGF2P8AFFINEQB $0, Z16, Z31, Z16; \
	EACH_EIGHT(SET_BYTE);             \
	KSHIFTLQ       $1, K2, K2;        \
	ADDQ           $64, AX;           \
	SHRQ           $8, DX;            \
	JNZ            nextByte;          \
	EACH_EIGHT(ADD_BASE)

// func unpackWide(data *byte, width int, base uint64, out *Values)
TEXT ·unpackWide(SB), NOSPLIT, $0-32
	UNLESS_AVX512(·unpackWideAVX2)
	MOVQ         data+0(FP), SI
	MOVQ         width+8(FP), AX
	MOVQ         out+24(FP), DI
	MOVQ         $-1, R9
	BZHIQ        AX, R9, R9
	VPBROADCASTQ base+16(FP), Z29
	LOAD_CONSTANTS
	UNPACK
	EACH_EIGHT(STORE)
	VZEROUPPER
	RET

// LEAST lowers each of eight numbers to its value's fraction less Z28, if that is less. Z16 and Z17 have the reciprocal.
#define LEAST(values, least) \
	VPSRLQ   $32, values, Z18; \
	VPMULUDQ Z17, Z18, Z18;    \
	VPSUBQ   Z28, Z18, Z18;    \
	VPMULLQ  Z16, values, Z19; \
	VPADDQ   Z19, Z18, Z18;    \
	VPMINUQ  Z18, least, least

// WITHIN sets a mask to those of sixteen numbers that are at most Z16.
#define WITHIN(low, high, mask) \
	VPCMPUQ  $2, Z16, low, K1;  \
	VPCMPUQ  $2, Z16, high, K2; \
	KUNPCKBW K1, K2, mask

// func keepFractions(data *byte, width, stride int, masks *uint64, lanes int, base uint64, f *Fractions)
TEXT ·keepFractions(SB), NOSPLIT, $0-56
	MOVQ         data+0(FP), SI
	MOVQ         width+8(FP), AX
	MOVQ         masks+24(FP), DI
	MOVQ         lanes+32(FP), CX
	MOVQ         f+48(FP), R10
	MOVQ         $-1, R9
	BZHIQ        AX, R9, R9
	VPBROADCASTQ base+40(FP), Z29
	VPBROADCASTQ Fractions_Low(R10), Z28
	LOAD_CONSTANTS

next:
	CMPQ (DI), $0
	JEQ  skip
	UNPACK
	MOVQ         $-1, AX
	VPBROADCASTQ AX, Z8
	VMOVDQA64    Z8, Z9
	VMOVDQA64    Z8, Z10
	VMOVDQA64    Z8, Z11
	VMOVDQA64    Z8, Z12
	VMOVDQA64    Z8, Z13
	VMOVDQA64    Z8, Z14
	VMOVDQA64    Z8, Z15
	MOVQ         Fractions_Reciprocals(R10), AX
	MOVQ         (Fractions_Reciprocals+8)(R10), DX

reciprocal:
	VPBROADCASTQ Reciprocal_first64(AX), Z16
	VPBROADCASTQ Reciprocal_next32(AX), Z17
	LEAST(Z20, Z8)
	LEAST(Z21, Z9)
	LEAST(Z22, Z10)
	LEAST(Z23, Z11)
	LEAST(Z24, Z12)
	LEAST(Z25, Z13)
	LEAST(Z26, Z14)
	LEAST(Z27, Z15)
	ADDQ $Reciprocal__size, AX
	DECQ DX
	JNZ  reciprocal

	VPBROADCASTQ Fractions_Span(R10), Z16
	WITHIN(Z8, Z9, K3)
	WITHIN(Z10, Z11, K4)
	WITHIN(Z12, Z13, K5)
	WITHIN(Z14, Z15, K6)
	KUNPCKWD K3, K4, K3
	KUNPCKWD K5, K6, K5
	KUNPCKDQ K3, K5, K3
	KMOVQ    K3, AX
	ANDQ     AX, (DI)

skip:
	ADDQ stride+16(FP), SI
	ADDQ $8, DI
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

// func keepAccepted(ids *IDs, m *Machine, masks *uint64, lanes int)
//
// Z16 has the code of each ID's state. SI is the head, R9 its size, and R10 the tail less R9. BX is the digit's offset, and R11 the size of both parts.
TEXT ·keepAccepted(SB), NOSPLIT, $0-32
	MOVQ         ids+0(FP), R12
	MOVQ         (IDs_Head+Lanes_Data)(R12), SI
	MOVQ         (IDs_Head+Lanes_Width)(R12), R9
	SHLQ         $3, R9
	MOVQ         (IDs_Tail+Lanes_Data)(R12), R10
	SUBQ         R9, R10
	MOVQ         (IDs_Tail+Lanes_Width)(R12), R11
	LEAQ         (R9)(R11*8), R11
	MOVQ         m+8(FP), R13
	MOVQ         masks+16(FP), DI
	MOVQ         lanes+24(FP), CX
	MOVL         $1, AX
	VPBROADCASTB AX, Z24
	VPADDB       Z24, Z24, Z25
	VPADDB       Z25, Z25, Z26
	VPADDB       Z26, Z26, Z27
	MOVL         $0x70, AX
	VPBROADCASTB AX, Z28

next:
	CMPQ   (DI), $0
	JEQ    skip
	VPXORQ Z16, Z16, Z16
	XORL   BX, BX

digit:
	MOVQ       SI, DX
	CMPQ       BX, R9
	CMOVQGE    R10, DX
	KMOVQ      (DX)(BX*1), K1
	KMOVQ      8(DX)(BX*1), K2
	KMOVQ      16(DX)(BX*1), K3
	KMOVQ      24(DX)(BX*1), K4
	VMOVDQU8.Z Z24, K1, Z17
	VPADDB     Z25, Z17, K2, Z17
	VPADDB     Z26, Z17, K3, Z17
	VPADDB     Z27, Z17, K4, Z17

	// Z18 gets each state's page, and Z16 its place there with the digit. That is replaced in the turn of its page, Z19.
	VPANDNQ    Z16, Z28, Z18
	VPTERNLOGQ $0xea, Z17, Z28, Z16
	VPXORQ     Z19, Z19, Z19
	LEAQ       Machine_next(R13), DX
	MOVQ       Machine_lastPage(R13), AX

page:
	VPCMPEQB  Z18, Z19, K1
	VMOVDQU64 (DX), Z20
	VPERMI2B  64(DX), Z20, K1, Z16
	VPADDB    Z24, Z19, Z19
	ADDQ      $128, DX
	DECQ      AX
	JNS       page
	ADDQ      $32, BX
	CMPQ      BX, R11
	JB        digit

	VMOVDQU64 Machine_accepts(R13), Z20
	VPERMI2B  (Machine_accepts+64)(R13), Z20, Z16
	VPMOVB2M  Z16, K1
	KMOVQ     K1, AX
	ANDQ      AX, (DI)

skip:
	ADDQ (IDs_Head+Lanes_Stride)(R12), SI
	ADDQ (IDs_Tail+Lanes_Stride)(R12), R10
	ADDQ $8, DI
	DECQ CX
	JNZ  next
	RET
