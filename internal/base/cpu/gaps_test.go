package cpu

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBothWaysOfReadingGapsAgreeWithALoop(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for width := range uint(23) {
		for n := 1; n <= len(Block{}); n++ {
			packed := make([]byte, (uint(n)*width+7)/8+GapSlack)
			_, _ = random.Read(packed)
			var want, quick, plain Block
			sum := uint32(n)
			for i := range uint(n) {
				for bit := range width {
					sum += uint32(packed[(i*width+bit)/8]>>((i*width+bit)%8)&1) << bit
				}
				sum++
				want[i] = sum
			}
			UnpackGaps(&quick, n, packed, width, uint32(n))
			if unpackGaps(plain[:n], packed, width, uint32(n)); !slices.Equal(quick[:n], want[:n]) || plain != want {
				t.Fatalf("%d gaps of %d bits: %v and %v, want %v", n, width, quick, plain, want)
			}
			for i, v := range want[:n] {
				for _, count := range []func(*Block, int, uint32) int{CountBelow, countBelow} {
					if count(&quick, n, v) != i || count(&quick, n, v+1) != i+1 {
						t.Fatalf("%d is not number %d of %v", v, i, want[:n])
					}
				}
			}
		}
	}
}
