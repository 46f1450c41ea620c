package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/manifest"
	"tidewater/internal/query"
)

// reportAbsent counts the archives that pass each of some words that none holds. If the archives
// erred independently, the counts would have a Poisson distribution.
func (a *alliance) reportAbsent(words int, seed uint64) {
	dice := rand.New(rand.NewPCG(seed, 0))
	counts, sum := make([]int, len(a.manifests)+1), 0
	for range words {
		text := &query.Query{Op: query.Word, Words: []string{fmt.Sprintf("%014x", dice.Uint64()>>8)}}
		probe, passed := manifest.NewProbe(text), 0
		for _, m := range a.manifests {
			if !probe.Judge(m, a.layers).RuledOut() {
				passed++
			}
		}
		counts[passed]++
		sum += passed
	}
	for counts[len(counts)-1] == 0 {
		counts = slices.Delete(counts, len(counts)-1, len(counts))
	}
	fmt.Printf("an absent word passes %.3f archives; words that pass 0, 1, 2 and so on: %v\n", float64(sum)/float64(words), counts)
}
