package planner

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/ask"
	"tidewater/internal/record"
)

// winner is one hit of a merged page.
type winner struct {
	ask.Hit
	target  int
	archive string
}

// page is the best hits of a set of replies.
type page struct {
	winners []winner
	more    bool
}

// cursor is the unmerged rest of one reply.
type cursor struct {
	winner
	rest []ask.Hit
}

// compare orders the heads of two replies, which are of different archives.
func (c *cursor) compare(o *cursor) int {
	if c.Rank != o.Rank {
		return cmp.Compare(o.Rank, c.Rank)
	}
	return strings.Compare(c.archive, o.archive)
}

// merge returns the page over the replies of the targets that pass.
func (s *Search) merge(pass func(*target) bool) page {
	var p page
	limit := s.req.Page.Limit
	// Only the replies with the best limit first hits can have a winner.
	var heads []*cursor
	place := func(c *cursor) {
		at, _ := slices.BinarySearchFunc(heads, c, (*cursor).compare)
		heads = slices.Insert(heads, at, c)
	}
	for i := range s.targets {
		t := &s.targets[i]
		if !pass(t) {
			continue
		}
		if len(t.hits.List) == 0 {
			continue
		}
		first, rest := t.hits.List[0], t.hits.List[1:]
		p.more = p.more || t.hits.More
		c := cursor{winner{first, i, t.archive}, rest}
		if len(heads) < limit {
			place(new(c))
			continue
		}
		p.more = true
		if limit > 0 && c.compare(heads[limit-1]) < 0 {
			last := heads[limit-1]
			heads, *last = heads[:limit-1], c
			place(last)
		}
	}
	for len(heads) > 0 && len(p.winners) < limit {
		c := heads[0]
		heads = slices.Delete(heads, 0, 1)
		p.winners = append(p.winners, c.winner)
		if len(c.rest) > 0 {
			c.Hit, c.rest = c.rest[0], c.rest[1:]
			place(c)
		}
	}
	p.more = p.more || len(heads) > 0
	return p
}

// want is a target's number of winners on a page.
type want struct {
	target, wins int
	absent       bool // the first record that it lacks was not sent, as opposed to unsound
}

// lacking lists the targets that have a winner without a sound record.
func (p page) lacking() []want {
	var wants []want
	for _, w := range p.winners {
		if !record.ValidBody(w.Body) && !slices.ContainsFunc(wants, func(x want) bool { return x.target == w.target }) {
			wants = append(wants, want{target: w.target, absent: len(w.Body) == 0})
		}
	}
	for i := range wants {
		for _, w := range p.winners {
			if w.target == wants[i].target {
				wants[i].wins++
			}
		}
	}
	return wants
}

func (p page) result() Result {
	r := Result{Hits: make([]Hit, len(p.winners)), More: p.more}
	for i, w := range p.winners {
		r.Hits[i] = Hit{Position: w.Position(w.archive), Body: w.Body}
	}
	return r
}
