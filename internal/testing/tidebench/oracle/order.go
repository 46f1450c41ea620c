package oracle

import (
	"cmp"
	"slices"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// A position is a record's place in the order of a page.
type position struct {
	mix.Place
	Rank    int64 // in an order by time; the highest comes first
	Wording wording
}

// A wording is all that BM25 knows of a record. It is zero in an order by time.
type wording struct {
	Times  [mix.MostRankedWords]int // that it has each word of the search
	Length int
}

func rank(q *mix.Query, start int64) int64 {
	switch q.Order {
	case mix.Newest:
		return start
	case mix.Oldest:
		return -start
	default:
		return 0
	}
}

func positionOf(q *mix.Query, r *corpus.Record, archive, id string) position {
	p := position{Place: mix.Place{Time: r.Start, Archive: archive, ID: id}, Rank: rank(q, r.Start)}
	if q.Order == mix.Relevance {
		scored := slices.Concat(q.Words, q.AnyOf)
		p.Wording.Length = len(r.Words)
		for _, word := range r.Words {
			if i := slices.Index(scored, word); i >= 0 {
				p.Wording.Times[i]++
			}
		}
	}
	return p
}

// compare orders two positions of one wording.
func (p position) compare(o position) int {
	return cmp.Or(cmp.Compare(o.Rank, p.Rank), cmp.Compare(p.Archive, o.Archive), cmp.Compare(p.ID, o.ID))
}

// precedes says whether p must come before o. By relevance that is
// so under any Weights if p has each word as often as o, and is no longer.
func (p position) precedes(o position) bool {
	if p.Wording == o.Wording {
		return p.compare(o) < 0
	}
	for i, times := range p.Wording.Times {
		if times < o.Wording.Times[i] {
			return false
		}
	}
	return p.Wording.Length <= o.Wording.Length
}

// wasPassed says whether a record belongs to a page before the one that q asks for.
func wasPassed(q *mix.Query, r *corpus.Record, name string, archive *corpus.Archive) bool {
	if q.Token == "" {
		return false
	}
	last := position{Place: q.After, Rank: rank(q, q.After.Time)}
	if r.Start != last.Time {
		return rank(q, r.Start) > last.Rank
	}
	return !last.precedes(positionOf(q, r, name, archive.ID(r.Index)))
}

func (p position) String() string {
	return p.Archive + "/" + p.ID + " of " + string(corpus.AppendTime(nil, p.Time))
}
