package planner

import (
	"slices"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/query"
)

// A member's part of a page comes in pieces if its records are large. Each piece is the member's next page after
// the records that are here. So no reply holds up a worker or a link for long, and the search
// learns what the page will take, and sets that memory aside, before most of it is sent.

// pieceBytes is the size of a first reply, and of later ones from a member that is near. It is more than a page's ids can take.
const pieceBytes = 1 << 20

// nextPiece returns the terms of the ask that follows a full reply. A distant member is
// asked for as much as TCP carries in one round trip.
func (e *exchange) nextPiece(limit int, rtt time.Duration) terms {
	t := terms{kept: e.records(), floor: noFloor, bytes: pieceBytes}
	if t.bodies = min(max(e.wins-t.kept, 0)+spareBodies, limit); rtt > cheapTrip {
		t.bytes = ask.MaxBytes
	}
	return t
}

// records returns how many of the first hits have their records.
func (e *exchange) records() int {
	if first := slices.IndexFunc(e.hits.List, func(h ask.Hit) bool { return len(h.Body) == 0 }); first >= 0 {
		return first
	}
	return len(e.hits.List)
}

// owed estimates the bytes of the winners whose records are yet to come, from those that are here.
func (e *exchange) owed() int {
	here, bytes := e.records(), 0
	for _, hit := range e.hits.List[:here] {
		bytes += len(hit.Body)
	}
	return bytes / max(here, 1) * max(e.wins-here, 0)
}

// pageOf returns the page that an ask on some terms is for.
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
