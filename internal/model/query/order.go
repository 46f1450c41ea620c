package query

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// Order is how matches are ranked. Hits sort by rank, highest first, then by
// archive and id, ascending bytewise.
type Order uint8

// The orders that a search may ask for.
const (
	Newest Order = iota
	Oldest
	Relevance
	Nearest  // to a point
	Greatest // value of a property
	Least
)

// ByTime reports whether ranks follow from sort times.
func (o Order) ByTime() bool { return o <= Oldest }

// HasBasis reports whether the order needs a Basis.
func (o Order) HasBasis() bool { return o >= Nearest }

// Rank ranks a record by its sort time, in an order that is ByTime.
func (o Order) Rank(sort record.Time) int64 {
	if o == Oldest {
		return -int64(sort)
	}
	return int64(sort)
}

// Weights fix BM25 for one search, so that ranks from all nodes compare.
type Weights struct {
	IDF       []float32 // one for each of the query's ScoredWords
	MeanWords float32
}

// The usual BM25 constants, and the fixed-point scale of a rank.
const (
	saturation   = 1.2
	lengthWeight = 0.75
	rankScale    = 1 << 20
)

// IDF is the weight of a word that holders out of records have.
func IDF(records, holders int64) float32 {
	return float32(math.Log1p((float64(max(records-holders, 0)) + 0.5) / (float64(max(holders, 0)) + 0.5)))
}

// leastWeight keeps the ranks of different records apart. It is that of a word which 94% of all records have.
const leastWeight = 1.0 / 16

// WeightsOf returns the weights of one index over some records, which have so many words in all, and of which holders have each scored word.
//
// Ranks are whole numbers, so a word in nearly all records would give each the same. All weights are then doubled until
// it counts, which changes no order.
func WeightsOf(records, words int64, holders []int64) Weights {
	w := Weights{MeanWords: float32(min(max(float64(words)/float64(max(records, 1)), 1), MaxWeight))}
	for _, n := range holders {
		w.IDF = append(w.IDF, IDF(records, n))
	}
	for len(w.IDF) > 0 && slices.Min(w.IDF) < leastWeight && slices.Max(w.IDF) <= MaxWeight/2 {
		for i := range w.IDF {
			w.IDF[i] *= 2
		}
	}
	return w
}

// Rank scores a record of so many words, which has each scored word tf times.
// Conversions keep products from being fused, so every CPU gives the same rank.
func (w Weights) Rank(tf []uint32, words uint32) int64 {
	damping := w.Damping(words)
	var rank int64
	for i, n := range tf {
		rank += w.Part(i, n, damping)
	}
	return rank
}

// Damping is how much a record's length in words lessens each Part of its rank.
func (w Weights) Damping(words uint32) float64 {
	length := float64(words) / max(float64(w.MeanWords), 1)
	return float64(saturation * (1 - lengthWeight + float64(lengthWeight*length)))
}

// Part is what scored word i adds to the rank of a record that has it n times.
func (w Weights) Part(i int, n uint32, damping float64) int64 {
	if n == 0 || i >= len(w.IDF) {
		return 0
	}
	return int64(float64(w.IDF[i]) * float64(n) * ((saturation + 1) * rankScale) / (float64(n) + damping))
}

// RankRecord scores a record for some scored words. It counts them in tf, which has a place for each.
func (w Weights) RankRecord(r *record.Record, scored []string, tf []uint32) int64 {
	clear(tf)
	length := uint32(0)
	find := func(word string) int { return slices.Index(scored, word) }
	if len(scored) > 16 && len(r.Text) > len(scored) { // the product of the two would be too long a pause
		places := make(map[string]int, len(scored))
		for i, word := range scored {
			places[word] = i + 1
		}
		find = func(word string) int { return places[word] - 1 }
	}
	for word := range r.Words() {
		if i := find(word); i >= 0 {
			tf[i]++
		}
		length++
	}
	return w.Rank(tf, length-r.Radicals)
}

// Position is the place of a record in an order.
type Position struct {
	Rank        int64
	Archive, ID string
	// Rest orders the whole numbers that have one rank, highest first. It is 0 in orders that are not by a property.
	Rest int32 `cbor:",omitempty"`
}

// Compare is negative if p comes earlier on the page than o.
func (p Position) Compare(o Position) int {
	if p.Rank != o.Rank {
		return cmp.Compare(o.Rank, p.Rank)
	}
	return cmp.Or(cmp.Compare(o.Rest, p.Rest), strings.Compare(p.Archive, o.Archive), strings.Compare(p.ID, o.ID))
}
