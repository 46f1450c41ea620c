package planner

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

// terms are the parameters that differ between the asks of one search.
type terms struct {
	hits   int   // how many are wanted, if that is fewer than the page holds; otherwise 0
	bodies int   // how many of the first hits should come with their records
	floor  int64 // hits that rank lower are left out; noFloor for none
	bytes  int   // the size of the piece wanted, or 0 if the ask is not for a piece
	kept   int   // for a piece: how many hits of the last reply are kept; the piece starts after them
}

// exchange is the state of the asks to one target, with its latest reply. At most one ask is pending at a time.
//
// A reply carries a page of hits, with records for only as many as are likely to be on the merged page. That of a large
// archive may be short: it ends at the first hit without a record. A member that has more hits than records on the merged
// page is asked again, and so is one that was sent too high a floor. Unless it is a piece, the new reply replaces the
// old one, count and all, so a record written or deleted meanwhile needs no special case: the page is merged anew. A
// piece counts only if it is of the same snapshot as the reply that it continues. So all that a page has of one archive
// is of one moment.
type exchange struct {
	prospect
	asking
	subject  int           // its index in asker.exchanges
	sent     terms         // of the last ask
	payload  []byte        // of that too
	bytes    int           // of memory charged for its replies
	turnEnds time.Duration // when the turn lapses in which its last piece was asked for
	dropped  bool          // its replies, past and future, are ignored

	// The rest is valid while the target has answered.
	hits     ask.Hits
	got      terms  // of the ask that hits answers
	first    uint64 // the ID of the ask with which hits began
	outdated bool   // its owner no longer reads that snapshot, so no piece can continue hits
	full     bool   // the reply reached its size limit, and lacks records that were asked for
	sound    int    // how many of the first hits have passed their check
	// checking is the time that the checks of its records have taken.
	checking time.Duration
	wins     int // how many of its hits are on the page, as last counted by flaws
}

// take parses a reply and makes it the latest. A piece is joined to the hits that were kept, or is discarded if it is of
// another snapshot. It returns how many bytes of replies the exchange no longer holds.
func (e *exchange) take(reply *ask.Reply, page *query.Page, etags bool) (freed int, err error) {
	payload := reply.Payload
	e.bytes += len(payload)
	hits, err := ask.ParseHits(payload, e.archive, new(e.pageOf(*page, terms{hits: e.sent.hits, floor: noFloor, kept: e.sent.kept})))
	if err != nil {
		return 0, err
	}
	if len(payload) > hits.MostBytes() { // it would hold memory that the other members' replies need
		return 0, errors.New("the reply is far larger than what it says")
	}
	// Only a piece that fills its bytes may leave out records that were asked for. Ids alone cannot fill them.
	// ETags do not show how many bytes their records have.
	lacking := slices.IndexFunc(hits.List[:min(len(hits.List), e.sent.bodies)], func(h ask.Hit) bool { return len(h.Body) == 0 })
	if e.sent.bytes > 0 && (lacking == 0 || lacking > 0 && !etags && len(payload) < e.sent.bytes) {
		return 0, errors.New("a record that was asked for is left out")
	}
	switch {
	case e.sent.kept == 0:
		freed, e.first, e.outdated = e.bytes-len(payload), reply.ID, false
	case e.continues(&hits):
		hits = e.join(hits)
	default:
		e.outdated, e.full, e.bytes = true, true, e.bytes-len(payload)
		return len(payload), nil
	}
	e.hits, e.got, e.full, e.sound, e.answered = hits, e.sent, lacking >= 0, min(e.sound, e.sent.kept), true
	e.bytes -= freed
	return freed, nil
}

// cut reports whether the reply may lack matches that rank at floor or above, because its ask named a higher floor.
func (e *exchange) cut(limit int, floor int64) bool {
	return e.got.floor > floor && len(e.hits.List) < limit
}

// exhausted reports whether a short reply may lack winners, because all of its hits are.
func (e *exchange) exhausted() bool { return e.got.hits > 0 && e.hits.More && e.wins == e.got.hits }

// mayWin returns how many of the member's hits may be on a page.
func (e *exchange) mayWin(limit int) int {
	if e.exhausted() {
		return limit
	}
	return e.wins
}

// flaws returns the exchanges whose replies do not suffice for a page: they are cut above its floor, are exhausted, or have
// a winner whose record has not arrived and passed its check. pass must be the filter with which the page was merged.
func (p *page) flaws(exchanges []*exchange, pass func(*exchange) bool) (flawed []*exchange) {
	for _, e := range exchanges {
		e.wins = 0
	}
	for _, w := range p.winners {
		w.from.wins++
	}
	for _, e := range exchanges {
		if pass(e) && (e.wins > e.sound || e.exhausted() || e.cut(p.limit, p.floor())) {
			flawed = append(flawed, e)
		}
	}
	return flawed
}

func answered(e *exchange) bool { return e.answered }

// inPieces reports whether the records that an exchange lacks must come in pieces.
func inPieces(e *exchange) bool { return e.full || e.got.bytes > 0 }

// isFinal reports whether an exchange has a reply, and no pending ask that could replace it.
func isFinal(e *exchange) bool { return e.answered && !e.pending }
