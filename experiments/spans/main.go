// Command spans compares what a summary could hold of each word, by the archives that it would leave
// to ask for the searches with no area. Its sets are exact: no filter passes a key by chance.
// See journal/spans.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

const never, now = math.MinInt64, corpus.Present + 5*corpus.Day

type span struct{ from, to int64 }

// use is a word in a record.
type use struct {
	span
	record        uint64
	before, after corpus.Word
}

// option gives the latest time at which an archive may have a match, from the uses of each of a search's words.
type option struct {
	name  string
	bound func(q *mix.Query, uses [][]use) int64
}

// bySpans keeps some spans for each word, and intersects them.
func bySpans(keep func([]use) []span) func(*mix.Query, [][]use) int64 {
	return func(q *mix.Query, uses [][]use) int64 {
		both := []span{{q.From, q.To}}
		for _, u := range uses {
			var next []span
			for _, a := range keep(u) {
				for _, b := range both {
					if s := (span{max(a.from, b.from), min(a.to, b.to)}); s.from <= s.to {
						next = append(next, s)
					}
				}
			}
			both = next
		}
		if len(both) == 0 {
			return never
		}
		return both[len(both)-1].to
	}
}

// rounded returns the spans of some uses, rounded out to so many steps for each doubling of their age.
func rounded(uses []use, steps float64) (spans []span) {
	round := func(t int64, way func(float64) float64) int64 {
		if steps == 0 || t >= now {
			return t
		}
		return now - int64(math.Exp2(way(math.Log2(float64(now-t))*steps)/steps))
	}
	for _, u := range uses {
		s := span{min(round(u.from, math.Ceil), u.from), max(round(u.to, math.Floor), u.to)}
		if last := len(spans) - 1; last >= 0 && s.from <= spans[last].to {
			spans[last].to = max(spans[last].to, s.to)
		} else {
			spans = append(spans, s)
		}
	}
	return spans
}

// newest keeps the last spans, and joins the others.
func newest(most int, steps float64) func([]use) []span {
	return func(uses []use) []span {
		spans := rounded(uses, steps)
		if cut := len(spans) - most; cut >= 0 {
			spans[cut].from = never
			return spans[cut:]
		}
		return spans
	}
}

// built keeps the last uses whole and one span for the rest, as a summary does. With ends, a search with no
// time sees only where each ends, and with records, uses meet only if some bits of their records' hashes agree.
func built(most int, ends bool, records int) func(*mix.Query, [][]use) int64 {
	return func(q *mix.Query, uses [][]use) int64 {
		bound := int64(never)
		for part := range records {
			bound = max(bound, bySpans(func(all []use) []span {
				all = slices.Clone(all)
				slices.SortFunc(all, func(a, b use) int { return cmp.Compare(b.to, a.to) })
				var kept []use
				for i, u := range all {
					switch {
					case i >= most:
						kept[len(kept)-1].from = min(kept[len(kept)-1].from, u.from)
						continue
					case i == most-1:
					case bit(u.record, records) != 1<<part:
						continue
					case ends && q.From == mix.Dawn:
						u.from = u.to
					}
					kept = append(kept, u)
				}
				slices.SortFunc(kept, func(a, b use) int { return cmp.Compare(a.from, b.from) })
				return rounded(kept, 256)
			})(q, uses))
		}
		return bound
	}
}

// widest keeps the gaps that are longest for a power of their age.
func widest(most int, steps, power float64) func([]use) []span {
	return func(uses []use) (kept []span) {
		spans := rounded(uses, steps)
		if len(spans) <= most {
			return spans
		}
		worth := make([]float64, len(spans)-1)
		for i := range worth {
			worth[i] = float64(spans[i+1].from-spans[i].to) / math.Pow(float64(max(now-spans[i].to, 1)), power)
		}
		least := slices.Sorted(slices.Values(worth))[len(worth)-most]
		for i, s := range spans {
			if i > 0 && worth[i-1] <= least {
				kept[len(kept)-1].to = s.to
			} else {
				kept = append(kept, s)
			}
		}
		return kept
	}
}

