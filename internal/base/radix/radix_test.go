package radix

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestItSortsAsComparingDoes(t *testing.T) {
	type pair struct{ first, second int64 }
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		got, mask := make([]pair, rng.IntN(600)), rng.Uint64()&rng.Uint64()&rng.Uint64()<<rng.IntN(64)
		for i := range got {
			got[i] = pair{int64(rng.Uint64() & mask), rng.Int64N(9)}
		}
		want := slices.SortedFunc(slices.Values(got), func(a, b pair) int {
			return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.second, b.second))
		})
		Sort(got, func(p pair) uint64 { return Signed(p.first) }, func(a, b pair) int { return cmp.Compare(a.second, b.second) })
		if !slices.Equal(got, want) {
			t.Fatalf("%d keys of mask %#x are out of order", len(got), mask)
		}
	}
}
