//go:build !purego

#include "textflag.h"

// SPECIAL sets a bit of mask for each of 16 bytes that is not plain. Flipping bit 1
// moves the quote to just above the control characters, so one comparison finds both.
#define SPECIAL(from, mask) \
	MOVOU    from, X0; \
	MOVO     X0, X1;   \
	PXOR     X4, X0;   \
	PCMPEQB  X6, X1;   \
	MOVO     X0, X2;   \
	PMINUB   X5, X2;   \
	PCMPEQB  X2, X0;   \
	POR      X1, X0;   \
	PMOVMSKB X0, mask

DATA vectors<>+0(SB)/8, $0x0202020202020202
DATA vectors<>+8(SB)/8, $0x0202020202020202
DATA vectors<>+16(SB)/8, $0x2020202020202020
DATA vectors<>+24(SB)/8, $0x2020202020202020
DATA vectors<>+32(SB)/8, $0x5c5c5c5c5c5c5c5c
DATA vectors<>+40(SB)/8, $0x5c5c5c5c5c5c5c5c
GLOBL vectors<>(SB), RODATA|NOPTR, $48

// func plainVectors(s string, i int) int
TEXT ·plainVectors(SB), NOSPLIT, $0-32
	MOVQ  s_base+0(FP), SI
	MOVQ  s_len+8(FP), DX
	MOVQ  i+16(FP), DI
	MOVOU vectors<>+0(SB), X4
	MOVOU vectors<>+16(SB), X5
	MOVOU vectors<>+32(SB), X6
	SUBQ  $32, DX

next:
	CMPQ DI, DX
	JGT  last
	SPECIAL((SI)(DI*1), AX)
	SPECIAL(16(SI)(DI*1), BX)
	SHLL $16, BX
	ORL  BX, AX
	JNZ  found
	ADDQ $32, DI
	JMP  next

last:
	// The last 32 bytes overlap those that were read. The bit after them stands for the end.
	SPECIAL((SI)(DX*1), AX)
	SPECIAL(16(SI)(DX*1), BX)
	SHLL $16, BX
	ORL  BX, AX
	BTSQ $32, AX
	MOVQ DI, CX
	SUBQ DX, CX
	SHRQ CX, AX

found:
	BSFQ AX, AX
	ADDQ DI, AX
	MOVQ AX, ret+24(FP)
	RET

// func markVectors(marks *byte, text string)
TEXT ·markVectors(SB), NOSPLIT, $0-24
	MOVQ  marks+0(FP), R8
	MOVQ  text_base+8(FP), SI
	MOVQ  text_len+16(FP), DX
	MOVOU vectors<>+0(SB), X4
	MOVOU vectors<>+16(SB), X5
	MOVOU vectors<>+32(SB), X6
	SUBQ  $32, DX
	XORQ  DI, DI

next:
	SPECIAL((SI)(DI*1), AX)
	SPECIAL(16(SI)(DI*1), BX)
	SHLL $16, BX
	ORL  BX, AX
	MOVL AX, (R8)
	ADDQ $4, R8
	ADDQ $32, DI
	CMPQ DI, DX
	JLE  next

	// The last 32 bytes overlap those that were read.
	SPECIAL((SI)(DX*1), AX)
	SPECIAL(16(SI)(DX*1), BX)
	SHLL $16, BX
	ORL  BX, AX
	MOVQ DI, CX
	SUBQ DX, CX
	SHRQ CX, AX
	MOVL AX, (R8)
	RET

// func countVectors(text []byte) int
TEXT ·countVectors(SB), NOSPLIT, $0-32
	MOVQ    text_base+0(FP), SI
	MOVQ    text_len+8(FP), DX
	MOVOU   vectors<>+0(SB), X4
	MOVOU   vectors<>+16(SB), X5
	MOVOU   vectors<>+32(SB), X6
	PXOR    X3, X3
	PXOR    X7, X7
	LEAQ    (SI)(DX*1), CX
	JMP     more

next:
	// The comparison is SPECIAL's, but signed, so the bytes from 0x80 on fail it too. X3 sums those that pass.
	MOVOU   (SI), X0
	MOVO    X0, X1
	PXOR    X4, X0
	PCMPEQB X6, X1
	PCMPGTB X5, X0
	PANDN   X0, X1
	PXOR    X2, X2
	PSUBB   X1, X2
	PSADBW  X7, X2
	PADDQ   X2, X3
	ADDQ    $16, SI

more:
	CMPQ    SI, CX
	JB      next
	PSHUFD  $0xee, X3, X0
	PADDQ   X0, X3
	MOVQ    X3, AX
	SUBQ    AX, DX
	MOVQ    DX, ret+24(FP)
	RET