func bit(n uint64, width int) uint64 { return 1 << (n * 0x9e3779b97f4a7c15 >> 32 % uint64(width)) }

// withParts adds 64 bits to each word, for parts of the archive by a hash of the record.
func withParts(base func(*mix.Query, [][]use) int64) func(*mix.Query, [][]use) int64 {
	return func(q *mix.Query, uses [][]use) int64 {
		both := ^uint64(0)
		for _, all := range uses {
			var parts uint64
			for _, u := range all {
				parts |= bit(u.record, 64)
			}
			both &= parts
		}
		if both == 0 {
			return never
		}
		return base(q, uses)
	}
}

// withNeighbours adds some bits to each word for the words that follow it, and as many for those before it.
func withNeighbours(width int, base func(*mix.Query, [][]use) int64) func(*mix.Query, [][]use) int64 {
	return func(q *mix.Query, uses [][]use) int64 {
		if q.Phrase && (!slices.ContainsFunc(uses[0], func(u use) bool { return bit(uint64(u.after), width) == bit(uint64(q.Words[1]), width) }) ||
			!slices.ContainsFunc(uses[1], func(u use) bool { return bit(uint64(u.before), width) == bit(uint64(q.Words[0]), width) })) {
			return never
		}
		return base(q, uses)
	}
}

func options() []option {
	all := []option{
		{"the last time, in doublings", bySpans(newest(1, 1))},
		{"the last time, 4 steps a doubling", bySpans(newest(1, 4))},
		{"the last time, exact", bySpans(newest(1, 0))},
		{"the first and last, exact", bySpans(widest(1, 0, 0))},
		{"the last, and 64 parts by hash", withParts(bySpans(newest(1, 4)))},
	}
	for _, most := range []int{4, 8, 16, 32, 64} {
		all = append(all, option{fmt.Sprintf("%d newest, 256 steps", most), bySpans(newest(most, 256))})
		for _, power := range []float64{0, 0.5, 1} {
			all = append(all, option{fmt.Sprintf("%d widest by age^%v, 256 steps", most, power), bySpans(widest(most, 256, power))})
		}
	}
	for _, most := range []int{32, 64, 128} {
		all = append(all, option{fmt.Sprintf("%d last uses", most), built(most, false, 1)}, option{fmt.Sprintf("%d last uses, by their ends", most), built(most, true, 1)})
	}
	all = append(all, option{"32 last uses, by their ends and 2 bits of their records", built(32, true, 4)})
	for _, steps := range []float64{16, 64, 1024, 0} {
		all = append(all, option{fmt.Sprintf("16 widest by age^0.5, %v steps", steps), bySpans(widest(16, steps, 0.5))})
	}
	for _, width := range []int{4, 8, 16, 32} {
		all = append(all, option{fmt.Sprintf("16 widest by age^0.5, 256 steps, %d+%d bits of neighbours", width, width), withNeighbours(width, bySpans(widest(16, 256, 0.5)))})
	}
	return append(all, option{"every use, exact", bySpans(widest(mostUses, 0, 0))})
}

// mostUses is how many of its last uses stand for a very common word.
const mostUses = 600

