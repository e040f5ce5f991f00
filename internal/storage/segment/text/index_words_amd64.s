//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// ENTRY sets AX to the address of the entry whose number is in CX.
#define ENTRY \
	MOVL   CX, AX                     \
	ANDL   $(const_pageEntries-1), AX \
	SHRL   $const_pageBits, CX        \
	IMUL3Q $wordEntry__size, AX, AX   \
	ADDQ   (R13)(CX*8), AX

// func listKnown(x *wordIndex, keys []wordKey, numbers *uint32, from int, out *posting) (unknown, written int)
TEXT ·listKnown(SB), NOSPLIT, $0-72
	MOVQ  x+0(FP), DI
	MOVQ  from+40(FP), BX
	MOVQ  BX, SI
	SHLQ  $5, SI
	ADDQ  keys_base+8(FP), SI
	MOVQ  numbers+32(FP), R8
	MOVQ  wordIndex_hashes(DI), R9
	MOVQ  wordIndex_likely(DI), R10
	MOVQ  wordIndex_slots(DI), R11
	MOVQ  wordIndex_entries(DI), R13
	MOVQ  out+48(FP), R15
	MOVL  $0xaa, AX
	KMOVB AX, K7
	TESTQ BX, BX
	JLT   hash
	MOVL  (R10)(BX*4), CX
	ENTRY
	JMP   list

hash:
	// hashAll, for the key that is two steps ahead.
	MOVQ       (wordIndex_slots+8)(DI), R12
	DECQ       R12
	LEAQ       (2*const_keysAhead)(BX), AX
	CMPQ       AX, keys_len+16(FP)
	JCC        probe
	MOVQ       (64*const_keysAhead)(SI), DX
	MOVQ       (64*const_keysAhead+8)(SI), AX
	XORQ       wordIndex_seed(DI), DX
	XORQ       (wordIndex_seed+8)(DI), AX
	MULXQ      AX, AX, CX
	XORQ       CX, AX
	MOVQ       (64*const_keysAhead+16)(SI), DX
	MOVQ       (64*const_keysAhead+24)(SI), CX
	XORQ       (wordIndex_seed+16)(DI), DX
	XORQ       (wordIndex_seed+24)(DI), CX
	MULXQ      CX, CX, DX
	XORQ       CX, AX
	XORQ       DX, AX
	MOVQ       $const_factor0, CX
	IMULQ      CX, AX
	SHRQ       $32, AX
	MOVL       AX, (8*const_keysAhead)(R9)(BX*4)
	ANDQ       R12, AX
	PREFETCHT0 (R11)(AX*8)
	PREFETCHT0 24(R11)(AX*8)

probe:
	// probeAll, for the key that is one step ahead. It tries four slots, whose hashes K7 picks.
	LEAQ         const_keysAhead(BX), AX
	CMPQ         AX, keys_len+16(FP)
	JCC          compare
	MOVL         (4*const_keysAhead)(R9)(BX*4), AX
	VPBROADCASTD (4*const_keysAhead)(R9)(BX*4), Y16
	ANDQ         R12, AX
	SUBQ         $3, R12
	CMPQ         AX, R12
	CMOVQHI      R12, AX
	LEAQ         (R11)(AX*8), AX
	VPCMPEQD     (AX), Y16, K7, K1
	KMOVB        K1, CX
	TZCNTL       CX, CX
	ANDL         $6, CX
	MOVL         (AX)(CX*4), CX
	MOVL         CX, (4*const_keysAhead)(R10)(BX*4)
	ENTRY
	PREFETCHT0   (AX)
	PREFETCHT0   (wordEntry__size-1)(AX)

compare:
	TESTQ     BX, BX
	JLT       next
	MOVL      (R10)(BX*4), CX
	ENTRY
	VMOVDQU64 (SI), Y16
	VPCMPQ    $4, wordEntry_key(AX), Y16, K1 // unequal
	KORTESTB  K1, K1
	JNE       done

list:
	// appendPostings, for the open run. It starts at R14 and ends at CX. R12 gets how many postings it has.
	MOVL    (R10)(BX*4), DX
	MOVL    DX, posting_entry(R15)
	MOVL    DX, (posting__size+posting_entry)(R15)
	MOVL    (wordEntry_open+run_from)(AX), R14
	MOVL    (wordEntry_open+run_to)(AX), CX
	MOVL    CX, R12
	SUBL    R14, R12
	LEAL    -2(R12), DX
	MOVL    DX, (posting__size+posting_value)(R15)
	MOVL    $2, DX
	CMPL    R12, DX
	CMOVLHI DX, R12
	MOVL    R14, DX
	SUBL    wordEntry_closedTo(AX), DX
	LEAL    -1(R12)(DX*2), DX
	MOVL    DX, posting_value(R15)

	// They are kept only if this string starts a new run.
	MOVL    (R8)(BX*4), DX
	CMPL    CX, DX
	CMOVLCS DX, R14
	CMOVLCC wordEntry_closedTo(AX), CX
	MOVL    CX, wordEntry_closedTo(AX)
	SBBL    CX, CX
	ANDL    CX, R12
	LEAQ    (R15)(R12*posting__size), R15
	INCL    DX
	MOVL    R14, (wordEntry_open+run_from)(AX)
	MOVL    DX, (wordEntry_open+run_to)(AX)

next:
	ADDQ $32, SI
	INCQ BX
	CMPQ BX, keys_len+16(FP)
	JLT  hash

done:
	MOVQ BX, unknown+56(FP)
	SUBQ out+48(FP), R15
	SHRQ $3, R15
	MOVQ R15, written+64(FP)
	RET
