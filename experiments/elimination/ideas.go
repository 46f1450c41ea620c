package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/record"
)

// A jointPlan gives the words of their own to the cells of at most so many records.
// With no bits a key, they are exact sets.
type jointPlan struct {
	records, bits int
	keys, left    int
}

const mostRecords = 1000

// jointCell is the records that touch one square of a third of a degree.
type jointCell struct {
	box     geo.Box
	span    record.Span
	records int
	words   map[corpus.Word]bool // until there are too many records
}

// tryKeys measures the keys that manifests do without: pairs of words, and the words of each sparse cell.
func tryKeys(c *corpus.Corpus, trials []trial) {
	plans := []jointPlan{{records: 0}}
	for _, records := range []int{1, 10, 30, 100, mostRecords} {
		for _, bits := range []int{0, 2, 3, 4} {
			plans = append(plans, jointPlan{records: records, bits: bits})
		}
	}
	trials = slices.DeleteFunc(trials, func(t trial) bool { return t.kind != "bay" })
	words, pairs := 0, 0
	for archive := range c.Archives {
		var distinct, adjacent filter.Counter
		byPlace := map[[2]int32]*jointCell{}
		store{corpus: c, archive: archive}.eachLoaded(func(r *corpus.Record) {
			for i, word := range r.Words {
				if distinct.Add(filter.NewKey(mixed(0, word))); i > 0 && i != r.Description && i < r.Keywords {
					adjacent.Add(filter.NewKey(mixed(uint64(r.Words[i-1]), word)))
				}
			}
			file(byPlace, r)
		})
		words, pairs = words+distinct.Count(), pairs+adjacent.Count()
		tryCells(plans, slices.SortedFunc(maps.Values(byPlace), func(a, b *jointCell) int { return cmp.Compare(a.box.West, b.box.West) }), trials)
	}
	fmt.Printf("a node has on average %d words and %d pairs of words\n", words/c.Archives, pairs/c.Archives)
	for _, p := range plans {
		fmt.Printf("cells of up to %d records, %d bits a key: %d keys and %d bytes a node, and a bay query leaves %.1f\n",
			p.records, p.bits, p.keys/c.Archives, p.keys*p.bits/8/c.Archives, float64(p.left)/float64(len(trials)))
	}
}

func mixed(seed uint64, word corpus.Word) uint64 {
	return xxh3.HashSeed([]byte{byte(word), byte(word >> 8), byte(word >> 16), byte(word >> 24), byte(word >> 32), byte(word >> 40)}, seed)
}

func file(byPlace map[[2]int32]*jointCell, r *corpus.Record) {
	var last *jointCell
	for _, p := range r.Footprint.Points {
		lon, lat := float64(p.X)/corpus.Degree, float64(p.Y)/corpus.Degree
		at, b := [2]int32{int32(math.Floor(3 * lon)), int32(math.Floor(3 * lat))}, geo.Box{West: lon, South: lat, East: lon, North: lat}
		c := byPlace[at]
		if c == nil {
			c = &jointCell{box: b, span: spanOf(r), words: map[corpus.Word]bool{}}
			byPlace[at] = c
		}
		if c.box = c.box.Union(b); c == last {
			continue
		}
		last, c.span, c.records = c, c.span.Union(spanOf(r)), c.records+1
		for i := 0; i < len(r.Words) && c.records <= mostRecords; i++ {
			c.words[r.Words[i]] = true
		}
	}
}

func tryCells(plans []jointPlan, cells []*jointCell, trials []trial) {
	for _, c := range cells {
		for i := range plans {
			if c.records <= plans[i].records {
				plans[i].keys += len(c.words)
			}
		}
	}
	for _, t := range trials {
		touched := slices.DeleteFunc(slices.Clone(cells), func(c *jointCell) bool {
			return !c.span.Overlaps(t.query.Split().Span) || t.query.Split().Intersects.Relate(c.box) == geo.Outside
		})
		for i := range plans {
			if slices.ContainsFunc(touched, func(c *jointCell) bool { return plans[i].passes(c, t.drawn.Words) }) {
				plans[i].left++
			}
		}
	}
}

// passes lets an absent word through as often as the best Bloom filter of the plan's size would.
func (p *jointPlan) passes(c *jointCell, words []corpus.Word) bool {
	return c.records > p.records || !slices.ContainsFunc(words, func(w corpus.Word) bool {
		chance := float64(mixed(math.Float64bits(c.box.West), w)) / math.MaxUint64
		return !c.words[w] && (p.bits == 0 || chance > math.Pow(0.6185, float64(p.bits)))
	})
}
