#include "textflag.h"

#define SPREAD(four, to) \
	MOVL $four, CX; \
	MOVQ CX, to; \
	PSHUFD $0, to, to

// SIXTEEN shifts into AX a bit for each of 16 bytes that is X0's or X1's, or at most X2's, and gathers all bytes in X3.
#define SIXTEEN(at) \
	MOVOU at(SI), X4; \
	POR X4, X3; \
	MOVO X4, X5; \
	MOVO X4, X6; \
	PMINUB X2, X5; \
	PCMPEQB X4, X5; \
	PCMPEQB X0, X6; \
	PCMPEQB X1, X4; \
	POR X6, X5; \
	POR X4, X5; \
	PMOVMSKB X5, CX; \
	SHLQ $16, AX; \
	ORQ CX, AX

// func Specials(bytes *[64]byte) (specials, high uint64)
TEXT ·Specials(SB), NOSPLIT, $0-24
	MOVQ bytes+0(FP), SI
	SPREAD(0x22222222, X0)
	SPREAD(0x5c5c5c5c, X1)
	SPREAD(0x1f1f1f1f, X2)
	PXOR X3, X3
	SIXTEEN(48)
	SIXTEEN(32)
	SIXTEEN(16)
	SIXTEEN(0)
	PMOVMSKB X3, CX
	MOVQ AX, specials+8(FP)
	MOVQ CX, high+16(FP)
	RET
