package fanout

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/model/query"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// search is one of the mix's, with what each archive has for it and what it costs.
type search struct {
	*mix.Query
	pages []atomic.Pointer[page] // by archive; nil for one with no match
	costs
}

// page is one archive's best matches: one more than fit on the search's page, if it has so many.
type page struct {
	mu    sync.Mutex
	hits  []hit
	least atomic.Int64 // no lower rank can get on it
}

type hit struct {
	query.Position
	version corpus.Version
}

func (h hit) compare(o hit) int { return h.Compare(o.Position) }

func (a *alliance) findMatches(m *mix.Mix, o *oracle.Oracle) []search {
	searches, queries := make([]search, a.Searches), make([]*mix.Query, a.Searches)
	for i := range searches {
		queries[i] = m.Query(uint64(i))
		searches[i] = search{Query: queries[i], pages: make([]atomic.Pointer[page], len(a.archives))}
	}
	o.Matches(queries, func(i int, r *corpus.Record) {
		slot := &searches[i].pages[r.Archive]
		if slot.Load() == nil {
			empty := new(page)
			empty.least.Store(math.MinInt64)
			slot.CompareAndSwap(nil, empty)
		}
		if p, rank := slot.Load(), r.Start*1e6; rank >= p.least.Load() {
			p.add(hit{query.Position{Rank: rank, ID: a.corpus.Members[r.Archive].ID(r.Index)}, r.Version}, queries[i].PageSize()+1)
		}
	})
	return searches
}

func (p *page) add(h hit, most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at, _ := slices.BinarySearchFunc(p.hits, h, hit.compare)
	if p.hits = slices.Insert(p.hits, at, h); len(p.hits) >= most {
		p.hits = p.hits[:most]
		p.least.Store(p.hits[most-1].Rank)
	}
}

func (s *search) hits(archive int) []hit {
	if p := s.pages[archive].Load(); p != nil {
		return p.hits
	}
	return nil
}

// floor returns the rank of the last record of the whole alliance's page, if that is full.
func (s *search) floor() int64 {
	var ranks []int64
	for archive := range s.pages {
		for _, h := range s.hits(archive) {
			ranks = append(ranks, h.Rank)
		}
	}
	if slices.Sort(ranks); len(ranks) < s.PageSize() {
		return math.MinInt64
	}
	return ranks[len(ranks)-s.PageSize()]
}
