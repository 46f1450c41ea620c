package tier

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/summary/entry"
)

func TestARoughCountIsWithinAThirtieth(t *testing.T) {
	for n := int64(0); n < 1<<40; n += 1 + n/50 {
		if got := RoughOf(n).Records(); n <= 32 && got != n || 30*max(got-n, n-got) > n {
			t.Fatalf("%d becomes %d", n, got)
		}
	}
	if got := RoughOf(math.MaxInt64 >> 1); got != maxRough {
		t.Error(got)
	}
}

func TestAKeeperCountsTheRecordsOfEachWord(t *testing.T) {
	for seed := range uint64(6) {
		a, holders := anyArchive(t, rand.New(rand.NewPCG(seed, 11))), map[string]int64{"absent": 0}
		for _, r := range slices.Concat(a.records...) {
			for _, word := range slices.Compact(slices.Sorted(r.Words())) {
				holders[word]++
			}
		}
		var p Prover
		wrong := 0 // a word may share its fingerprint with another
		for word, want := range holders {
			key := entry.WordKey(word)
			got, ok := p.Count(a.kept[key.Slice()], key)
			if p.End(); !ok {
				t.Fatalf("seed %d: %q is not counted", seed, word)
			}
			if 30*max(got-want, want-got) > want {
				wrong++
			}
		}
		if wrong > len(holders)/200 {
			t.Errorf("seed %d: %d of %d counts are wrong", seed, wrong, len(holders))
		}
	}
}
