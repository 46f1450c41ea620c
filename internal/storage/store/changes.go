package store

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/shelf"
)

// goneAtOnce is how many of the gone one page looks at. Those that were only replaced by a match give no change.
const goneAtOnce = 2 * query.MaxLimit

// migratedMaker is that of the last write before an upgrade or a salvage. Each machine files such writes under a process of its own.
const migratedMaker changes.Maker = 1

// ChangeRequest asks for a page of an archive's changes.
type ChangeRequest struct {
	From     changes.Place
	Reader   property.Audience
	Query    *query.Query
	Limit    int // of matches and deleted ids together
	Fetch    Fetch
	Patience shelf.Patience
}

// Changes is a page of them. All that it says is true of one snapshot.
type Changes struct {
	Matches []Hit
	Deleted []string // records that the reader could see, and that are gone, hidden or no match any more
	// End is that of the window. Next is open unless this page is its last.
	End  changes.Point
	Next changes.Place
}

// Maker returns that of the snapshot's last write.
func (snap *Snapshot) Maker() changes.Maker {
	if snap.migratedAt(snap.seq) {
		return migratedMaker
	}
	return makerOf(snap.Position())
}

func makerOf(p Position) changes.Maker {
	const makers = 1<<16 - 1 - uint64(migratedMaker)
	n := p.Process>>1 + p.Epoch // a process is a random odd number
	return (migratedMaker + 1 + changes.Maker(n%makers)).WithRest(1 + n/makers%changes.MaxRest)
}

func (snap *Snapshot) migratedAt(seq uint64) bool {
	run := snap.runOf(seq)
	return seq == snap.past.horizon && run.Epoch == 0 && run.First <= 1
}

// passed reports whether the snapshot's history went through a point, and has had no loss since.
func (snap *Snapshot) passed(p changes.Point) bool {
	return p.Seq == 0 || snap.past.loss <= p.Seq && p.Seq <= snap.seq && (p.Maker == 0 || p.Maker.Agrees(makerOf(snap.PositionOf(p.Seq))) || p.Maker == migratedMaker && snap.migratedAt(p.Seq))
}

// Point returns the place of a reader who has had all the snapshot's changes.
func (snap *Snapshot) Point(reader property.Audience) (changes.Point, error) {
	p := changes.Point{Seq: snap.seq, Maker: snap.Maker()}
	for _, part := range snap.parts {
		last, err := part.LastLapse(reader, snap.clock)
		if p.Lapsed = max(p.Lapsed, last); err != nil {
			return p, err
		}
	}
	for _, seg := range snap.Shelved().Segments {
		p.Lapsed = max(p.Lapsed, min(seg.Bounds.LastEmbargo, snap.clock))
	}
	return p, snap.err
}

// Changes returns the page of a snapshot's changes that follows a place. Its matches are those of r. If any bodies are
// fetched, the page ends with the last of them. The error is ErrForgotten if the place is too old, or of another history.
func (s *Store) Changes(snap *Snapshot, r *Result, req ChangeRequest) (c Changes, err error) {
	from, open := req.From.Point, changes.Open{}
	if req.From.Open != nil {
		open = *req.From.Open
	} else if open.End, err = snap.Point(req.Reader); err != nil {
		return c, err
	}
	open.End.Lapsed = min(open.End.Lapsed, snap.clock) // what a clock that was set back hides from this page, a later window gives
	needed := from.Seq
	if from.IsStart() { // that reader has no record that could have been deleted before its first window
		needed = open.End.Seq
	}
	if !snap.passed(from) || !snap.passed(open.End) || needed < snap.past.horizon {
		return c, ErrForgotten
	}
	if open.End.Seq == 0 && !from.IsStart() {
		open.End = open.End.AsNow()
	}
	if c.End, c.Next.Point = open.End, open.End; from.Seq == open.End.Seq && from.Lapsed >= open.End.Lapsed {
		return c, nil
	}
	// So others are not told those ids, which may be of records that are hidden now. The archive's own reader may forward them.
	var gone []changes.Gone
	if !from.IsStart() || req.Reader == property.Own {
		if gone, err = s.goneAfter(cmp.Or(from.Seq, snap.past.horizon), open, req.Reader); err != nil {
			return c, err
		}
	}
	view, looked := snap.For(req.Reader), gone[:min(len(gone), goneAtOnce)]
	told, err := view.matchesAmong(r, looked, &req)
	if err != nil {
		return c, err
	}
	for _, g := range looked {
		if !told[g.ID] {
			if len(c.Deleted) == req.Limit {
				break
			}
			c.Deleted, told[g.ID] = append(c.Deleted, g.ID), true
		}
		open.Gone, gone = g, gone[1:]
	}
	if from.IsUnknown() && req.Reader != property.Own {
		if err := s.refuseHidden(snap, r, c.Deleted, &req); err != nil {
			return Changes{}, err
		}
	}
	page := query.Page{Limit: req.Limit - len(c.Deleted), Window: &query.Window{After: from.Seq, Through: open.End.Seq, LapsedAfter: from.Lapsed, LapsedThrough: open.End.Lapsed}}
	if req.Reader == property.Own { // who has seen those records all along
		page.Window.LapsedThrough = 0
	}
	if open.Match.ID != "" {
		page.After = &query.Position{Rank: open.Match.Rank, Archive: snap.archive, ID: open.Match.ID}
	}
	if err := view.withSequences().SearchWithin(r, req.Query, page, req.Fetch, req.Patience); err != nil {
		return c, err
	}
	c.Matches = r.Hits
	if unfetched := slices.IndexFunc(r.Hits, func(h Hit) bool { return h.Body == nil }); unfetched > 0 {
		c.Matches = r.Hits[:unfetched]
	}
	if n := len(c.Matches); n > 0 {
		open.Match = query.Position{Rank: c.Matches[n-1].Rank, ID: strings.Clone(c.Matches[n-1].ID)}
	}
	if len(gone) > 0 || r.More || len(c.Matches) < len(r.Hits) {
		c.Next = changes.Place{Point: from, Open: &open}
	}
	return c, nil
}

