//go:build !purego

#include "dispatch_amd64.h"
#include "go_asm.h"
#include "textflag.h"

// These functions turn a lane of up to 16 bits into 64 values in six instructions, with no branch on its width.
// Eight words of a lane are eight squares of 8 by 8 bits. VPERMB gathers each square into one word,
// and GF2P8AFFINEQB flips it about its diagonal. Interleaving two such results gives 16 bits a value.
//
// They use only the registers from Z16 on, which need no VZEROUPPER.

// The squares are in the order 0, 4, 1, 5, 2, 6, 3, 7, which the interleaving undoes.
DATA squares<>+0(SB)/8, $0x0008101820283038
DATA squares<>+8(SB)/8, $0x040c141c242c343c
DATA squares<>+16(SB)/8, $0x0109111921293139
DATA squares<>+24(SB)/8, $0x050d151d252d353d
DATA squares<>+32(SB)/8, $0x020a121a222a323a
DATA squares<>+40(SB)/8, $0x060e161e262e363e
DATA squares<>+48(SB)/8, $0x030b131b232b333b
DATA squares<>+56(SB)/8, $0x070f171f272f373f
GLOBL squares<>(SB), RODATA|NOPTR, $64

DATA diagonal<>+0(SB)/8, $0x8040201008040201
GLOBL diagonal<>(SB), RODATA|NOPTR, $8

// SET_WIDTH sets K1 and K2 to the words of a lane whose width is in AX.
#define SET_WIDTH \
	MOVL     $-1, DX;    \
	BZHIL    AX, DX, DX; \
	KMOVW    DX, K1;     \
	KSHIFTRW $8, K1, K2

#define LOAD_CONSTANTS \
	VMOVDQU64    squares<>(SB), Z30; \
	VPBROADCASTQ diagonal<>(SB), Z31

// UNPACK sets Z16 to the first 32 values of the lane at SI, and Z17 to the others.
#define UNPACK \
	VMOVDQU64.Z    (SI), K1, Z18;     \
	VMOVDQU64.Z    64(SI), K2, Z19;   \
	VPERMB         Z18, Z30, Z18;     \
	VPERMB         Z19, Z30, Z19;     \
	VGF2P8AFFINEQB $0, Z18, Z31, Z18; \
	VGF2P8AFFINEQB $0, Z19, Z31, Z19; \
	VPUNPCKLBW     Z19, Z18, Z16;     \
	VPUNPCKHBW     Z19, Z18, Z17

// KEEP clears the bits of the mask in BX that K3 and K4 lack, and stores it at DI.
#define KEEP \
	KUNPCKDQ K3, K4, K3; \
	KMOVQ    K3, DX;     \
	ANDQ     DX, BX;     \
	MOVQ     BX, (DI)

// ADVANCE goes on to the next lane and mask.
#define ADVANCE \
	ADDQ R8, SI; \
	ADDQ $8, DI; \
	DECQ CX;     \
	JNZ  next

// COMPARE sets K3 and K4 to the values that are at most Z29 once Z28 is taken from them.
#define COMPARE \
	VPSUBW  Z28, Z16, Z16;    \
	VPSUBW  Z28, Z17, Z17;    \
	VPCMPUW $2, Z29, Z16, K3; \
	VPCMPUW $2, Z29, Z17, K4

// func keepBetween(data *byte, width, stride int, masks *uint64, lanes, low, span int)
TEXT ·keepBetween(SB), NOSPLIT, $0-56
	UNLESS_AVX512(·keepBetweenAVX2)
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), AX
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	SET_WIDTH
	LOAD_CONSTANTS
	MOVQ         low+40(FP), AX
	VPBROADCASTW AX, Z28
	MOVQ         span+48(FP), AX
	VPBROADCASTW AX, Z29

next:
	MOVQ  (DI), BX
	TESTQ BX, BX
	JZ    skip
	UNPACK
	COMPARE
	KEEP

skip:
	ADVANCE
	RET

// LOOK_UP sets K3 and K4 to the values that are in a set once Z28 is added to them. The set has R10 pages
// of 1,024 bits at R9. Each value is replaced with its 16 bits of the set, in the turn of its page. Z29 has ones.
#define LOOK_UP \
	VPADDW Z28, Z16, Z16; \
	VPADDW Z28, Z17, Z17; \
	VPSRLW $4, Z16, Z18;  \
	VPSRLW $4, Z17, Z19;  \
	VPSRLW $10, Z16, Z20; \
	VPSRLW $10, Z17, Z21; \
	VPXORQ Z27, Z27, Z27; \
page: \
	VMOVDQU64 (R9), Z24;         \
	VMOVDQU64 64(R9), Z25;       \
	VPCMPEQW  Z20, Z27, K3;      \
	VPCMPEQW  Z21, Z27, K4;      \
	VPERMI2W  Z25, Z24, K3, Z18; \
	VPERMI2W  Z25, Z24, K4, Z19; \
	VPADDW    Z29, Z27, Z27;     \
	ADDQ      $128, R9;          \
	DECQ      R10;               \
	JNZ       page;              \
	VPANDQ    Z26, Z16, Z16;     \
	VPANDQ    Z26, Z17, Z17;     \
	VPSRLVW   Z16, Z18, Z18;     \
	VPSRLVW   Z17, Z19, Z19;     \
	VPTESTMW  Z29, Z18, K3;      \
	VPTESTMW  Z29, Z19, K4

