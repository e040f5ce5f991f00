//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// In both loops AX is the offset, and CX that of the last vector, which may overlap the one before.

// func nextByVectors(text *byte, offsets int, p *Probe) int
TEXT ·nextByVectors(SB), NOSPLIT, $0-32
	MOVQ         text+0(FP), SI
	MOVQ         offsets+8(FP), CX
	SUBQ         $const_vectorBytes, CX
	MOVQ         p+16(FP), DI
	MOVQ         Probe_middleAt(DI), R8
	MOVQ         Probe_lastAt(DI), R9
	ADDQ         SI, R8
	ADDQ         SI, R9
	VPBROADCASTB Probe_first(DI), Y0
	VPBROADCASTB Probe_middle(DI), Y1
	VPBROADCASTB Probe_last(DI), Y2
	MOVQ         $const_caseBit, AX
	VMOVQ        AX, X3
	VPBROADCASTB X3, Y3
	XORQ         AX, AX

next:
	VPOR      (SI)(AX*1), Y3, Y4
	VPOR      (R8)(AX*1), Y3, Y5
	VPOR      (R9)(AX*1), Y3, Y6
	VPCMPEQB  Y0, Y4, Y4
	VPCMPEQB  Y1, Y5, Y5
	VPCMPEQB  Y2, Y6, Y6
	VPAND     Y4, Y5, Y4
	VPAND     Y4, Y6, Y4
	VPMOVMSKB Y4, DX
	TESTL     DX, DX
	JNZ       found
	ADDQ      $const_vectorBytes, AX
	CMPQ      AX, CX
	JBE       next
	SUBQ      $const_vectorBytes, AX
	CMPQ      AX, CX
	MOVQ      CX, AX
	JB        next
	MOVQ      $-1, AX
	JMP       done

found:
	BSFL DX, DX
	ADDQ DX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+24(FP)
	RET

// func bareByVectors(text *byte, size int) int
TEXT ·bareByVectors(SB), NOSPLIT, $0-24
	MOVQ         text+0(FP), SI
	MOVQ         size+8(FP), CX
	SUBQ         $const_vectorBytes, CX
	MOVQ         $const_escape, AX
	VMOVQ        AX, X0
	VPBROADCASTB X0, Y0
	XORQ         AX, AX

next:
	VMOVDQU   (SI)(AX*1), Y1
	VPCMPEQB  Y0, Y1, Y2
	VPOR      Y1, Y2, Y2
	VPMOVMSKB Y2, DX
	TESTL     DX, DX
	JNZ       found
	ADDQ      $const_vectorBytes, AX
	CMPQ      AX, CX
	JBE       next
	SUBQ      $const_vectorBytes, AX
	CMPQ      AX, CX
	MOVQ      CX, AX
	JB        next
	ADDQ      $const_vectorBytes, AX
	JMP       done

found:
	BSFL DX, DX
	ADDQ DX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+16(FP)
	RET

// These are a quote, a backslash and the last control character, four times each.
DATA jsonBytes<>+0(SB)/4, $0x22222222
DATA jsonBytes<>+4(SB)/4, $0x5c5c5c5c
DATA jsonBytes<>+8(SB)/4, $0x1f1f1f1f
GLOBL jsonBytes<>(SB), RODATA|NOPTR, $12

// func insideStringByVectors(text *byte, size int) int
//
// DI is 1 if the vector starts with the quote of an escape.
TEXT ·insideStringByVectors(SB), NOSPLIT, $0-24
	MOVQ         text+0(FP), SI
	MOVQ         size+8(FP), CX
	SUBQ         $const_vectorBytes, CX
	VPBROADCASTD jsonBytes<>+0(SB), Y0
	VPBROADCASTD jsonBytes<>+4(SB), Y1
	VPBROADCASTD jsonBytes<>+8(SB), Y2
	XORL         AX, AX
	XORL         DI, DI

next:
	VMOVDQU   (SI)(AX*1), Y3
	VPCMPEQB  Y0, Y3, Y4
	VPMOVMSKB Y4, DX
	VPCMPEQB  1(SI)(AX*1), Y0, Y4
	VPCMPEQB  Y1, Y3, Y5
	VPMOVMSKB Y5, BX
	VPANDN    Y5, Y4, Y5
	VPMINUB   Y2, Y3, Y4
	VPCMPEQB  Y4, Y3, Y4
	VPOR      Y4, Y5, Y5
	VPMOVMSKB Y5, R8
	LEAL      (DI)(BX*2), DI
	NOTL      DI
	ANDL      DI, DX
	ORL       R8, DX
	JNZ       found
	MOVL      BX, DI
	SHRL      $31, DI
	ADDQ      $const_vectorBytes, AX
	CMPQ      AX, CX
	JB        next
	ADDQ      DI, AX
	JMP       done

found:
	BSFL DX, DX
	ADDQ DX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+16(FP)
	RET

// NEXT_CLASS keeps in DX the offsets whose byte has the next lower class, and whose next byte's offset was in DX.
#define NEXT_CLASS \
	VPADDB   Z16, Z16, Z16; \
	VPMOVB2M Z16, K1;       \
	KMOVQ    K1, BX;        \
	SHRQ     $1, DX;        \
	ANDQ     BX, DX

