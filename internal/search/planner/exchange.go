package planner

import (
	"errors"
	"slices"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
)

// terms are what one ask wants beside the page: the records of the first few hits, and no hit below a floor.
type terms struct {
	bodies int
	floor  int64
	bytes  int // of a piece, and otherwise 0
	kept   int // hits of the last reply that this one goes on from
}

// exchange is the asks to one target, and its latest reply.
//
// A reply carries a page of sort keys, and the records of as many as are likely to win. A member that wins more
// is asked again, and so is one whose floor turns out too high. The new reply replaces the old one, count and
// all, so a record written or deleted meanwhile needs no special case: the page is merged anew.
type exchange struct {
	prospect
	subject int
	rounds  int   // asks so far
	pending bool  // the last of them is on its way
	sent    terms // of the last of them
	bytes   int   // of all its replies that were kept
	dropped bool  // no reply counts any more

	// The rest is valid while the target has answered.
	hits  ask.Hits
	got   terms
	full  bool // the reply was cut short by its bytes
	sound int  // how many of the first hits have passed their check
	wins  int  // as last counted by flaws
}

// take makes a reply the latest.
func (e *exchange) take(payload []byte, page *query.Page) error {
	hits, err := ask.ParseHits(payload, e.archive, new(e.pageOf(*page, terms{floor: noFloor, kept: e.sent.kept})))
	if err != nil {
		return err
	}
	// Only a piece that fills its bytes may leave out records that were asked for. Ids alone cannot fill them.
	lacking := slices.IndexFunc(hits.List[:min(len(hits.List), e.sent.bodies)], func(h ask.Hit) bool { return len(h.Body) == 0 })
	if e.sent.bytes > 0 && (lacking == 0 || lacking > 0 && len(payload) < e.sent.bytes) {
		return errors.New("a record that was asked for is left out")
	}
	if e.sent.kept > 0 {
		hits = e.join(hits, page.Limit)
	}
	e.hits, e.got, e.full, e.sound, e.answered, e.pending = hits, e.sent, lacking >= 0, min(e.sound, e.sent.kept), true, false
	return nil
}

// cut reports whether the reply may have left out matches for being below a floor that is higher than the given one.
func (e *exchange) cut(limit int, floor int64) bool {
	return e.got.floor > floor && len(e.hits.List) < limit
}

// flaws returns the exchanges whose replies do not suffice for a page: they are cut above its floor, or have a winner
// whose record is not here and checked. The page is over the exchanges that pass.
func (p *page) flaws(exchanges []*exchange, pass func(*exchange) bool) (flawed []*exchange) {
	for _, e := range exchanges {
		e.wins = 0
	}
	for _, w := range p.winners {
		w.from.wins++
	}
	for _, e := range exchanges {
		if pass(e) && (e.wins > e.sound || e.cut(p.limit, p.floor())) {
			flawed = append(flawed, e)
		}
	}
	return flawed
}

func answered(e *exchange) bool { return e.answered }

// settled passes the replies that no open ask can replace.
func settled(e *exchange) bool { return e.answered && !e.pending }
