// Bands counts how many segments of one shelved archive a search with no area must visit, if each segment's sketch says
// in which bands of time it has each word. It draws the archive's records, and builds no index.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/sorted"
)

// scheme divides a segment's docs: the newest into bands that grow by some factor, the rest evenly, and long intervals apart.
type scheme struct{ newest, factor, even, long int }

var schemes = []scheme{{0, 0, 1, 0}, {3, 8, 1, 0}, {3, 8, 8, 4}, {8, 2, 44, 12}}

const longSpan = 16 * corpus.Day

type band struct{ first, last, end int64 }

// sketch is one segment under one scheme.
type sketch struct {
	bands [64]band
	masks []uint64 // by word
	keys  int
}

type segment struct {
	sketches []sketch
	matches  [][]int64 // by search
	uses     []int     // by word
}

func main() {
	size, seed, each := flag.Int64("size", 60e6, "about how large the archive is"), flag.Uint64("seed", 8102, ""), flag.Int("searches", 300, "of each kind")
	flag.Parse()
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: *seed, Archives: 1000, Records: 60e9}))
	archive := 0
	for i, a := range c.Members {
		if a.Live && math.Abs(float64(a.Size-*size)) < math.Abs(float64(c.Members[archive].Size-*size)) {
			archive = i
		}
	}
	kinds, words, byWord := []string{"known", "place", "pair", "quote"}, map[corpus.Word]int{}, map[corpus.Word][]int{}
	var searches []*mix.Query
	for _, kind := range kinds {
		for n, m := 0, must(mix.New(c, kind, *seed)); n < *each; n++ {
			q := m.Query(uint64(n))
			for _, w := range q.Words {
				if _, known := words[w]; !known {
					words[w] = len(words)
				}
			}
			byWord[slices.Max(q.Words)], searches = append(byWord[slices.Max(q.Words)], len(searches)), append(searches, q)
		}
	}
	pieces := must(sorted.Share{Corpus: c, Archive: archive, PieceRecords: index.MaxDocs}.Pieces())
	segments, turns := make([]segment, len(pieces)), make(chan bool, runtime.GOMAXPROCS(0))
	var drawing sync.WaitGroup
	for i, piece := range pieces {
		drawing.Go(func() {
			turns <- true
			segments[i] = draw(c, archive, piece.Records, words, byWord, searches, i == 0)
			<-turns
		})
	}
	drawing.Wait()
	shelves := int(c.Members[archive].Size/30e6 + 1)
	fmt.Printf("%d records in %d segments on %d shelves. Segments and calls for an ask: with no floor / with one above its best match\n", c.Members[archive].Size, len(segments), shelves)
	for at, s := range schemes {
		fmt.Printf("%-14v %.1fM keys", s, float64(segments[0].sketches[at].keys)/1e6)
		for k, kind := range kinds {
			var sums [4]float64
			asks := 0.0
			for n := k * *each; n < (k+1)**each; n++ {
				least, best := math.MaxInt, int64(math.MinInt64)
				for _, w := range searches[n].Words {
					uses := 0
					for _, seg := range segments {
						uses += seg.uses[words[w]]
					}
					least = min(least, uses)
				}
				for _, seg := range segments {
					best = slices.Max(append(slices.Clone(seg.matches[n]), best))
				}
				if least <= 256 && best == math.MinInt64 { // its tiers have every use, so it is seldom asked
					continue
				}
				for i, floor := range []int64{math.MinInt64, max(best+1, corpus.Present-corpus.Day*30)} {
					visits, calls := ask(segments, shelves, at, n, searches[n], words, floor)
					sums[2*i], sums[2*i+1] = sums[2*i]+visits, sums[2*i+1]+calls
				}
				asks++
			}
			fmt.Printf(" | %s (%.0f) %.1f %.1f / %.1f %.1f", kind, asks, sums[0]/asks, sums[1]/asks, sums[2]/asks, sums[3]/asks)
		}
		fmt.Println()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s scheme) edges(short, long []int64) (edges [2][]int64) {
	for i, share := 0, 1/float64(s.even); i < s.newest; i++ {
		share /= float64(s.factor)
		edges[0] = append(edges[0], short[len(short)-1-int(share*float64(len(short)))])
	}
	for i := 1; i < s.even; i++ {
		edges[0] = append(edges[0], short[len(short)*i/s.even])
	}
	for i := 1; i < s.long; i++ {
		edges[1] = append(edges[1], long[len(long)*i/s.long])
	}
	slices.Sort(edges[0])
	return edges
}

