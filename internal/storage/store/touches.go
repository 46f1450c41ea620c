package store

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

// Touches reports whether some pending entry could change which records match q, or the body of one that does.
// If not, any snapshot that is taken after the call gives the same matches as it would with those entries shown.
func (s *Store) Touches(q *query.Query) bool {
	if !s.tail.waiting.Load() {
		return false
	}
	pending := s.tail.retainPending()
	defer func() {
		for _, e := range pending {
			if e.seg != nil {
				e.seg.release()
			}
		}
	}()
	snap := s.Snapshot()
	defer snap.Release()
	q = q.In(snap.archive)
	// A record that a pending entry kills is either in the snapshot or written by an earlier one.
	var killed []string
	for _, e := range pending {
		if e.Seq <= snap.seq {
			continue
		}
		if effects[e.Kind] != nil && e.Kind != kindBatch && !stepOf(e.Entry).LeavesAnswers() || e.seg != nil && (len(e.replacing) > 0 || e.unsought || snap.mayMatch(e.parts(), q)) {
			return true
		}
		if e.clock != 0 && (e.clock < snap.clock || snap.Embargoes().Lapsed(property.Members, e.clock)) {
			return true
		}
		if slices.ContainsFunc(e.shelved, func(d layout.Doc) bool { return snap.mayMatchShelved(d.Segment, q) }) {
			return true
		}
		for _, c := range e.changes {
			if c.record != nil && q.Match(c.record) {
				return true
			}
			if e.kills(c) {
				killed = append(killed, c.id)
			}
		}
	}
	return len(killed) > query.MaxList || len(killed) > 0 && snap.mayMatch(snap.parts, query.All(query.AnyID(killed...), q))
}

// InheritsPending reports whether some pending entry is from another process, which may have acknowledged it.
func (s *Store) InheritsPending() bool {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return slices.ContainsFunc(s.tail.pending, func(e *decoded) bool { return e.Epoch != 0 && !e.proposed })
}

// TouchesID is Touches for the record with an id.
func (s *Store) TouchesID(id string) bool { return s.tail.waiting.Load() && s.Touches(query.AnyID(id)) }

func (snap *Snapshot) mayMatch(parts []index.Part, q *query.Query) bool {
	var found Result
	err := found.Search(parts, snap.archive, q, query.Page{Limit: 1}, Fetch{}, nil)
	return err != nil || len(found.Hits) > 0
}

func (snap *Snapshot) mayMatchShelved(name layout.Name, q *query.Query) bool {
	at, known := snap.Shelved().Find(name)
	if !known {
		return true
	}
	_, may := snap.shelved.Segments[at].Bounds.MayMatch(q.Split())
	return may
}

// retainPending returns the pending entries. The caller releases their segments.
func (t *tail) retainPending() []*decoded {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.pending {
		if e.seg != nil {
			e.seg.retain()
		}
	}
	return slices.Clip(t.pending)
}