// withSequences returns a view whose parts have their Written.
func (v View) withSequences() View {
	v.parts = slices.Clone(v.parts)
	for i := range v.parts {
		v.parts[i].Written = v.snap.written(i).Written
	}
	return v
}

// matchesAmong returns the ids of those of the gone that match now.
func (v View) matchesAmong(r *Result, gone []changes.Gone, req *ChangeRequest) (map[string]bool, error) {
	ids, matches := make([]string, len(gone)), make(map[string]bool, len(gone))
	for i, g := range gone {
		ids[i] = g.ID
	}
	if len(ids) == 0 {
		return matches, nil
	}
	err := v.SearchWithin(r, query.All(query.AnyID(ids...), req.Query), query.Page{Limit: len(ids)}, Fetch{}, req.Patience)
	for _, hit := range r.Hits {
		matches[strings.Clone(hit.ID)] = true
	}
	return matches, err
}

// refuseHidden returns ErrForgotten if any of some ids is of a record that is hidden from the reader, or was when it went.
// A reader at an unknown place may have that record, or may have begun after its hiding and must not learn its id.
func (s *Store) refuseHidden(snap *Snapshot, r *Result, ids []string, req *ChangeRequest) error {
	if len(ids) == 0 {
		return nil
	}
	var live [2]int
	for i, reader := range []property.Audience{req.Reader, property.Own} {
		if err := snap.For(reader).SearchWithin(r, query.AnyID(ids...), query.Page{Limit: len(ids)}, Fetch{}, req.Patience); err != nil {
			return err
		}
		live[i] = len(r.Hits)
	}
	hidden, sorted := live[0] < live[1], slices.Sorted(slices.Values(ids))
	err := s.Gone(snap.past.horizon, func(_ uint64, audience property.Audience, id []byte) bool {
		if !hidden && audience > req.Reader {
			_, hidden = slices.BinarySearch(sorted, wire.Lent(id))
		}
		return !hidden
	})
	if hidden {
		return ErrForgotten
	}
	return err
}

func compareGone(a, b changes.Gone) int {
	return cmp.Or(cmp.Compare(a.Seq, b.Seq), strings.Compare(a.ID, b.ID))
}

// goneAfter returns the next of the gone in a window that a reader could see: one more than goneAtOnce, if there are so many.
// It sorts them, since the machines of an archive may list those of one write in different orders.
func (s *Store) goneAfter(seq uint64, open changes.Open, reader property.Audience) (gone []changes.Gone, _ error) {
	const wanted = goneAtOnce + 1
	trimmed := false
	trim := func() {
		slices.SortFunc(gone, compareGone)
		gone, trimmed = gone[:min(len(gone), wanted)], true
	}
	err := s.Gone(max(seq, max(open.Gone.Seq, 1)-1), func(seq uint64, audience property.Audience, id []byte) bool {
		if seq > open.End.Seq || len(gone) >= wanted && seq > gone[len(gone)-1].Seq {
			return false
		}
		g := changes.Gone{Seq: seq, ID: wire.Lent(id)}
		if audience <= reader && compareGone(g, open.Gone) > 0 && (!trimmed || compareGone(g, gone[wanted-1]) < 0) {
			if gone = append(gone, changes.Gone{Seq: seq, ID: string(id)}); len(gone) == 2*wanted {
				trim()
			}
		}
		return true
	})
	trim()
	return gone, err
}
