package idset

import (
	"math/rand/v2"
	"testing"
)

func TestSetsOfAnySizesOverlapIfOneHasAnIDOfTheOther(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	draw := func() Set {
		hashes := make([]uint64, r.IntN(1<<r.IntN(7)))
		for i := range hashes {
			hashes[i] = r.Uint64N(300)
		}
		return Of(hashes)
	}
	for range 5000 {
		if a, b := draw(), draw(); a.Overlaps(b) != a.HasAny(b) {
			t.Fatalf("%v and %v: %v", a, b, a.Overlaps(b))
		}
	}
}