func draw(c *corpus.Corpus, archive int, records []uint32, words map[corpus.Word]int, byWord map[corpus.Word][]int, searches []*mix.Query, countsKeys bool) segment {
	var r corpus.Record
	starts := [2][]int64{{0}, {0}}
	version := func(i uint32) corpus.Version {
		return corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(i)}}
	}
	isLong := func() int { return int(min((r.End-r.Start)/longSpan, 1)) }
	for i := 0; i < len(records); i += 4 {
		c.Occasion(&r, version(records[i]))
		starts[isLong()] = append(starts[isLong()], r.Start)
	}
	slices.Sort(starts[0])
	slices.Sort(starts[1])
	seg := segment{make([]sketch, len(schemes)), make([][]int64, len(searches)), make([]int, len(words))}
	edges, own, all := make([][2][]int64, len(schemes)), make([]uint64, len(schemes)), map[corpus.Word]*[8]uint64{}
	for i, s := range schemes {
		edges[i], seg.sketches[i].masks = s.edges(starts[0], starts[1]), make([]uint64, len(words))
		for b := range seg.sketches[i].bands {
			seg.sketches[i].bands[b] = band{math.MaxInt64, math.MinInt64, math.MinInt64}
		}
	}
	for _, number := range records {
		c.Fill(&r, version(number))
		for i, s := range schemes {
			class := isLong() * min(s.long, 1)
			at, _ := slices.BinarySearch(edges[i][class], r.Start)
			at += class * (s.newest + s.even)
			b := &seg.sketches[i].bands[at]
			*b, own[i] = band{min(b.first, r.Start), max(b.last, r.Start), max(b.end, r.End)}, 1<<at
		}
		for at, w := range r.Words {
			if countsKeys {
				all[w] = cmp.Or(all[w], new([8]uint64))
				for i := range schemes {
					all[w][i] |= own[i]
				}
			}
			n, wanted := words[w]
			if !wanted {
				continue
			}
			seg.uses[n]++
			for i := range schemes {
				seg.sketches[i].masks[n] |= own[i]
			}
			for _, search := range byWord[w] {
				q := searches[search]
				if r.Start <= q.To && r.End >= q.From && slices.Contains(r.Words, q.Words[0]) && slices.Contains(r.Words, q.Words[len(q.Words)-1]) && (!q.Phrase ||
					at > 0 && slices.Equal(r.Words[at-1:at+1], q.Words) || at+1 < len(r.Words) && slices.Equal(r.Words[at:at+2], q.Words)) {
					seg.matches[search] = append(seg.matches[search], r.Start)
				}
			}
		}
	}
	for _, masks := range all {
		for i := range schemes {
			seg.sketches[i].keys += bits.OnesCount64(masks[i])
		}
	}
	return seg
}

// ask follows the waves of shelf.Client.Search.
func ask(segments []segment, shelves, at, n int, q *mix.Query, words map[corpus.Word]int, floor int64) (visits, calls float64) {
	type prospect struct {
		segment int
		best    int64
	}
	var left []prospect
	for i := range segments {
		k, best := &segments[i].sketches[at], int64(math.MinInt64)
		for b, band := range k.bands {
			if band.first <= q.To && band.end >= q.From && !slices.ContainsFunc(q.Words, func(w corpus.Word) bool { return k.masks[words[w]]>>b&1 == 0 }) {
				best = max(best, min(band.last, q.To))
			}
		}
		if best > math.MinInt64 && best >= floor {
			left = append(left, prospect{i, best})
		}
	}
	slices.SortFunc(left, func(a, b prospect) int { return cmp.Compare(b.best, a.best) })
	var hits []int64
	for most := 1; len(left) > 0; most *= 4 {
		if most > 16 || most == 16 && (len(hits) == 0 || len(hits) > q.Limit) {
			most = shelves
		}
		called := map[int]bool{}
		left = slices.DeleteFunc(left, func(p prospect) bool {
			if !called[p.segment%shelves] && len(called) == most {
				return false
			}
			called[p.segment%shelves], visits = true, visits+1
			hits = append(hits, segments[p.segment].matches[n]...)
			return true
		})
		calls, hits = calls+float64(len(called)), slices.DeleteFunc(hits, func(t int64) bool { return t < floor })
		if slices.Sort(hits); len(hits) > q.Limit {
			floor = hits[len(hits)-q.Limit]
		}
		left = slices.DeleteFunc(left, func(p prospect) bool { return p.best < floor })
	}
	return visits, calls
}
