// Command weights measures how much of a page by relevance stays if the weights of its words come from a sample of the archives,
// or from the rounded counts of all, as keepers give them.
//
//	go run ./weights -records 20000000 -seed 7302
//
// The archives with a match are asked anyway, and give exact counts. The sample is drawn from the others, each with a chance in
// proportion to its size, and stands for them all. See journal/weights-by-sample.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/local/corpus"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// rounded stands for the keepers' counts in place of the size of a sample.
const rounded = -1

// search is a query with all of its matches.
type search struct {
	kind    string
	limit   int
	words   []corpus.Word
	matches []match
}

// match has what each word adds to a record's score for each unit of its weight.
type match struct {
	archive int
	impact  []float64
}

// alliance has the size of each archive, and how many of its records have each searched word.
type alliance struct {
	sizes   []float64
	holding map[corpus.Word][]atomic.Int64
}

func main() {
	spec := corpus.Spec{Name: corpus.Field, Archives: 1000}
	flag.Int64Var(&spec.Records, "records", 20_000_000, "in all archives")
	flag.Uint64Var(&spec.Seed, "seed", 1, "of the corpus and the searches")
	each := flag.Int("searches", 600, "of each kind")
	flag.Parse()
	kinds := []string{"ranked", "synonyms", "place", "topic"}
	a, searches, err := scan(spec, kinds, *each)
	if err != nil {
		log.Fatal(err)
	}
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	fmt.Println("kind      pages holders sample  records kept  pages in the same order")
	for _, kind := range kinds {
		for _, size := range []int{0, 4, 8, 16, 32, rounded} {
			var pages, holders, kept, same float64
			for _, s := range searches {
				if s.kind != kind || len(s.matches) <= s.limit || len(s.words) < 2 {
					continue
				}
				asked := map[int]bool{}
				for _, m := range s.matches {
					asked[m.archive] = true
				}
				all, some := a.sample(asked, len(a.sizes), random), a.sample(asked, max(size, 0), random)
				if size == rounded {
					some = all
				}
				exact, other := s.page(a.weights(s, all, false)), s.page(a.weights(s, some, size == rounded))
				if pages, holders = pages+1, holders+float64(len(asked)); slices.Equal(exact, other) {
					same++
				}
				kept += float64(len(slices.DeleteFunc(other, func(at int) bool { return !slices.Contains(exact, at) }))) / float64(s.limit)
			}
			fmt.Printf("%-9s %5.0f %7.0f %6d %12.2f%% %23.0f%%\n", kind, pages, holders/pages, size, 100*kept/pages, 100*same/pages)
		}
	}
}

func scan(spec corpus.Spec, kinds []string, each int) (a *alliance, searches []*search, err error) {
	c, err := corpus.New(spec)
	if err != nil {
		return nil, nil, err
	}
	a = &alliance{holding: map[corpus.Word][]atomic.Int64{}}
	for _, m := range c.Members {
		a.sizes = append(a.sizes, float64(m.Size))
	}
	var queries []*mix.Query
	for _, kind := range kinds {
		m, err := mix.New(c, kind, c.Seed)
		if err != nil {
			return nil, nil, err
		}
		for i := range each {
			q := m.Query(uint64(i))
			queries, searches = append(queries, q), append(searches, &search{kind: kind, limit: q.PageSize(), words: slices.Concat(q.Words, q.AnyOf)})
			for _, word := range slices.Concat(q.Words, q.AnyOf) {
				a.holding[word] = make([]atomic.Int64, c.Archives)
			}
		}
	}
	var mu sync.Mutex
	oracle.New(c, make([]string, c.Archives), 0, nil).Matches(append(queries, &mix.Query{From: mix.Dawn, To: mix.Dusk}), func(i int, r *corpus.Record) {
		if i == len(queries) { // which every record matches
			a.count(r)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		searches[i].add(r)
	})
	return a, searches, nil
}

func (a *alliance) count(r *corpus.Record) {
	for i, word := range r.Words {
		if counts := a.holding[word]; counts != nil && !slices.Contains(r.Words[:i], word) {
			counts[r.Archive].Add(1)
		}
	}
}

// add scores a match by BM25, for a mean length of 25 words.
func (s *search) add(r *corpus.Record) {
	m := match{archive: r.Archive}
	for _, word := range s.words {
		n := float64(len(r.Words) - len(slices.DeleteFunc(slices.Clone(r.Words), func(w corpus.Word) bool { return w == word })))
		m.impact = append(m.impact, 2.2*n/(n+1.2*(0.25+0.75*float64(len(r.Words))/25)))
	}
	s.matches = append(s.matches, m)
}

// sample returns how many times each archive counts. It lays the archives that are not asked end to end, and takes those under
// n evenly spaced points. One that is longer than the spacing is always taken, and counts once.
func (a *alliance) sample(asked map[int]bool, n int, random *rand.Rand) map[int]float64 {
	counts, rest := map[int]float64{}, 0.0
	for number, size := range a.sizes {
		if asked[number] || n >= len(a.sizes) {
			counts[number] = 1
		} else {
			rest += size
		}
	}
	if n == 0 || rest == 0 {
		return counts
	}
	spacing := rest / float64(n)
	next := random.Float64() * spacing
	for number, size := range a.sizes {
		if asked[number] {
			continue
		}
		if next -= size; next < 0 {
			counts[number], next = max(spacing/size, 1), next+spacing*math.Ceil(-next/spacing)
		}
	}
	return counts
}

func (a *alliance) weights(s *search, counts map[int]float64, rough bool) (idf []float64) {
	for _, word := range s.words {
		var records, holding float64
		for number, times := range counts {
			n := a.holding[word][number].Load()
			if rough {
				n = tier.RoughOf(n).Records()
			}
			records, holding = records+times*a.sizes[number], holding+times*float64(n)
		}
		idf = append(idf, math.Log1p((records-holding+0.5)/(holding+0.5)))
	}
	return idf
}

// page returns the places in s.matches of the best.
func (s *search) page(idf []float64) []int {
	order, scores := make([]int, len(s.matches)), make([]float64, len(s.matches))
	for at, m := range s.matches {
		order[at] = at
		for i, impact := range m.impact {
			scores[at] += idf[i] * impact
		}
	}
	slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(scores[y], scores[x]) })
	return order[:s.limit]
}
