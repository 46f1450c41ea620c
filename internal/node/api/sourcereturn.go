package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"tidewater/internal/base/bug"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// A row moves to another source by a delete and an add, and a hidden one must stay hidden. One that returns to its own
// source only takes that one's setting again. The log tells the two apart by which source was deleting hidden records when.

// severalSources is noted as a deleter after several that delete in one write. No source has this byte.
const severalSources = "\xff"

// noSource is the deleter of a record that has none, or that cannot be read. No guard tells what hid that.
const noSource = ""

// noteDeleters comes before some records are deleted, which must not be done if it fails.
func (s *server) noteDeleters(r *http.Request, deletes []store.Op) error {
	if len(deletes) == 0 || !s.surveyor.mayHide(s.epoch()) {
		return nil
	}
	notes, err := s.deleterNotes(deletes)
	if !s.surveyor.hides.Load() && err != nil {
		return nil // the delete has its own way to wait for the store, or to fail
	}
	for i := 0; i < len(notes) && err == nil; i++ {
		err = s.note(r.Context(), notes[i:i+1])
	}
	if err != nil {
		return s.refusal(r, err)
	}
	return nil
}

func (s *server) deleterNotes(deletes []store.Op) (_ []store.Op, err error) {
	defer bug.Contain(&err)
	return s.choose(func(snap *store.Snapshot) (notes []store.Op, _ error) {
		deleting := map[string]bool{}
		if snap.Restricts() {
			err := snap.GetAll(deletes, func(_ int, stored []byte) {
				if source := strings.Clone(sources.Of(stored)); !deleting[source] && sources.Stated(stored).Hiding(snap.Clock()) != (sources.Access{}) {
					deleting[source] = true
				}
			})
			if err != nil {
				deleting[noSource] = true
			}
		}
		deleters := snap.Deleters()
		for _, source := range slices.Sorted(maps.Keys(deleting)) {
			if d, has := deleters[source]; !has || d.Last != lastOf(deleters) {
				notes = append(notes, store.DeleterOp(source))
			}
		}
		if len(deleting) > 1 { // so that none of them passes for the only one
			notes = append(notes, store.DeleterOp(severalSources))
		}
		return notes, nil
	})
}

// lastOf returns the sequence at which the last of them was noted.
func lastOf(deleters map[string]store.Deleter) (last uint64) {
	for _, d := range deleters {
		last = max(last, d.Last)
	}
	return last
}

// departures is what a snapshot knows of the hidden records that have gone.
type departures struct {
	guards   guards
	deleters map[string]store.Deleter
	// since is the sequence before which the guards may know nothing, or zero if that is always so.
	since uint64
}

// ofReturning returns the values that hold back a new row of a source, which has the id of one of them.
func (d departures) ofReturning(source string, was store.GoneHidden, clock record.Time) sources.Access {
	var own, others sources.Guard
	if d.since == 0 || was.Seq < d.since {
		return sources.OfReturning(was.Audience, own, others, clock)
	}
	own = d.guards[source]
	if mine := d.deleters[source].Last; mine == lastOf(d.deleters) && mine < was.Seq {
		return sources.OfReturning(was.Audience, own, others, clock)
	}
	for name, other := range d.deleters {
		if name != source && other.First < was.Seq {
			if others = others.With(d.guards[name]); name == noSource {
				others = others.With(sources.Guard{Any: property.Access{Visibility: was.Audience}})
			}
		}
	}
	return sources.OfReturning(was.Audience, own, others, clock)
}
