package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/bug"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// The log has a sources.Guard for each source that has had a hidden record. It is noted before that record is written, so
// whatever copy of the archive has the record, or has had it, has the guard too.

// guards are by source. Those of a snapshot go by the names of its NotedAs.
type guards map[string]sources.Guard

func (all guards) add(source string, g sources.Guard) {
	if source != "" && g != (sources.Guard{}) {
		all[source] = all[source].With(g)
	}
}

// of returns the guard of a source. A sender that gets a new key is another source with the same rows, so it is held to
// the guards and the settings of its other names.
func (all guards) of(snap *store.Snapshot, source string) sources.Guard {
	g := all[snap.NotedAs(source)]
	for name, other := range all {
		if name != source && sources.SameSender(source, name) {
			g = g.With(sources.Guard{Own: other.OfNewRows(snap.Clock()).Stricter(snap.LastSetting(name)).Parsed()})
		}
	}
	return g
}

// survey is what the stored records add to the guards. It is made once in each reign, since the other machine may run 0.5.0,
// which notes none, and this one may have run it before.
type survey struct {
	epoch, seq uint64
	found      guards
	read       int // records
	// noted is set once the log has all of it.
	noted atomic.Bool
}

// resurveyed is how many records each reign may read again, before the log is told that they are covered.
const resurveyed = 10_000

type surveyor struct {
	mu   sync.Mutex // held while one is made
	last atomic.Pointer[survey]
	// hides is set once a write has shown that some source has had a hidden record.
	hides atomic.Bool
}

// mayHide reports whether some source may have had a hidden record, as far as the writes of an epoch have shown.
func (s *surveyor) mayHide(epoch uint64) bool {
	last := s.last.Load()
	return s.hides.Load() || last == nil || last.epoch != epoch || !last.noted.Load()
}

// in returns that of an epoch, and makes it from a snapshot if there is none.
func (s *surveyor) in(epoch uint64, snap *store.Snapshot) (*survey, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.last.Load(); last != nil && last.epoch == epoch {
		return last, nil
	}
	made := &survey{epoch: epoch, seq: snap.Seq(), found: guards{}}
	filter, err := cql2.Text(sources.MayBeHidden)
	if err == nil && !allPublic(snap, nil) {
		err = snap.Unsurveyed(filter, func(body []byte) {
			made.found.add(sources.Of(body), sources.GuardOf(body))
			made.read++
		})
	}
	if err != nil {
		return nil, notAcknowledged(err)
	}
	s.last.Store(made)
	return made, nil
}

// noteGuards comes before ops are written. The log then has the guards of their hidden records, and of any that they may replace.
// A write that hides nothing goes on even if that fails: a damaged segment must stop no delete, and the survey is kept for the next write.
func (s *server) noteGuards(ctx context.Context, ops []store.Op) error {
	written := guards{}
	for _, op := range ops {
		if op.Record != nil && op.Record.HasAccess {
			written.add(op.Record.Source(), sources.GuardOf(op.Record.JSON))
		}
	}
	if len(written) > 0 {
		return s.writeGuards(ctx, written)
	}
	last, pair := s.surveyor.last.Load(), s.node.Pairing()
	if len(ops) > 0 && (pair == nil || pair.State.Leads()) && (last == nil || last.epoch != s.epoch() || !last.noted.Load()) {
		_ = s.writeGuards(ctx, written)
	}
	return nil
}

func (s *server) writeGuards(ctx context.Context, wanted guards) (err error) {
	defer bug.Contain(&err)
	var stored *survey
	epoch := s.epoch()
	notes, err := s.choose(func(snap *store.Snapshot) (notes []store.Op, _ error) {
		stored, _ = s.surveyor.in(epoch, snap) // a segment that cannot be read stops imports, and no other write
		if stored != nil {
			for source, g := range stored.found {
				wanted.add(source, g)
			}
		}
		if len(wanted) > 0 || snap.Survey().First > 0 {
			s.surveyor.hides.Store(true)
		}
		for _, source := range slices.Sorted(maps.Keys(wanted)) {
			if noted := snap.Guard(source); noted.With(wanted[source]) != noted {
				notes = append(notes, store.GuardOp(source, func(g sources.Guard) sources.Guard { return g.With(wanted[source]) }))
			}
		}
		if was := snap.Survey(); stored != nil && len(wanted) > 0 && (was.First == 0 || stored.read > resurveyed && was.Through < stored.seq) {
			notes = append(notes, store.SurveyOp(stored.seq))
		}
		return notes, nil
	})
	for i := 0; i < len(notes) && err == nil; i++ {
		err = s.note(ctx, notes[i:i+1])
	}
	if err == nil && stored != nil {
		stored.noted.Store(true)
	}
	return err
}

// guardsIn returns all of a snapshot's, even if no write has noted them yet.
func (s *server) guardsIn(snap *store.Snapshot) (guards, error) {
	stored, err := s.surveyor.in(s.epoch(), snap)
	if err != nil {
		return nil, err
	}
	all := guards(maps.Collect(snap.Guards()))
	for source, g := range stored.found {
		all.add(snap.NotedAs(source), g)
	}
	return all, nil
}

// holdBack gives each new one of some rows the patch that a method of sources.Write makes for its guard, and returns the ids of those
// that it has changed. Unguarded says that their source had no guard when their import began, so that only the ids of deleted records count.
func (s *server) holdBack(snap *store.Snapshot, rows []store.Op, unguarded bool, patchFor func(sources.Write, sources.Access) []byte) (held map[string]bool, _ error) {
	all, err := s.guardsIn(snap)
	if err != nil || len(all) == 0 && allPublic(snap, nil) {
		return nil, err
	}
	ids := make([]string, len(rows))
	for i, row := range rows {
		ids[i] = row.ID
	}
	gone, err := s.node.LastHidden(ids)
	if err != nil {
		return nil, notAcknowledged(err)
	}
	var suspects []store.Op
	var places []int
	var values []sources.Access
	ofNew, past := map[string]sources.Access{}, departures{all, snap.Deleters(), snap.Survey().First}
	for i, row := range rows {
		source := row.Record.Source()
		hides, known := ofNew[source]
		if !known {
			if !unguarded {
				hides = all.of(snap, source).OfNewRows(snap.Clock())
			}
			ofNew[source] = hides
		}
		if was, has := gone[row.ID]; has {
			hides = hides.Stricter(past.ofReturning(snap.NotedAs(source), was, snap.Clock()))
		}
		if hides != (sources.Access{}) {
			suspects, places, values = append(suspects, row), append(places, i), append(values, hides)
		}
	}
	isOld := make([]bool, len(suspects))
	err = snap.GetAll(suspects, func(i int, stored []byte) {
		isOld[i] = !sources.Write{Row: suspects[i].Record.JSON, Stored: stored}.IsNew()
	})
	held = map[string]bool{}
	for i := 0; i < len(suspects) && err == nil; i++ {
		if row := &rows[places[i]]; !isOld[i] {
			if patch := patchFor(sources.Write{Row: row.Record.JSON}, values[i]); patch != nil {
				held[row.ID], err = true, patchRow(row, patch)
			}
		}
	}
	return held, err
}

// countHeld counts the ops that write a record which is held back.
func countHeld(ops []store.Op, held map[string]bool) (n int) {
	for _, op := range ops {
		if op.Record != nil && held[op.ID] {
			n++
		}
	}
	return n
}