// scan returns the uses of some words in an archive, in order of time, and each search's matches.
func scan(c *corpus.Corpus, archive int, written []corpus.Version, byFirstWord map[corpus.Word][]int, queries []*mix.Query) (map[corpus.Word][]use, map[int][]int64) {
	uses, matches := map[corpus.Word][]use{}, map[int][]int64{}
	trim := func(list []use) []use {
		slices.SortFunc(list, func(a, b use) int { return cmp.Compare(a.from, b.from) })
		if cut := len(list) - mostUses; cut > 0 {
			list[cut].from = never / 2
			return slices.Delete(list, 0, cut)
		}
		return list
	}
	var r corpus.Record
	for i := range c.Members[archive].Size + int64(len(written)) {
		v := corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(i)}}
		if later := i - c.Members[archive].Size; later >= 0 {
			v = written[later]
		}
		c.Fill(&r, v)
		for at, word := range r.Words {
			searches, wanted := byFirstWord[word]
			if !wanted {
				continue
			}
			u := use{span{r.Start, r.End}, r.Index, r.Words[max(at-1, 0)], r.Words[min(at+1, len(r.Words)-1)]}
			if uses[word] = append(uses[word], u); len(uses[word]) > 8*mostUses {
				uses[word] = trim(uses[word])
			}
			for _, n := range searches {
				q := queries[n]
				if second := q.Words[len(q.Words)-1]; q.From <= r.End && r.Start <= q.To && slices.Contains(r.Words, second) && (!q.Phrase || u.after == second) {
					matches[n] = append(matches[n], r.Start)
				}
			}
		}
	}
	for word := range uses {
		uses[word] = trim(uses[word])
	}
	return uses, matches
}

func main() {
	spec := corpus.Spec{Name: corpus.Field, Archives: 1000}
	flag.Int64Var(&spec.Records, "records", 100_000_000, "loaded records")
	flag.Uint64Var(&spec.Seed, "seed", 101, "of the corpus and the searches")
	seconds := flag.Int64("writing", 120, "seconds of 10,000 written records each")
	only := flag.String("only", "", "try only the options that have this in their names")
	flag.Parse()
	c, err := corpus.New(spec)
	if err != nil {
		panic(err)
	}
	kinds := []string{"place", "known", "pair", "quote"}
	const each = 60
	var queries []*mix.Query
	byFirstWord, written := map[corpus.Word][]int{}, make([][]corpus.Version, spec.Archives)
	for k, kind := range kinds {
		m, _ := mix.New(c, kind, spec.Seed+uint64(k))
		for n := range each {
			q := m.Query(uint64(n))
			last := q.Words[len(q.Words)-1]
			byFirstWord[last] = slices.Clip(byFirstWord[last])
			byFirstWord[q.Words[0]], queries = append(byFirstWord[q.Words[0]], len(queries)), append(queries, q)
		}
	}
	m, _ := mix.New(c, corpus.Field, spec.Seed)
	for writer, at := m.Writer(0, 1), (now-*seconds)*1e6; at < now*1e6; {
		w := writer.Next(at)
		written[w.Versions[0].Archive], at = append(written[w.Versions[0].Archive], w.Versions...), at+100*int64(len(w.Versions))
	}

	all := slices.DeleteFunc(options(), func(o option) bool { return !strings.Contains(o.name, *only) })
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	times, bounds := make([][]int64, len(queries)), map[[2]int][]int64{}
	for archive := range c.Members {
		group.Go(func() error {
			uses, matches := scan(c, archive, written[archive], byFirstWord, queries)
			for n, q := range queries {
				var own [][]use
				for _, word := range q.Words {
					own = append(own, uses[word])
				}
				found := make([]int64, len(all))
				for i, o := range all {
					found[i] = o.bound(q, own)
				}
				mu.Lock()
				times[n] = append(times[n], matches[n]...)
				for i, bound := range found {
					bounds[[2]int{i, n}] = append(bounds[[2]int{i, n}], bound)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	_ = group.Wait()
	fmt.Println("|", kinds, "| of the mix |")
	for i, o := range all {
		var left [4]float64
		for n, q := range queries {
			floor := int64(never + 1)
			if slices.Sort(times[n]); len(times[n]) >= q.PageSize() {
				floor = times[n][len(times[n])-q.PageSize()]
			}
			for _, bound := range bounds[[2]int{i, n}] {
				if bound >= floor {
					left[n/each] += 1.0 / each
				}
			}
		}
		fmt.Printf("| %s | %.0f | %.0f | %.0f | %.0f | %.1f |\n", o.name, left[0], left[1], left[2], left[3], (5*left[0]+2*left[1]+left[2]+left[3])/100)
	}
}
