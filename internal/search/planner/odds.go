package planner

import (
	"cmp"
	"slices"

	"tidewater/internal/summary/manifest"
)

// odds is what the filters at hand show of each of a search's keys. That predicts
// the other filters, and only decides what to probe.
type odds []struct {
	has, lacks int     // archives
	without    float64 // the records of those that lack it
}

func (o odds) count(e manifest.Evidence, records int64) {
	for key := range e.Has.All() {
		o[key].has++
	}
	for key := range e.Lacks.All() {
		o[key].lacks++
		o[key].without += float64(records)
	}
}

// ofLacking returns the chance that an archive of so many records lacks all of some keys.
// The filters at hand are mostly small ones, so their share that lacks a word says
// little of a large archive. What carries over is the records that it takes to meet the word once.
func (o odds) ofLacking(keys manifest.KeySet, records int64) float64 {
	chance := 1.0
	for key := range keys.All() {
		has := float64(o[key].has)
		once := o[key].without / (has + 0.5)
		// A few finds may be luck, or the planner's own word.
		chance *= max(once/(once+float64(max(records, 1))), 1/((has+2)*(has+2)))
	}
	return chance
}

// order returns the keys, the commonest first. Of those that the filters do not
// tell apart, the shorter word is taken to be the commoner.
func (o odds) order(lengths []int) []int {
	keys := make([]int, len(o))
	for i := range keys {
		keys[i] = i
	}
	quarters := func(key int) int { return 4 * o[key].has / (o[key].has + o[key].lacks + 1) }
	slices.SortStableFunc(keys, func(a, b int) int { return cmp.Or(quarters(b)-quarters(a), lengths[a]-lengths[b]) })
	return keys
}
