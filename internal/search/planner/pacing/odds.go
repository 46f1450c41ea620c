package pacing

import (
	"cmp"
	"slices"

	"tidewater/internal/summary/manifest"
)

// Odds counts, for each of a search's keys, the archives that have it and that lack it, by the filters that this node
// holds. The counts predict what the other filters would show. They decide only what to probe for.
type Odds []struct {
	has, lacks int     // archives
	without    float64 // the total records of the archives that lack it
}

// Count adds what the filters of an archive of so many records have shown.
func (o Odds) Count(e manifest.Evidence, records int64) {
	for key := range e.Has.All() {
		o[key].has++
	}
	for key := range e.Lacks.All() {
		o[key].lacks++
		o[key].without += float64(records)
	}
}

// OfLacking estimates the chance that an archive of so many records lacks all of some keys. The filters that this node
// holds are mostly of small archives, so the share of them that lacks a word says little of a large one. The estimate
// rests instead on how many records there are for each find of the word.
func (o Odds) OfLacking(keys manifest.KeySet, records int64) float64 {
	chance := 1.0
	for key := range keys.All() {
		has := float64(o[key].has)
		once := o[key].without / (has + 0.5)
		// The chance has a lower limit, since a few finds may be luck, or be in this node's own archive.
		chance *= max(once/(once+float64(max(records, 1))), 1/((has+2)*(has+2)))
	}
	return chance
}

// Order returns the keys, the commonest first. Of those that the filters do not
// tell apart, the shorter word is taken to be the commoner.
func (o Odds) Order(lengths []int) []int {
	keys := make([]int, len(o))
	for i := range keys {
		keys[i] = i
	}
	quarters := func(key int) int { return 4 * o[key].has / (o[key].has + o[key].lacks + 1) }
	slices.SortStableFunc(keys, func(a, b int) int { return cmp.Or(quarters(b)-quarters(a), lengths[a]-lengths[b]) })
	return keys
}
