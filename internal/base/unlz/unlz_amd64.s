//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func quickLoop(b *Block, compressed *byte, last, until int, table *[256]token)
//
// SI is the next token, DI the end of the text, R8 its start, and R12 the last offset. R9 and R10 bound SI and DI.
TEXT ·quickLoop(SB), NOSPLIT, $0-40
	MOVQ b+0(FP), AX
	MOVQ compressed+8(FP), SI
	MOVQ last+16(FP), R9
	ADDQ SI, R9
	ADDQ Block_read(AX), SI
	MOVQ Block_text(AX), R8
	MOVQ Block_done(AX), DI
	ADDQ R8, DI
	MOVQ until+24(FP), R10
	ADDQ R8, R10
	MOVQ Block_offset(AX), R12
	MOVQ table+32(FP), R11

next:
	MOVBLZX (SI), BX
	MOVQ    (SI), AX
	ADDL    BX, BX
	CMPB    token_quick(R11)(BX*8), $0
	JEQ     rare

	// DX is the offset, and CX the length.
	MOVWLZX token_offsetField(R11)(BX*8), DX
	BEXTRL  DX, AX, DX
	ADDL    token_offsetBase(R11)(BX*8), DX
	CMOVQEQ R12, DX
	MOVWLZX token_moreLength(R11)(BX*8), CX
	BEXTRL  CX, AX, CX
	MOVBLZX token_length(R11)(BX*8), AX
	ADDL    AX, CX

	// R13 is where the copy goes, and R14 where it comes from.
	MOVBLZX token_head(R11)(BX*8), AX
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU Y0, (DI)
	MOVBLZX token_literals(R11)(BX*8), R13
	ADDQ    DI, R13
	MOVQ    R13, R14
	SUBQ    DX, R14
	CMPQ    R14, R8
	JB      done
	CMPQ    CX, DX
	JA      done
	VMOVDQU (R14), Y0
	VMOVDQU 32(R14), Y1
	VMOVDQU Y0, (R13)
	VMOVDQU Y1, 32(R13)
	CMPQ    CX, $64
	JA      long

copied:
	MOVBLZX token_bytes(R11)(BX*8), AX
	ADDQ    AX, SI
	LEAQ    (R13)(CX*1), DI
	MOVQ    DX, R12

advanced:
	CMPQ    DI, R10
	JAE     done
	CMPQ    SI, R9
	JBE     next

done:
	MOVQ b+0(FP), AX
	SUBQ compressed+8(FP), SI
	MOVQ SI, Block_read(AX)
	SUBQ R8, DI
	MOVQ DI, Block_done(AX)
	MOVQ R12, Block_offset(AX)
	VZEROUPPER
	RET

long:
	MOVQ $64, AX

more:
	VMOVDQU (R14)(AX*1), Y0
	VMOVDQU 32(R14)(AX*1), Y1
	VMOVDQU Y0, (R13)(AX*1)
	VMOVDQU Y1, 32(R13)(AX*1)
	ADDQ    $64, AX
	CMPQ    AX, CX
	JB      more
	JMP     copied

	// An ID is often a token of 30 literals or more.
rare:
	CMPB    AX, $const_manyLiteralsTag
	JNE     done
	MOVBLZX 1(SI), CX
	ADDL    $30, CX
	LEAQ    (SI)(CX*1), DX
	CMPQ    DX, R9
	JA      done
	XORL    AX, AX

literals:
	VMOVDQU 2(SI)(AX*1), Y0
	VMOVDQU 34(SI)(AX*1), Y1
	VMOVDQU Y0, (DI)(AX*1)
	VMOVDQU Y1, 32(DI)(AX*1)
	ADDQ    $64, AX
	CMPQ    AX, CX
	JB      literals
	LEAQ    2(DX), SI
	ADDQ    CX, DI
	JMP     advanced
