#include "textflag.h"

#define SPLAT(v, X) MOVL $(v*0x01010101), AX; MOVQ AX, X; PSHUFD $0, X, X

// func foldBlocks(out []byte, text string, keep int) (read, written, next int)
// It needs only SSE2, which every amd64 has. No more is written than was read, so each store stays within out.
TEXT ·foldBlocks(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ text_base+24(FP), SI
	MOVQ text_len+32(FP), R8
	MOVQ keep+40(FP), R9
	XORQ R10, R10 // read
	XORQ R11, R11 // written
	SUBQ $16, R8
	JLT  done
	SPLAT(0x20, X8)
	SPLAT(0x1f, X9)  // 'a' and this are the least signed byte
	SPLAT(0x9a, X10) // 26 above that
	SPLAT(0x50, X11) // likewise for '0'
	SPLAT(0x8a, X12)
	SPLAT(0x01, X7)
	SPLAT(0x27, X13) // an apostrophe, or with that bit set, an ampersand
	SPLAT(0x60, X14) // a grave accent

block:
	MOVOU (SI)(R10*1), X0
	MOVO X0, X1
	POR X8, X1 // small, if it is a letter
	MOVO X1, X2
	PADDB X9, X2
	MOVO X10, X3
	PCMPGTB X2, X3
	MOVO X0, X2
	PADDB X11, X2
	MOVO X12, X4
	PCMPGTB X2, X4
	POR X4, X3 // letters and digits
	PMOVMSKB X3, AX
	PAND X3, X1
	POR X8, X1 // all else is a space
	MOVOU X1, (DI)(R11*1)
	MOVO X0, X2
	POR X7, X2
	PCMPEQB X13, X2
	POR X0, X2
	PCMPEQB X14, X0
	POR X0, X2
	PMOVMSKB X2, BX // the bytes that are not simple
	LEAL (R9)(AX*2), DX // those that follow a word
	MOVL DX, CX
	ORL AX, CX
	XORL $0xffff, CX
	ORL BX, CX
	ANDL $0xffff, CX // those that are not kept
	JNZ  partly
	SHRL $15, AX
	MOVL AX, R9
	ADDQ $16, R10
	ADDQ $16, R11

next:
	CMPQ R10, R8
	JLE  block
	JMP  done

partly:
	BSFL CX, CX
	ADDQ CX, R10
	ADDQ CX, R11
	SHRL CX, DX
	ANDL $1, DX
	MOVL DX, R9
	BTL  CX, BX
	JCS  done
	INCQ R10 // a space that follows no word
	JMP  next

done:
	MOVQ R10, read+48(FP)
	MOVQ R11, written+56(FP)
	MOVQ R9, next+64(FP)
	RET
