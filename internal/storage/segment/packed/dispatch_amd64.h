// UNLESS_AVX512 hands the call to another function if the processor lacks AVX-512. The caller must have no frame.
#define UNLESS_AVX512(other) \
	CMPB ·hasAVX512(SB), $0; \
	JNE  2(PC);              \
	JMP  other(SB)
