//go:build !purego

#include "textflag.h"

// Byte i is i.
DATA offsets<>+0(SB)/8, $0x0706050403020100
DATA offsets<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA offsets<>+16(SB)/8, $0x1716151413121110
DATA offsets<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA offsets<>+32(SB)/8, $0x2726252423222120
DATA offsets<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA offsets<>+48(SB)/8, $0x3736353433323130
DATA offsets<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL offsets<>(SB), RODATA|NOPTR, $64

#define CONSTANT(value, register) \
	MOVL         $value, AX; \
	VPBROADCASTD AX, register

// ADD_EARLIER adds to each number of Z21 the one so many places before it.
#define ADD_EARLIER(places) \
	VALIGND $(16-places), Z31, Z21, Z22; \
	VPADDD  Z22, Z21, Z21

// STORE_BITS stores the bits that eight runs set, given their lengths in Z20 and their places in their words in Z23.
#define STORE_BITS(half) \
	VEXTRACTI64X4 $half, Z20, Y16; \
	VEXTRACTI64X4 $half, Z23, Y17; \
	VPMOVZXDQ     Y16, Z16;        \
	VPMOVZXDQ     Y17, Z17;        \
	VPSLLVQ       Z16, Z6, Z16;    \
	VPXORQ        Z6, Z16, Z16;    \
	VPSLLVQ       Z17, Z16, Z16;   \
	VMOVDQU64     Z16, (64*half)(R13)

// func addRunsByVectors(set []uint64, list []byte, at, end int) (nextAt, nextEnd int)
//
// R10 is at, and R11 end. R13 has, for each of 16 runs: its bits, their word, its end, and the offset after it.
TEXT ·addRunsByVectors(SB), NOSPLIT, $384-80
	MOVQ         set_base+0(FP), DI
	MOVQ         list_base+24(FP), SI
	MOVQ         at+48(FP), R10
	MOVQ         end+56(FP), R11
	MOVQ         $0x5555555555555555, R12
	LEAQ         63(SP), R13
	ANDQ         $-64, R13
	MOVQ         set_len+8(FP), AX
	VPBROADCASTD AX, Z5
	VPTERNLOGQ   $0xff, Z6, Z6, Z6
	VPXORQ       Z31, Z31, Z31
	VMOVDQU64    offsets<>(SB), Z30
	CONSTANT(0x01010101, Z29)
	CONSTANT(0x03020100, Z28)
	CONSTANT(1, Z27)
	CONSTANT(0x7f, Z26)
	CONSTANT(0x3f80, Z25)
	CONSTANT(0x3fc000, Z24)
	CONSTANT(0x80, Z0)
	CONSTANT(0x8000, Z1)
	CONSTANT(0xff, Z2)
	CONSTANT(63, Z3)
	CONSTANT(0x200000, Z4)

