package main

import (
	"cmp"
	"log"
	"maps"
	"slices"
	"sync"

	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// A search with no area may turn on any record, so those are counted over a sample of the archives, made in full.

// agedTiers is how many tiers the loaded records are in: three quarters, three quarters of the rest, and so on. The writes make one more.
const agedTiers = 4

// wide is what the sample has of the words of the searches with no area.
type wide struct {
	*world
	words    map[corpus.Word]bool
	archives []int
	tiers    [][agedTiers + 1]usages // by archive
	records  float64
	uses     map[corpus.Word]float64
	// times has those of evenly drawn records of the whole corpus, the latest first. Each stands for weight records.
	times  []int64
	weight float64
}

func isWide(q *mix.Query) bool {
	return slices.Contains([]string{"place", "known", "pair", "quote"}, q.Kind)
}

func (w *world) sampleWide() *wide {
	s := &wide{world: w, words: map[corpus.Word]bool{}, tiers: make([][agedTiers + 1]usages, len(w.Members)), uses: map[corpus.Word]float64{}}
	for _, q := range w.queries {
		for _, word := range q.Words {
			s.words[word] = s.words[word] || isWide(q)
		}
	}
	const stretch = 1 << 22
	var jobs []func()
	var mu sync.Mutex
	bySize := abridged.BySize(w.Corpus)
	for i := range *sample {
		a := bySize[(2*i+1)*len(bySize)/(2**sample)]
		size := w.Members[a].Size
		if s.archives = append(s.archives, a); size > *largest {
			continue
		}
		add := func(level, n int, version func(int) corpus.Version) {
			s.records, s.tiers[a][level] = s.records+float64(n), usages{}
			jobs = append(jobs, func() {
				found := s.usages(n, version)
				mu.Lock()
				defer mu.Unlock()
				s.tiers[a][level].merge(found)
				for word, u := range found {
					s.uses[word] += float64(u.records)
				}
			})
		}
		add(agedTiers, len(w.writes[a]), func(i int) corpus.Version { return w.writes[a][i] })
		for level := range agedTiers {
			from, to := size-size>>(2*level), size-size>>(2*level+2)
			if level == agedTiers-1 {
				to = size
			}
			for end := to; end > from; end -= stretch {
				add(level, int(min(stretch, end-from)), func(i int) corpus.Version {
					return corpus.Version{Key: corpus.Key{Archive: a, Index: uint64(end - 1 - int64(i))}}
				})
			}
		}
	}
	each(len(jobs), func(i int) { jobs[i]() })
	s.drawTimes()
	log.Printf("sampled %.0f records", s.records)
	return s
}

func (s *wide) usages(n int, version func(int) corpus.Version) usages {
	var r corpus.Record
	var maybe [1 << 16]bool
	found := usages{}
	for word, wanted := range s.words {
		if wanted {
			maybe[uint16(word)], found[word] = true, newUsage()
		}
	}
	for i := range n {
		s.Fill(&r, version(i))
		for at, word := range r.Words {
			if maybe[uint16(word)] && found[word] != nil {
				found[word].add(&r, at)
			}
		}
	}
	maps.DeleteFunc(found, func(_ corpus.Word, u *usage) bool { return u.records == 0 })
	return found
}

func (s *wide) drawTimes() {
	var r corpus.Record
	step := max(s.Records/10_000_000, 1)
	for a, m := range s.Members {
		for i := step / 2; i < m.Size; i += step {
			s.Occasion(&r, corpus.Version{Key: corpus.Key{Archive: a, Index: uint64(i)}})
			s.times = append(s.times, r.Start)
		}
		for i := step / 2; i < int64(len(s.writes[a])); i += step {
			s.Occasion(&r, s.writes[a][i])
			s.times = append(s.times, r.Start)
		}
	}
	slices.SortFunc(s.times, func(a, b int64) int { return cmp.Compare(b, a) })
	s.weight = float64(step)
}

// expectedFloor returns where the page of a pair or a quote is expected to end. Words are drawn independently, so their frequencies tell.
func (s *wide) expectedFloor(q *mix.Query) int64 {
	if q.Kind == "known" {
		return tier.Never
	}
	const wordsPerRecord = 24
	share := s.uses[q.Words[0]] / s.records * s.uses[q.Words[1]] / s.records
	if q.Phrase {
		share /= wordsPerRecord
	}
	if at := float64(q.PageSize()) / share / s.weight; at < float64(len(s.times)) {
		return s.times[int(at)]
	}
	return tier.Never
}

// count takes the floors of the searches that name a bay from the scan.
func (s *wide) count(t tally, floors map[*mix.Query]int64) {
	weight := float64(len(s.Members)) / float64(len(s.archives))
	for i, a := range s.archives {
		tiers, whole := s.tiers[a], usages{}
		for _, aged := range tiers[:agedTiers] {
			whole.merge(aged)
		}
		stacks := map[string][]usages{" 2 tiers": {whole, tiers[agedTiers]}, " 5 tiers": tiers[:]}
		epochs := map[string][]int64{}
		for name, stack := range stacks {
			for _, u := range stack {
				epochs[name] = append(epochs[name], u.epoch())
			}
		}
		for _, q := range s.queries {
			if !isWide(q) {
				continue
			}
			floor, scanned := floors[q]
			if !scanned {
				floor = s.expectedFloor(q)
			}
			t.add(q.Kind, "", float64(1-min(i, 1)))
			for name, stack := range stacks {
				for _, r := range rules {
					contends := s.Members[a].Size > *largest
					for level, u := range stack {
						contends = contends || r.contends(u, epochs[name][level], q, floor)
					}
					if contends {
						t.add(q.Kind, r.String()+name, weight)
					}
				}
			}
		}
	}
}

// epoch returns the latest time that is not in the future.
func (all usages) epoch() (latest int64) {
	for _, u := range all {
		if at := slices.IndexFunc(u.uses, func(x use) bool { return x.end <= abridged.Start/1e6+writing }); at >= 0 {
			latest = max(latest, u.uses[at].end)
		}
	}
	return latest
}