#define LOAD_LOOK_UP_CONSTANTS \
	MOVL         $1, AX;  \
	VPBROADCASTW AX, Z29; \
	MOVL         $15, AX; \
	VPBROADCASTW AX, Z26

// func keepIn(data *byte, width, stride int, masks *uint64, lanes, base int, set *uint64, pages int)
TEXT ·keepIn(SB), NOSPLIT, $0-64
	UNLESS_AVX512(·keepInAVX2)
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), AX
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	SET_WIDTH
	LOAD_CONSTANTS
	LOAD_LOOK_UP_CONSTANTS
	MOVQ         base+40(FP), AX
	VPBROADCASTW AX, Z28

next:
	MOVQ  (DI), BX
	TESTQ BX, BX
	JZ    skip
	UNPACK
	MOVQ  set+48(FP), R9
	MOVQ  pages+56(FP), R10
	LOOK_UP
	KEEP

skip:
	ADVANCE
	RET

// APPEND appends at R9 those of 32 values that the low half of BX has.
#define APPEND(values) \
	VPADDW        Z28, values, values; \
	KMOVD         BX, K3;              \
	VPCOMPRESSW   values, K3, values;  \
	VMOVDQU64     values, (R9);        \
	POPCNTL       BX, DX;              \
	LEAQ          (R9)(DX*2), R9

// func listValues(data *byte, width, stride int, masks *uint64, lanes, base int, out *uint16) (count int)
TEXT ·listValues(SB), NOSPLIT, $0-64
	UNLESS_AVX512(·listValuesAVX2)
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), AX
	MOVQ stride+16(FP), R8
	MOVQ masks+24(FP), DI
	MOVQ lanes+32(FP), CX
	MOVQ out+48(FP), R9
	SET_WIDTH
	LOAD_CONSTANTS
	MOVQ         base+40(FP), AX
	VPBROADCASTW AX, Z28

next:
	MOVQ  (DI), BX
	TESTQ BX, BX
	JZ    skip
	UNPACK
	APPEND(Z16)
	SHRQ $32, BX
	APPEND(Z17)

skip:
	ADVANCE
	SUBQ out+48(FP), R9
	SHRQ $1, R9
	MOVQ R9, count+56(FP)
	RET

// func getValue(data *byte, width, i int) uint64
TEXT ·getValue(SB), NOSPLIT, $0-32
	UNLESS_AVX512(·getValueAVX2)
	MOVQ         data+0(FP), SI
	MOVQ         width+8(FP), AX
	MOVQ         i+16(FP), CX
	XORQ         BX, BX
	BTSQ         CX, BX
	VPBROADCASTQ BX, Z16
	MOVQ         $-1, DX
	BZHIQ        AX, DX, DX
	XORQ         AX, AX
	XORQ         CX, CX

next:
	KMOVB       DX, K1
	VMOVDQU64.Z (SI), K1, Z17
	VPTESTMQ    Z16, Z17, K2
	KMOVB       K2, BX
	SHLXQ       CX, BX, BX
	ORQ         BX, AX
	ADDQ        $64, SI
	ADDQ        $8, CX
	SHRQ        $8, DX
	JNZ         next
	MOVQ        AX, ret+24(FP)
	RET

// In the passes, R11 is the pass, R12 the header, DI the live masks, R13 the masks of the result, and CX the blocks that are left.
#define BEGIN_PASS \
	MOVQ pass_headers(R11), R12; \
	MOVQ pass_live(R11), DI;     \
	MOVQ pass_out(R11), R13;     \
	MOVQ pass_blocks(R11), CX;   \
	LOAD_CONSTANTS

// READ_HEADER skips a block that has no live value. It sets AX to the width, R9 to the base, and R10 to the most that a value can be.
#define READ_HEADER \
	MOVQ  (DI), BX;     \
	ORQ   8(DI), BX;    \
	ORQ   16(DI), BX;   \
	ORQ   24(DI), BX;   \
	JZ    skip;         \
	MOVQ  (R12), R9;    \
	MOVL  8(R12), AX;   \
	ANDL  $127, AX;     \
	CMPL  AX, $16;      \
	JA    done;         \
	CMPQ  R9, $0xffff;  \
	JA    done;         \
	MOVL  $-1, R10;     \
	BZHIL AX, R10, R10; \
	ADDQ  R9, R10;      \
	CMPQ  R10, $0xffff; \
	JA    done

#define SKIP_IF_OUTSIDE \
	CMPQ R10, pass_low(R11); \
	JB   skip;               \
	CMPQ R9, pass_high(R11); \
	JA   skip

