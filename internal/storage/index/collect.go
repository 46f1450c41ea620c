package index

import (
	"math"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// noRank is below every rank, and unlike the least int64 it can be negated.
const noRank = -math.MaxInt64

// candidate is a match that may make the page. Its id is read only to break a tie.
type candidate struct {
	rank int64
	rest int32 // as in a query.Position
	part int32
	doc  uint32
}

// contender is a candidate that the collector holds. Its id is empty until it has been read.
type contender struct {
	candidate
	id []byte
}

// collector keeps a page of the best matches so far. Higher ranks come first, and then lower ids. Once it is full, and
// more are known to exist, floor is the rank of its worst match, and only rises.
type collector struct {
	parts   []contents
	archive string
	after   *query.Position
	size    int
	more    bool // there are more matches than size. Which one comes next is never worked out, since that may take a read
	// No match ranked outside [floor, ceiling] can make the page.
	floor, ceiling int64
	best           []contender // once full, a heap with the worst at its root
	// The memory of ids is reused: that of spare, and that of the elements of best beyond its length.
	spare []byte
}

func (c *collector) reset(parts []contents, archive string, p query.Page) {
	*c = collector{parts, archive, p.After, max(p.Limit, 0), false, noRank, math.MaxInt64, c.best[:0], c.spare}
	if p.After != nil {
		c.ceiling = p.After.Rank
	}
	if p.Floor != nil {
		c.floor = max(*p.Floor, noRank)
	}
}

// wants reports whether a match ranked from low to high may make the page.
func (c *collector) wants(low, high int64) bool { return high >= c.floor && low <= c.ceiling }

// id returns a match's id, which is valid until the next offer.
func (c *collector) id(m *contender) string {
	if len(m.id) == 0 {
		m.id = append(m.id, c.parts[m.part].id(m.doc)...)
	}
	return wire.Lent(m.id)
}

// tie returns the id of the worst match kept, if that sets the floor and has this rank.
func (c *collector) tie(rank int64) (id string, ok bool) {
	if !c.more || len(c.best) < max(c.size, 1) || rank != c.best[0].rank {
		return "", false
	}
	return c.id(&c.best[0]), true
}

// compare is negative if a comes first.
func (c *collector) compare(a, b *contender) int {
	switch {
	case a.rank > b.rank:
		return -1
	case a.rank < b.rank:
		return 1
	case a.rest != b.rest:
		return int(b.rest - a.rest)
	}
	return strings.Compare(c.id(a), c.id(b))
}

func (c *collector) offer(offered candidate) {
	if !c.wants(offered.rank, offered.rank) {
		return
	}
	m := contender{offered, c.spare[:0]}
	switch {
	case c.after != nil && m.rank == c.ceiling && c.after.Compare(query.Position{Rank: m.rank, Rest: m.rest, Archive: c.archive, ID: c.id(&m)}) >= 0:
		c.spare = m.id
		return
	case len(c.best) == c.size && (c.size == 0 || c.compare(&m, &c.best[0]) >= 0):
		c.spare, c.more = m.id, true
	case len(c.best) == c.size:
		c.spare, c.best[0], c.more = c.best[0].id, m, true
		c.sink(0)
	default:
		last := len(c.best)
		c.best = slices.Grow(c.best, 1)[:last+1]
		if c.spare, c.best[last] = c.best[last].id, m; len(c.best) < c.size {
			return
		}
		for i := c.size/2 - 1; i >= 0; i-- {
			c.sink(i)
		}
	}
	if c.more {
		c.overflow()
	}
}

// overflow notes that there are more matches than the page holds. Only those that can make the page are then wanted.
func (c *collector) overflow() {
	if c.more = true; c.size == 0 {
		c.floor = math.MaxInt64
	} else if len(c.best) == c.size {
		c.floor = max(c.floor, c.best[0].rank)
	}
}

// reach notes that a page of matches have at least some rank.
func (c *collector) reach(rank int64) {
	if c.more {
		c.floor = max(c.floor, rank)
	}
}

// sink restores the heap below i. (container/heap would box every candidate.)
func (c *collector) sink(i int) {
	for h := c.best; 2*i+1 < len(h); {
		worse := 2*i + 1
		if worse+1 < len(h) && c.compare(&h[worse+1], &h[worse]) > 0 {
			worse++
		}
		if c.compare(&h[worse], &h[i]) <= 0 {
			return
		}
		h[i], h[worse], i = h[worse], h[i], worse
	}
}

// page gives r the hits in order, and says whether any match comes after them.
func (c *collector) page(r *Result, f Fetch, brief bool) {
	for _, m := range c.best {
		c.parts[m.part].warmRow(m.doc)
	}
	for i := range c.best {
		c.id(&c.best[i])
	}
	slices.SortFunc(c.best, func(a, b contender) int { return c.compare(&a, &b) })
	for _, m := range c.best {
		// The id is copied, since it must outlive the search. If r.text is reallocated, earlier ids keep the old
		// array.
		start := len(r.text)
		r.text = append(r.text, m.id...)
		r.Hits = append(r.Hits, Hit{Rank: m.rank, Rest: m.rest, ID: wire.Lent(r.text[start:]), Part: int(m.part), Doc: m.doc})
	}
	for i := 0; i < min(f.Hits, len(r.Hits)) && len(r.text) < f.Bytes; i++ {
		hit, start := &r.Hits[i], len(r.text)
		if r.text = c.parts[hit.Part].appendBody(r.text, hit.Doc); brief {
			r.text = append(r.text[:start], record.WithoutThumbnail(r.text[start:])...)
		}
		hit.Body = slices.Clip(r.text[start:])
	}
	r.More = c.more
}
