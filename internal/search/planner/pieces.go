package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
)

// A member's part of a page comes in pieces if its records are too large for a first reply. Each piece is the member's
// next page after the last record that has arrived, so no reply holds up a worker or a link for long.

// pieceBytes is the size of a piece from a member with a short round trip. It is more than a page's ids can take, so
// every piece has room for a record.
const pieceBytes = 1 << 20

// pieces is the part of an asker that fetches pieces.
type pieces struct {
	turn     turn
	inLine   bool          // turn is in the line of Planner.turns
	turnEnds time.Duration // when the latest turn lapses
	turnAt   time.Duration // when to try for a turn again, or never
}

// fetchPieces asks for the next piece of each of some exchanges, if it is this search's turn.
func (a *asker) fetchPieces(now time.Duration, exchanges []*exchange) {
	if len(exchanges) == 0 && !a.inLine {
		return
	}
	inFlight := slices.ContainsFunc(a.exchanges, func(e *exchange) bool { return e.pending && e.sent.bytes > 0 })
	switch {
	case len(exchanges) == 0:
		if a.turnAt = never; !inFlight || now >= a.turnEnds {
			a.leaveLine(now)
		}
		return
	case inFlight && now < a.turnEnds:
		a.turnAt = a.turnEnds
		return
	}
	owed, lasts := 0, longestTurn
	for _, e := range exchanges {
		if owed += e.owed(); a.net.route(e.id).RTT > cheapTrip {
			lasts = distantTurn
		}
	}
	if a.turnAt, a.inLine = now+distantTurn, true; !a.turns.take(now, &a.turn, owed, lasts) {
		return
	}
	a.turnAt, a.turnEnds = never, now+lasts
	for _, e := range exchanges {
		if e.full {
			e.rounds = 1 // each piece brings a record, so pieces need no other bound
		}
		t := terms{kept: e.records(), floor: noFloor, bytes: pieceBytes}
		if t.bodies = min(max(e.wins-t.kept, 0)+spareBodies, a.Page.Limit); a.net.route(e.id).RTT > cheapTrip {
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
	here, bytes := e.records(), 0
	for _, hit := range e.hits.List[:here] {
		bytes += len(hit.Body)
	}
	return cmp.Or(bytes/max(here, 1), record.MaxSize) * max(e.wins-here, 0)
}

// pageOf returns the search's page as an ask with terms t requests it: with the floor and, for a piece, the hit to
// start after.
func (e *exchange) pageOf(page query.Page, t terms) query.Page {
	if t.floor != noFloor {
		page.Floor = &t.floor
	}
	if t.kept > 0 {
		page.After, page.Count = new(e.hits.List[t.kept-1].Position(e.archive)), false
	}
	return page
}

// join puts a piece after the hits that were kept. A record that has been rewritten
// with a lower rank meanwhile may be in both, and stays where it was first seen.
func (e *exchange) join(piece ask.Hits, limit int) ask.Hits {
	kept := e.hits.List[:e.sent.kept]
	seen := make(map[string]bool, len(kept))
	for _, hit := range kept {
		seen[string(hit.ID)] = true
	}
	all := slices.Concat(kept, slices.DeleteFunc(piece.List, func(h ask.Hit) bool { return seen[string(h.ID)] }))
	return ask.Hits{List: all[:min(len(all), limit)], More: piece.More || len(all) > limit, Count: max(e.hits.Count, int64(min(len(all), limit)))}
}