// FIND_LANES sets SI to the block's lanes and R8 to the size of one, or stops if they are not at hand. A block of no bits is.
#define FIND_LANES \
	MOVL    8(R12), SI;          \
	SHRL    $7, SI;              \
	SHLQ    $3, SI;              \
	SUBQ    pass_start(R11), SI; \
	LEAQ    (AX*8), R8;          \
	TESTQ   R8, R8;              \
	CMOVQEQ R8, SI;              \
	TESTQ   SI, SI;              \
	JS      done;                \
	LEAQ    (SI)(R8*4), DX;      \
	CMPQ    DX, pass_size(R11);  \
	JG      done;                \
	ADDQ    pass_data(R11), SI;  \
	SET_WIDTH

// ADD_FOUND adds to a mask of the result the bits of BX that K3 and K4 have.
#define ADD_FOUND(mask) \
	KUNPCKDQ K3, K4, K3; \
	KMOVQ    K3, DX;     \
	ANDQ     BX, DX;     \
	ORQ      DX, mask

#define NEXT_BLOCK \
	ADDQ $12, R12; \
	ADDQ $32, DI;  \
	ADDQ $32, R13; \
	DECQ CX;       \
	JNZ  next

#define COUNT_TAKEN \
	MOVQ pass_blocks(R11), AX; \
	SUBQ CX, AX

#define COMPARE_LANE(offset) \
	MOVQ offset(DI), BX;    \
	UNPACK;                 \
	COMPARE;                \
	ADD_FOUND(offset(R13)); \
	ADDQ R8, SI

// func passBetween(p *pass) (taken int)
TEXT ·passBetween(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), R11
	BEGIN_PASS
	MOVL         $0xffff, AX
	CMPQ         AX, pass_high(R11)
	CMOVQHI      pass_high(R11), AX
	SUBQ         pass_low(R11), AX
	VPBROADCASTW AX, Z29

next:
	READ_HEADER
	SKIP_IF_OUTSIDE
	CMPQ      R9, pass_low(R11)
	JB        compare
	CMPQ      R10, pass_high(R11)
	JA        compare
	VMOVDQU64 (DI), Y16
	VPORQ     (R13), Y16, Y16
	VMOVDQU64 Y16, (R13)
	JMP       skip

compare:
	FIND_LANES
	MOVQ         pass_low(R11), AX
	SUBQ         R9, AX
	VPBROADCASTW AX, Z28
	COMPARE_LANE(0)
	COMPARE_LANE(8)
	COMPARE_LANE(16)
	COMPARE_LANE(24)

skip:
	NEXT_BLOCK

done:
	COUNT_TAKEN
	MOVQ AX, taken+8(FP)
	RET

// func passIn(p *pass) (taken int)
TEXT ·passIn(SB), NOSPLIT, $16-16
	MOVQ p+0(FP), R11
	BEGIN_PASS
	LOAD_LOOK_UP_CONSTANTS

next:
	READ_HEADER
	SKIP_IF_OUTSIDE
	FIND_LANES

	// The block needs the pages from that of its base to that of the most that a value can be.
	CMPQ         R10, pass_last(R11)
	CMOVQHI      pass_last(R11), R10
	MOVQ         R9, AX
	ANDL         $1023, AX
	VPBROADCASTW AX, Z28
	SHRQ         $10, R9
	SHRQ         $10, R10
	SUBQ         R9, R10
	INCQ         R10
	SHLQ         $7, R9
	MOVQ         R9, 0(SP)
	MOVQ         R10, 8(SP)
	XORL         AX, AX

lane:
	MOVQ  (DI)(AX*8), BX
	TESTQ BX, BX
	JZ    laneDone
	UNPACK
	MOVQ  0(SP), R9
	ADDQ  pass_set(R11), R9
	MOVQ  8(SP), R10
	LOOK_UP
	ADD_FOUND((R13)(AX*8))

laneDone:
	ADDQ R8, SI
	INCL AX
	CMPL AX, $4
	JB   lane

skip:
	NEXT_BLOCK

done:
	COUNT_TAKEN
	MOVQ AX, taken+8(FP)
	RET

#define LIST_LANE(offset) \
	MOVQ offset(DI), BX; \
	UNPACK;              \
	APPEND(Z16);         \
	SHRQ $32, BX;        \
	APPEND(Z17);         \
	ADDQ R8, SI

// func passList(p *pass) (taken int)
TEXT ·passList(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), R11
	BEGIN_PASS

next:
	READ_HEADER
	CMPL AX, $2
	JB   done
	MOVQ pass_count(R11), R10
	CMPQ R10, pass_full(R11)
	JG   done
	FIND_LANES
	VPBROADCASTW R9, Z28
	MOVQ         pass_listed(R11), R9
	LEAQ         (R9)(R10*2), R9
	LIST_LANE(0)
	LIST_LANE(8)
	LIST_LANE(16)
	LIST_LANE(24)
	SUBQ pass_listed(R11), R9
	SHRQ $1, R9
	MOVQ R9, pass_count(R11)

skip:
	NEXT_BLOCK

done:
	COUNT_TAKEN
	MOVQ AX, taken+8(FP)
	RET
