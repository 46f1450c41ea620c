#include "textflag.h"

// SIXTEEN shifts into AX a bit for each of 16 bytes that is at least X0's, and into BX for each that is at most.
// It needs only SSE2, which every amd64 has.
#define SIXTEEN(at) \
	MOVOU at(SI), X1; \
	MOVO X1, X2; \
	PMINUB X0, X2; \
	PCMPEQB X2, X1; \
	PCMPEQB X0, X2; \
	PMOVMSKB X2, CX; \
	PMOVMSKB X1, DX; \
	SHLQ $16, AX; \
	SHLQ $16, BX; \
	ORQ CX, AX; \
	ORQ DX, BX

// func CompareBytes(bytes *[64]byte, to byte) (below, above uint64)
TEXT ·CompareBytes(SB), NOSPLIT, $0-32
	MOVQ bytes+0(FP), SI
	MOVBLZX to+8(FP), AX
	IMULL $0x01010101, AX
	MOVQ AX, X0
	PSHUFD $0, X0, X0
	SIXTEEN(48)
	SIXTEEN(32)
	SIXTEEN(16)
	SIXTEEN(0)
	NOTQ AX
	NOTQ BX
	MOVQ AX, below+16(FP)
	MOVQ BX, above+24(FP)
	RET
