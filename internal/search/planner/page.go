package planner

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/transport/ask"
)

// noFloor is the floor of a page that is not full. No bound is below it.
const noFloor = math.MinInt64

// page is the merge of some replies: their best hits, at most limit of them, in order of rank and then of archive.
type page struct {
	limit   int
	winners []winner
	more    bool     // the replies show a match after the last winner
	spare   []winner // buffer for the next merge
}

// winner is one hit on a page. A reply's winners are always its first hits.
type winner struct {
	rank  int64
	rest  int32
	from  *exchange
	index int
}

func (w winner) hit() *ask.Hit { return &w.from.hits.List[w.index] }

// before orders the hits of two archives.
func (w winner) before(o winner) bool {
	if w.rank != o.rank {
		return w.rank > o.rank
	}
	return cmp.Or(cmp.Compare(o.rest, w.rest), cmp.Compare(w.from.archive, o.from.archive)) < 0
}

// floor returns the rank of the last winner of a full page. Nothing that ranks lower can be on the page.
func (p *page) floor() int64 {
	if p.limit == 0 || len(p.winners) < p.limit {
		return noFloor
	}
	return p.winners[p.limit-1].rank
}

// add merges a reply into the page.
func (p *page) add(e *exchange) {
	hits := e.hits.List
	p.more = p.more || e.hits.More || len(p.winners)+len(hits) > p.limit
	if len(hits) == 0 || hits[0].Rank < p.floor() {
		return
	}
	merged, rest := slices.Grow(p.spare[:0], min(len(p.winners)+len(hits), p.limit)), p.winners
	for i := 0; len(merged) < p.limit && (i < len(hits) || len(rest) > 0); {
		if i < len(hits) && (len(rest) == 0 || (winner{hits[i].Rank, hits[i].Rest, e, i}).before(rest[0])) {
			merged, i = append(merged, winner{hits[i].Rank, hits[i].Rest, e, i}), i+1
		} else {
			merged, rest = append(merged, rest[0]), rest[1:]
		}
	}
	p.winners, p.spare = merged, p.winners
}

// mergeReplies returns the page over the exchanges for which pass is true.
func mergeReplies(limit int, exchanges []*exchange, pass func(*exchange) bool) page {
	p := page{limit: limit}
	for _, e := range exchanges {
		if pass(e) {
			p.add(e)
		}
	}
	return p
}

func (p *page) hits() []Hit {
	hits := make([]Hit, len(p.winners))
	for i, w := range p.winners {
		hits[i] = Hit{Position: w.hit().Position(w.from.archive), Body: w.hit().Body}
	}
	return hits
}