next:
	// Z16 gets the next CX bytes, up to 64.
	MOVQ       list_len+32(FP), CX
	SUBQ       R10, CX
	JLE        done
	MOVL       $64, AX
	CMPQ       CX, AX
	CMOVQGT    AX, CX
	MOVQ       $-1, R8
	BZHIQ      CX, R8, R8
	KMOVQ      R8, K1
	VMOVDQU8.Z (SI)(R10*1), K1, Z16

	// R8 gets a bit for each byte that starts a varint, and BX a bit for each varint that is odd.
	VPMOVB2M Z16, K1
	KMOVQ    K1, AX
	ADDQ     AX, AX
	ANDNQ    R8, AX, R8
	VPTESTMB Z29, Z16, K1
	KMOVQ    K1, BX
	PEXTQ    R8, BX, BX

	// An odd step is followed by a length, which may be odd too. So in each stretch of odd varints, every
	// second is a length. A carry through the stretches that start at odd places tells which those are.
	LEAQ  (BX)(BX*1), DX
	MOVQ  DX, AX
	ORQ   R12, AX
	ANDNQ BX, AX, AX
	ADDQ  BX, AX
	ADDQ  AX, AX
	XORQ  R12, AX
	ANDQ  DX, AX
	NOTQ  AX
	PDEPQ R8, AX, R8

	// Z17 gets the offset of each run, and Z16 its four bytes. R8 counts the runs, and R9 has the offset of a 17th.
	MOVL          $0x10000, R9
	PDEPQ         R8, R9, R9
	TZCNTQ        R9, R9
	KMOVQ         R8, K1
	POPCNTQ       R8, R8
	VPCOMPRESSB.Z Z30, K1, Z17
	VPMOVZXBD     X17, Z17
	VPMULLD       Z29, Z17, Z18
	VPADDD        Z28, Z18, Z18
	VPERMB        Z16, Z18, Z16

	// Z18 gets the steps, and Z19 their sizes. K2 has those with a second byte, and K3 with a third.
	VPTESTMD   Z0, Z16, K2
	VPTESTMD   Z1, Z16, K2, K3
	VPANDD     Z26, Z16, Z18
	VPSRLD     $1, Z16, Z22
	VPTERNLOGD $0xf8, Z25, Z22, K2, Z18
	VPSRLD     $2, Z16, Z22
	VPTERNLOGD $0xf8, Z24, Z22, K3, Z18
	VMOVDQA32  Z27, Z19
	VPADDD     Z27, Z19, K2, Z19
	VPADDD     Z27, Z19, K3, Z19

	// Z20 gets the lengths, and Z17 the offset after each run. K4 has the long ones.
	VPTESTMD Z27, Z16, K4
	VPSLLD   $3, Z19, Z22
	VPSRLVD  Z22, Z16, Z20
	VPANDD   Z2, Z20, Z20
	VPADDD.Z Z27, Z20, K4, Z20
	VPADDD   Z27, Z20, Z20
	VPADDD   Z19, Z17, Z17
	VPADDD   Z27, Z17, K4, Z17

	// Z21 gets the runs' ends, Z22 the words in which they start, and Z23 their places there.
	VPSRLD       $1, Z18, Z21
	VPADDD       Z20, Z21, Z21
	ADD_EARLIER(1)
	ADD_EARLIER(2)
	ADD_EARLIER(4)
	ADD_EARLIER(8)
	VPBROADCASTD R11, Z22
	VPADDD       Z22, Z21, Z21
	VPSUBD       Z20, Z21, Z22
	VPANDD       Z3, Z22, Z23
	VPSRLD       $6, Z22, Z22

	// R8 is cut to the runs before the first that has a long step, or that leaves its word, the set or the bytes.
	VPTESTNMD    Z4, Z18, K1
	VPADDD       Z20, Z23, Z18
	VPSUBD       Z27, Z18, Z18
	VPCMPUD      $2, Z3, Z18, K1, K1
	VPCMPUD      $1, Z5, Z22, K1, K1
	VPBROADCASTD CX, Z18
	VPCMPUD      $2, Z18, Z17, K1, K1
	KMOVW        K1, AX
	BZHIL        R8, AX, AX
	NOTL         AX
	TZCNTL       AX, R8
	JZ           done

	VMOVDQU32 Z22, 128(R13)
	VMOVDQU32 Z21, 192(R13)
	VMOVDQU32 Z17, 256(R13)
	STORE_BITS(0)
	STORE_BITS(1)
	MOVL      188(R13)(R8*4), R11

	// R9 is mostly right already. This branch lets the next bytes be loaded before all the above is done.
	CMPQ R8, $16
	JNE  stopShort
	CMPQ R9, $64
	JNE  advance

stopShort:
	MOVL 252(R13)(R8*4), R9

advance:
	ADDQ R9, R10

add:
	MOVL 124(R13)(R8*4), AX
	MOVQ -8(R13)(R8*8), BX
	ORQ  BX, (DI)(AX*8)
	DECQ R8
	JNZ  add
	JMP  next

done:
	VZEROUPPER
	MOVQ R10, nextAt+64(FP)
	MOVQ R11, nextEnd+72(FP)
	RET