// func skipByVectors(text *byte, size int, c *Classes) int
//
// It loads 64 bytes, and judges the first 57 offsets.
TEXT ·skipByVectors(SB), NOSPLIT, $0-32
	MOVQ       text+0(FP), SI
	MOVQ       size+8(FP), CX
	MOVQ       c+16(FP), DI
	VMOVDQU64  (DI), Z20
	VMOVDQU64  64(DI), Z21
	VPTERNLOGQ $0xff, Z22, Z22, Z22
	MOVQ       $-1, R8
	XORQ       AX, AX

next:
	BZHIQ      CX, R8, DX
	CMPQ       CX, $64
	CMOVQGE    R8, DX
	KMOVQ      DX, K1
	VMOVDQA64  Z22, Z16
	VMOVDQU8   (SI)(AX*1), K1, Z16
	VPMOVB2M   Z16, K1
	VPERMI2B   Z21, Z20, Z16

	// Every byte from the first that is missing or beyond ASCII gets all classes.
	KMOVQ    K1, BX
	MOVQ     BX, DX
	NEGQ     DX
	ORQ      BX, DX
	KMOVQ    DX, K1
	VMOVDQU8 Z22, K1, Z16

	VPMOVB2M Z16, K1
	KMOVQ    K1, DX
	NEXT_CLASS
	NEXT_CLASS
	NEXT_CLASS
	NEXT_CLASS
	NEXT_CLASS
	NEXT_CLASS
	NEXT_CLASS
	JNZ      found
	ADDQ     $57, AX
	SUBQ     $57, CX
	JMP      next

found:
	TZCNTQ DX, DX
	ADDQ   DX, AX
	MOVQ   AX, ret+24(FP)
	RET

// PROBE broadcasts the needle's byte at an offset to want, and to loose the bit in which a byte of the text may differ from that.
#define PROBE(offset, want, loose) \
	VPBROADCASTB (DI)(offset*1), want; \
	VPSUBB       Z27, want, loose;     \
	VPCMPUB      $1, Z28, loose, K1;   \
	VMOVDQU8.Z   Z29, K1, loose

// FIT keeps in K1 the offsets at which the text from a register on has a probe's byte.
#define FIT(text, want, loose) \
	VMOVDQU8.Z (text)(AX*1), K3, Z24; \
	VPORQ      loose, Z24, Z24;       \
	VPCMPEQB   want, Z24, K1, K1

// func indexByVectors(text *byte, size int, needle string) int
//
// It probes for the first, the middle and the last byte, and then compares the whole needle, in Z22. Masks keep every load inside the text.
// CX is how many offsets are left, and K2 has the needle's bytes.
TEXT ·indexByVectors(SB), NOSPLIT, $0-40
	MOVQ         text+0(FP), SI
	MOVQ         size+8(FP), CX
	MOVQ         needle_base+16(FP), DI
	MOVQ         needle_len+24(FP), R9
	MOVQ         $-1, R10
	BZHIQ        R9, R10, DX
	KMOVQ        DX, K2
	MOVQ         R9, R8
	SHRQ         $1, R8
	DECQ         R9
	SUBQ         R9, CX
	VPBROADCASTD letters<>+0(SB), Z27
	VPBROADCASTD letters<>+4(SB), Z28
	VPBROADCASTD letters<>+8(SB), Z29
	XORL         AX, AX
	PROBE(AX, Z16, Z17)
	PROBE(R8, Z18, Z19)
	PROBE(R9, Z20, Z21)
	VMOVDQU8.Z   (DI), K2, Z22
	VPSUBB       Z27, Z22, Z23
	VPCMPUB      $1, Z28, Z23, K1
	VMOVDQU8.Z   Z29, K1, Z23
	ADDQ         SI, R8
	ADDQ         SI, R9
	KXNORQ       K3, K3, K3

next:
	CMPQ  CX, $64
	JAE   whole
	BZHIQ CX, R10, DX
	KMOVQ DX, K3

whole:
	KMOVQ    K3, K1
	FIT(SI, Z16, Z17)
	FIT(R8, Z18, Z19)
	FIT(R9, Z20, Z21)
	KORTESTQ K1, K1
	JNZ      fits

advance:
	ADDQ       $64, AX
	SUBQ       $64, CX
	CMPQ       CX, $const_prefetchBytes
	JLE        near
	PREFETCHT1 const_prefetchBytes(SI)(AX*1)
	JMP        whole

near:
	TESTQ CX, CX
	JG    next
	MOVQ $-1, ret+32(FP)
	RET

fits:
	KMOVQ K1, DX

compare:
	TZCNTQ     DX, BX
	ADDQ       AX, BX
	VMOVDQU8.Z (SI)(BX*1), K2, Z24
	VPORQ      Z23, Z24, Z24
	VPCMPUB    $4, Z22, Z24, K1
	KORTESTQ   K1, K1
	JZ         found
	BLSRQ      DX, DX
	JNZ        compare
	JMP        advance

found:
	MOVQ BX, ret+32(FP)
	RET

// These are the first letter, the number of letters and the case bit, four times each.
DATA letters<>+0(SB)/4, $0x61616161
DATA letters<>+4(SB)/4, $0x1a1a1a1a
DATA letters<>+8(SB)/4, $0x20202020
GLOBL letters<>(SB), RODATA|NOPTR, $12
