package main

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// This file tries what else a word's entry could hold, with exact lists.

// mostUses is how many of a word's newest records are remembered.
const mostUses = 512

type use struct {
	start, end int64
	hash       uint8 // of the record
}

// usage is what one tier has of a word.
type usage struct {
	uses          []use // the latest first
	records       int
	earliest, cut int64 // no use that ends before cut can be among the newest
	// before and after are Bloom filters of its neighbours.
	before, after [256]bool
}

func newUsage() *usage { return &usage{earliest: tier.Whenever, cut: tier.Never} }

func bitOf(w corpus.Word) int { return int(uint64(w) * 0x9e3779b97f4a7c15 >> 56) }

func (u *usage) add(r *corpus.Record, at int) {
	if u.records, u.earliest = u.records+1, min(u.earliest, r.Start); at > 0 && at < r.Keywords && at != r.Description {
		u.before[bitOf(r.Words[at-1])] = true
	}
	if at+1 < r.Keywords && at+1 != r.Description {
		u.after[bitOf(r.Words[at+1])] = true
	}
	if r.End >= u.cut {
		if u.uses = append(u.uses, use{r.Start, r.End, uint8(r.Index * 0x9e3779b97f4a7c15 >> 56)}); len(u.uses) > 2*mostUses {
			u.trim()
		}
	}
}

func (u *usage) trim() {
	slices.SortFunc(u.uses, func(a, b use) int {
		return cmp.Or(cmp.Compare(b.end, a.end), cmp.Compare(b.start, a.start), cmp.Compare(a.hash, b.hash))
	})
	if len(u.uses) > mostUses {
		u.uses, u.cut = u.uses[:mostUses], u.uses[mostUses-1].end
	}
}

// usages are those of one tier.
type usages map[corpus.Word]*usage

func (all usages) merge(other usages) {
	for word, o := range other {
		u := cmp.Or(all[word], newUsage())
		u.uses, u.records, u.earliest = append(u.uses, o.uses...), u.records+o.records, min(u.earliest, o.earliest)
		for bit := range u.before {
			u.before[bit], u.after[bit] = u.before[bit] || o.before[bit], u.after[bit] || o.after[bit]
		}
		u.trim()
		all[word] = u
	}
}

// rule is one way to keep and compare uses.
type rule struct {
	uses int
	// Unless byEnd is set, two uses may be one record if their spans overlap. Otherwise they must have the same mark at the end, and so many bits of hash.
	byEnd     bool
	hashBits  int
	sideBits  int // of neighbours
	precision uint8
}

func (r rule) String() string {
	return fmt.Sprintf("\n  %3d uses, by end %5v, %d hash bits, %3d bits a side, precision %d:", r.uses, r.byEnd, r.hashBits, r.sideBits, r.precision)
}

var rules = []rule{
	{32, false, 0, 32, 8}, {32, false, 0, 256, 8}, {32, false, 0, 32, 12}, {32, true, 0, 32, 8}, {32, true, 4, 32, 8}, {32, true, 4, 32, 4}, {32, true, 8, 32, 8},
	{128, false, 0, 32, 8}, {128, true, 0, 32, 8}, {128, true, 4, 32, 8}, {128, true, 4, 256, 8}, {512, false, 0, 32, 8}, {512, true, 4, 32, 8}, {512, true, 8, 256, 8},
}

func (r rule) beside(side *[256]bool, w corpus.Word) bool {
	share := len(side) / r.sideBits
	return slices.Contains(side[bitOf(w)/share*share:][:share], true)
}

// contends reports whether a tier may have a match at or above a floor.
func (r rule) contends(t usages, epoch int64, q *mix.Query, floor int64) bool {
	shape := tier.Shape{Epoch: epoch, VisitPrecision: r.precision}
	var lists [][]use // as the latest times of their marks. The last of each may stand for all that are not listed
	var cut []bool
	for i, word := range q.Words {
		u := t[word]
		if u == nil || q.Phrase && (i == 0 && !r.beside(&u.after, q.Words[1]) || i == 1 && !r.beside(&u.before, q.Words[0])) {
			return false
		}
		var list []use
		for at, x := range u.uses[:min(len(u.uses), r.uses)] {
			if at == r.uses-1 && u.records > r.uses {
				x.start = u.earliest
			}
			if x = (use{shape.RoundVisit(x.start), shape.RoundVisit(x.end), x.hash >> (8 - r.hashBits)}); x.end >= floor {
				list = append(list, x)
			}
		}
		lists, cut = append(lists, list), append(cut, len(list) == r.uses && u.records > r.uses)
	}
	for i, x := range lists[0] {
		if len(lists) == 1 && x.start <= shape.RoundVisit(q.To) && x.end >= q.From {
			return true
		}
		for j := 0; len(lists) > 1 && j < len(lists[1]); j++ {
			y, restX, restY := lists[1][j], cut[0] && i == r.uses-1, cut[1] && j == r.uses-1
			switch {
			case x.start > y.end || y.start > x.end:
			case !r.byEnd, restX && y.end <= x.end, restY && x.end <= y.end, x.end == y.end && x.hash == y.hash:
				return true
			}
		}
	}
	return false
}
