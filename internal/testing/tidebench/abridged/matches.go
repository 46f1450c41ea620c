package abridged

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/testing/tidebench/oracle"
)

// Matches is one of a mix's searches, with what each archive has for it.
type Matches struct {
	*mix.Query
	pages []atomic.Pointer[page] // by archive; nil for one with no match
}

// page is one archive's best matches: one more than fit on the search's page, if it has so many.
type page struct {
	mu    sync.Mutex
	hits  []Hit
	least atomic.Int64 // no lower rank can get on it
}

// Hit is a match, and its place in the order of a page.
type Hit struct {
	query.Position
	Version corpus.Version
}

func (h Hit) compare(o Hit) int { return h.Compare(o.Position) }

// FindMatches scans the corpus for the first n searches of a mix.
func FindMatches(c *corpus.Corpus, m *mix.Mix, n int, o *oracle.Oracle) []Matches {
	searches, queries := make([]Matches, n), make([]*mix.Query, n)
	for i := range searches {
		queries[i] = m.Query(uint64(i))
		searches[i] = Matches{Query: queries[i], pages: make([]atomic.Pointer[page], len(c.Members))}
	}
	o.Matches(queries, func(i int, r *corpus.Record) {
		slot := &searches[i].pages[r.Archive]
		if slot.Load() == nil {
			empty := new(page)
			empty.least.Store(math.MinInt64)
			slot.CompareAndSwap(nil, empty)
		}
		if p, rank := slot.Load(), mixquery.Order(queries[i]).Rank(record.Time(r.Start*1e6)); rank >= p.least.Load() {
			p.add(Hit{query.Position{Rank: rank, ID: c.Members[r.Archive].ID(r.Index)}, r.Version}, queries[i].PageSize()+1)
		}
	})
	return searches
}

func (p *page) add(h Hit, most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at, _ := slices.BinarySearchFunc(p.hits, h, Hit.compare)
	if p.hits = slices.Insert(p.hits, at, h); len(p.hits) >= most {
		p.hits = p.hits[:most]
		p.least.Store(p.hits[most-1].Rank)
	}
}

// Hits returns an archive's page, and one more match if it has one.
func (s *Matches) Hits(archive int) []Hit {
	if p := s.pages[archive].Load(); p != nil {
		return p.hits
	}
	return nil
}

// Floor returns the rank of the last record of the whole alliance's page, if that is full.
func (s *Matches) Floor() int64 {
	var ranks []int64
	for archive := range s.pages {
		for _, h := range s.Hits(archive) {
			ranks = append(ranks, h.Rank)
		}
	}
	if slices.Sort(ranks); len(ranks) < s.PageSize() {
		return math.MinInt64
	}
	return ranks[len(ranks)-s.PageSize()]
}
