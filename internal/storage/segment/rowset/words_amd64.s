//go:build !purego

#include "textflag.h"

// BEGIN rounds the length in CX down to whole groups, or to 0 unless the flag is set. AX counts the words that are done.
#define BEGIN(flag) \
	MOVBQZX flag(SB), DX; \
	NEGQ    DX;           \
	ANDQ    DX, CX;       \
	XORQ    AX, AX;       \
	ANDQ    $-8, CX;      \
	JZ      done

#define REPEAT \
	ADDQ $8, AX; \
	CMPQ AX, CX; \
	JB   next

// COMBINE applies an instruction to one group of the words at SI and at DI, and stores the result at DI.
#define COMBINE(OP) \
	VMOVDQU (SI)(AX*8), Y0;       \
	VMOVDQU 32(SI)(AX*8), Y1;     \
	OP      (DI)(AX*8), Y0, Y0;   \
	OP      32(DI)(AX*8), Y1, Y1; \
	VMOVDQU Y0, (DI)(AX*8);       \
	VMOVDQU Y1, 32(DI)(AX*8)

// OR_SHIFTED adds to four words at DI those at SI, moved down by the bits in X4. X5 has 64 less that.
#define OR_SHIFTED(offset) \
	VMOVDQU offset(SI)(AX*8), Y0;         \
	VMOVDQU (offset+8)(SI)(AX*8), Y1;     \
	VPSRLQ  X4, Y0, Y0;                   \
	VPSLLQ  X5, Y1, Y1;                   \
	VPOR    Y0, Y1, Y0;                   \
	VPOR    offset(DI)(AX*8), Y0, Y0;     \
	VMOVDQU Y0, offset(DI)(AX*8)

// func andByVectors(s, other Set) int
TEXT ·andByVectors(SB), NOSPLIT, $0-56
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	MOVQ other_base+24(FP), SI
	BEGIN(·hasVectors)

next:
	COMBINE(VPAND)
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+48(FP)
	RET

// func orByVectors(s, other Set) int
TEXT ·orByVectors(SB), NOSPLIT, $0-56
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	MOVQ other_base+24(FP), SI
	BEGIN(·hasVectors)

next:
	COMBINE(VPOR)
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+48(FP)
	RET

// func andNotByVectors(s, other Set) int
TEXT ·andNotByVectors(SB), NOSPLIT, $0-56
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	MOVQ other_base+24(FP), SI
	BEGIN(·hasVectors)

next:
	COMBINE(VPANDN)
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+48(FP)
	RET

// func orShiftedByVectors(s, other Set, shift uint) int
TEXT ·orShiftedByVectors(SB), NOSPLIT, $0-64
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	MOVQ other_base+24(FP), SI
	BEGIN(·hasVectors)
	MOVQ  shift+48(FP), BX
	VMOVQ BX, X4
	NEGQ  BX
	ADDQ  $64, BX
	VMOVQ BX, X5

next:
	OR_SHIFTED(0)
	OR_SHIFTED(32)
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+56(FP)
	RET

// func fillByVectors(s Set) int
TEXT ·fillByVectors(SB), NOSPLIT, $0-32
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	BEGIN(·hasVectors)
	VPCMPEQD Y0, Y0, Y0

next:
	VMOVDQU Y0, (DI)(AX*8)
	VMOVDQU Y0, 32(DI)(AX*8)
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+24(FP)
	RET

// func zerosByVectors(s Set) int
TEXT ·zerosByVectors(SB), NOSPLIT, $0-32
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	BEGIN(·hasVectors)

next:
	VMOVDQU (DI)(AX*8), Y0
	VPOR    32(DI)(AX*8), Y0, Y1
	VPTEST  Y1, Y1
	JNZ     found
	REPEAT
	VZEROUPPER

done:
	MOVQ AX, ret+24(FP)
	RET

found:
	VPXOR     Y2, Y2, Y2
	VPCMPEQQ  Y0, Y2, Y0
	VPCMPEQQ  32(DI)(AX*8), Y2, Y1
	VMOVMSKPD Y0, BX
	VMOVMSKPD Y1, DX
	VZEROUPPER
	SHLL      $4, DX
	ORL       DX, BX
	NOTL      BX
	TZCNTL    BX, BX
	ADDQ      BX, AX
	MOVQ      AX, ret+24(FP)
	RET

// onesIn has how many bits each number below 16 has, and then a mask of such numbers.
DATA onesIn<>+0(SB)/8, $0x0302020102010100
DATA onesIn<>+8(SB)/8, $0x0403030203020201
DATA onesIn<>+16(SB)/8, $0x0f0f0f0f0f0f0f0f
GLOBL onesIn<>(SB), RODATA|NOPTR, $24

// COUNT_BYTES counts the bits in each byte of four words.
#define COUNT_BYTES(offset, counts) \
	VMOVDQU offset(DI)(AX*8), Y3; \
	VPSRLW  $4, Y3, Y4;           \
	VPAND   Y6, Y3, Y3;           \
	VPAND   Y6, Y4, Y4;           \
	VPSHUFB Y3, Y5, Y3;           \
	VPSHUFB Y4, Y5, Y4;           \
	VPADDB  Y4, Y3, counts

// func countByVectors(s Set) (done, count int)
TEXT ·countByVectors(SB), NOSPLIT, $0-40
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	XORQ BX, BX
	BEGIN(·hasVectors)
	VPXOR Y0, Y0, Y0
	CMPB  ·hasVectorCounts(SB), $0
	JNE   next
	VBROADCASTI128 onesIn<>(SB), Y5
	VPBROADCASTQ   onesIn<>+16(SB), Y6
	VPXOR          Y7, Y7, Y7

byTable:
	COUNT_BYTES(0, Y1)
	COUNT_BYTES(32, Y2)
	VPADDB  Y2, Y1, Y1
	VPSADBW Y7, Y1, Y1
	VPADDQ  Y1, Y0, Y0
	ADDQ    $8, AX
	CMPQ    AX, CX
	JB      byTable
	JMP     sum

next:
	VPOPCNTQ (DI)(AX*8), Z1
	VPADDQ   Z1, Z0, Z0
	REPEAT
	VEXTRACTI64X4 $1, Z0, Y1
	VPADDQ        Y1, Y0, Y0

sum:
	VEXTRACTI128  $1, Y0, X1
	VPADDQ        X1, X0, X0
	VPSRLDQ       $8, X0, X1
	VPADDQ        X1, X0, X0
	VMOVQ         X0, BX
	VZEROUPPER

done:
	MOVQ AX, done+24(FP)
	MOVQ BX, count+32(FP)
	RET
