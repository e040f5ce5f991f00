//go:build !purego

#include "textflag.h"

// func addGroups(p []byte, sums []uint64, how *[26]unpacking) (bytes, places int)
TEXT ·addGroups(SB), NOSPLIT, $0-72
	MOVQ p_base+0(FP), SI
	MOVQ p_len+8(FP), R8
	MOVQ sums_base+24(FP), DI
	MOVQ sums_len+32(FP), R9
	MOVQ how+48(FP), R10
	SUBQ $32, R8
	XORQ AX, AX // bytes
	XORQ BX, BX // places

group:
	CMPQ    AX, R8
	JGT     done
	MOVBQZX (SI)(AX*1), CX
	MOVQ    CX, DX
	ANDQ    $31, CX // the width
	CMPQ    CX, $25
	JGT     done
	SHRQ    $5, DX
	LEAQ    8(BX)(DX*8), DX // the place after the group
	CMPQ    DX, R9
	JGT     done
	MOVQ    DX, BX

	MOVQ        CX, DX
	SHRQ        $1, DX
	ADDQ        AX, DX
	VMOVDQU     1(SI)(AX*1), X0
	VINSERTI128 $1, 1(SI)(DX*1), Y0, Y0
	LEAQ        1(AX)(CX*1), AX
	SHLQ        $7, CX
	VPSHUFB     (R10)(CX*1), Y0, Y0
	VPSRLVD     32(R10)(CX*1), Y0, Y0
	VPAND       64(R10)(CX*1), Y0, Y0

	VEXTRACTI128 $1, Y0, X1
	VPMOVZXDQ    X0, Y0
	VPMOVZXDQ    X1, Y1
	VPADDQ       -64(DI)(BX*8), Y0, Y0
	VPADDQ       -32(DI)(BX*8), Y1, Y1
	VMOVDQU      Y0, -64(DI)(BX*8)
	VMOVDQU      Y1, -32(DI)(BX*8)
	JMP          group

done:
	VZEROUPPER
	MOVQ AX, bytes+56(FP)
	MOVQ BX, places+64(FP)
	RET
