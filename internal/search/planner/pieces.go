package planner

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/transport/ask"
)

// A member's part of a page comes in pieces if its records are too large for a first reply. Each piece is the member's
// next page after the last record that has arrived, so no reply holds up a worker or a link for long. The member keeps its
// snapshot for them. If it has lost that and has been written to, its part of the page starts again.

// pieceBytes is the size of a piece from a member with a short round trip. It is more than a page's ids can take, so
// every piece has room for a record.
const pieceBytes = 1 << 20

// pieces is the part of an asker that fetches pieces.
type pieces struct {
	turn     turn
	inLine   bool          // turn is in the line of Planner.turns
	turnEnds time.Duration // when the latest turn lapses
	turnAt   time.Duration // when to try for a turn again, or never
	anyFull  bool          // some reply has reached its size limit
}

// The schedule leaves a round for each further ask, but a member's pieces take a round each. The next two functions
// move its times earlier by that much, so that a wait for one slow member cannot use up the time that the others need.

// fetchAt is when to stop waiting for first replies. Each still gets a round, and none is waited for once a piece has been asked for.
func (a *asker) fetchAt() time.Duration {
	at := a.times.FetchAt()
	switch {
	case !a.anyFull:
		return at
	case a.turnEnds > 0:
		return 0
	}
	return min(max(at-a.timeForPieces(&a.page, answered), a.waveEnds+tuned.Turnaround), at)
}

// worstCaseAt is when to prepare for the failure of every open ask. That fetches records which a sound member's piece
// would make needless, so it comes early only once a piece is longestTurn overdue.
func (a *asker) worstCaseAt(now time.Duration) time.Duration {
	at := a.times.WorstCaseAt()
	if !a.anyFull {
		return at
	}
	overdueAt := at
	for _, e := range a.exchanges {
		if e.pending && e.sent.bytes > 0 {
			overdueAt = min(overdueAt, e.turnEnds+longestTurn)
		}
	}
	if now < overdueAt {
		return overdueAt
	}
	worst := mergeReplies(a.Page.Limit, a.exchanges, isFinal)
	return at - a.timeForPieces(&worst, isFinal)
}

// timeForPieces returns the time for the rounds of the member that owes a page the most pieces. pass is the filter with which the page was merged.
func (a *asker) timeForPieces(p *page, pass func(*exchange) bool) time.Duration {
	most := 0
	for _, e := range p.flaws(a.exchanges, pass) {
		if inPieces(e) {
			most = max(most, e.owed())
		}
	}
	return time.Duration((most+pieceBytes-1)/pieceBytes) * a.times.Round()
}

// fetchPieces asks for the next piece of each of some exchanges, if it is this search's turn.
func (a *asker) fetchPieces(now time.Duration, exchanges []*exchange) {
	if len(exchanges) == 0 && !a.inLine {
		return
	}
	// A piece that has outlasted its turn holds up neither this search's other members nor other searches.
	inTurn := slices.ContainsFunc(a.exchanges, func(e *exchange) bool { return e.pending && now < e.turnEnds })
	switch {
	case len(exchanges) == 0:
		if a.turnAt = never; !inTurn {
			a.leaveLine(now)
		}
		return
	case inTurn && a.inLine: // the turn goes on for a slower member, and the others need not idle
		a.postPieces(exchanges)
		return
	case inTurn:
		a.turnAt = a.turnEnds
		return
	}
	owed, lasts := 0, min(shortestTurn+6*a.ownLag(), longestTurn)
	for _, e := range exchanges {
		owed += e.owed()
	}
	if a.turnAt, a.inLine = now+shortestTurn, true; !a.turns.take(now, &a.turn, owed, lasts) {
		return
	}
	a.turnEnds = now + lasts
	a.postPieces(exchanges)
}

// postPieces asks for the next piece of each of some exchanges, within the latest turn.
func (a *asker) postPieces(exchanges []*exchange) {
	a.turnAt = never
	for _, e := range exchanges {
		if e.turnEnds = a.turnEnds; e.full {
			e.asks = 1 // each piece brings a record, so pieces need no other bound
		}
		t := terms{kept: e.records(), floor: noFloor, bytes: pieceBytes}
		// A member that cannot continue its reply, or does not name its snapshot, is asked for as much as can be of one.
		again := e.outdated || e.hits.Seq == 0 && e.got.bytes == 0
		if again {
			t.kept = 0
		}
		if t.bodies = min(max(e.mayWin(a.Page.Limit)-t.kept, 0)+spareBodies, a.Page.Limit-t.kept); again || a.net.route(e.id).RTT > tuned.CheapTrip {
			t.bytes = ask.MaxBytes // as much as TCP carries in one round trip
		}
		a.post(e, t)
	}
}

func (a *asker) leaveLine(now time.Duration) {
	if a.turnAt = never; a.inLine {
		a.inLine = false
		a.turns.leave(now, &a.turn)
	}
}

// records returns how many of the first hits have their records.
func (e *exchange) records() int {
	if first := slices.IndexFunc(e.hits.List, func(h ask.Hit) bool { return len(h.Body) == 0 }); first >= 0 {
		return first
	}
	return len(e.hits.List)
}

// owed estimates the bytes of the winners' records that are yet to come, from the mean size of those that have arrived.
func (e *exchange) owed() int {
	here, size := e.records(), 0
	for _, hit := range e.hits.List[:here] {
		size += len(hit.Body)
	}
	return cmp.Or(size/max(here, 1), record.MaxSize) * max(e.wins-here, 0)
}

// pageOf returns the search's page as an ask with terms t requests it: with the floor, the limit and, for a piece,
// the hit to start after.
func (e *exchange) pageOf(page query.Page, t terms) query.Page {
	if page.Limit = cmp.Or(t.hits, page.Limit); t.floor != noFloor {
		page.Floor = &t.floor
	}
	if t.kept > 0 {
		page.After, page.Count, page.Limit = new(e.hits.List[t.kept-1].Position(e.archive)), false, page.Limit-t.kept
	}
	return page
}

// continues reports whether a piece is of the snapshot of the last reply: it has its write sequence, and begins with
// the hits that were listed after those kept.
func (e *exchange) continues(piece *ask.Hits) bool {
	listed := e.hits.List[e.sent.kept:]
	if n := len(piece.List); piece.Seq != e.hits.Seq || n < len(listed) || n > len(listed) && e.got.floor == noFloor && e.got.hits == 0 {
		return false
	}
	return slices.EqualFunc(listed, piece.List[:len(listed)], func(a, b ask.Hit) bool { return a.Rank == b.Rank && a.Rest == b.Rest && bytes.Equal(a.ID, b.ID) })
}

// join puts a piece after the hits that were kept.
func (e *exchange) join(piece ask.Hits) ask.Hits {
	piece.List, piece.Count = slices.Concat(e.hits.List[:e.sent.kept], piece.List), e.hits.Count
	return piece
}
