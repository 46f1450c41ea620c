#include "textflag.h"

// func unpackGapsAVX2(b *Block, n int, packed *byte, width uint, sum uint32, how *spreading)
TEXT ·unpackGapsAVX2(SB), NOSPLIT, $0-48
	MOVQ         b+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         packed+16(FP), SI
	MOVQ         width+24(FP), DX
	MOVL         sum+32(FP), BX
	MOVQ         how+40(FP), AX
	VMOVD        BX, X0
	VPBROADCASTD X0, Y0           // the sum so far
	VMOVDQU      (AX), Y1
	VMOVDQU      32(AX), Y2
	VPCMPEQD     Y3, Y3, Y3       // -1
	VMOVQ        DX, X4
	VPSLLD       X4, Y3, Y4       // the bits beyond a gap
	VPSRLD       $29, Y3, Y5      // 7

eight:
	VBROADCASTI128 (SI), Y6
	VPSHUFB        Y1, Y6, Y6
	VPSRLVD        Y2, Y6, Y6
	VPANDN         Y6, Y4, Y6
	VPSUBD         Y3, Y6, Y6

	// Running sums within each half, and then across the two.
	VPSLLDQ    $4, Y6, Y7
	VPADDD     Y7, Y6, Y6
	VPSLLDQ    $8, Y6, Y7
	VPADDD     Y7, Y6, Y6
	VPSHUFD    $0xff, Y6, Y7
	VPERM2I128 $0x08, Y7, Y7, Y7
	VPADDD     Y7, Y6, Y6
	VPADDD     Y0, Y6, Y7
	VMOVDQU    Y7, (DI)
	VPERMD     Y6, Y5, Y6
	VPADDD     Y6, Y0, Y0
	ADDQ       DX, SI
	ADDQ       $32, DI
	SUBQ       $8, CX
	JG         eight
	VZEROUPPER
	RET

// func countBelowAVX2(numbers *[64]uint32, v uint32) int
TEXT ·countBelowAVX2(SB), NOSPLIT, $0-24
	MOVQ         numbers+0(FP), SI
	MOVL         v+8(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, Y0
	VPCMPGTD     (SI), Y0, Y1
	VPCMPGTD     32(SI), Y0, Y2
	VPCMPGTD     64(SI), Y0, Y3
	VPCMPGTD     96(SI), Y0, Y4
	VPCMPGTD     128(SI), Y0, Y5
	VPCMPGTD     160(SI), Y0, Y6
	VPCMPGTD     192(SI), Y0, Y7
	VPCMPGTD     224(SI), Y0, Y8
	VPACKSSDW    Y2, Y1, Y1
	VPACKSSDW    Y4, Y3, Y3
	VPACKSSDW    Y6, Y5, Y5
	VPACKSSDW    Y8, Y7, Y7
	VPACKSSWB    Y3, Y1, Y1
	VPACKSSWB    Y7, Y5, Y5
	VPMOVMSKB    Y1, AX
	VPMOVMSKB    Y5, BX
	POPCNTL      AX, AX
	POPCNTL      BX, BX
	ADDQ         BX, AX
	MOVQ         AX, ret+16(FP)
	VZEROUPPER
	RET
