package planner

import (
	"errors"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/changes"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Since makes a request one for changes. Of its Page, only the Limit counts.
type Since struct {
	Cursor changes.Cursor
	// Now wants no changes, and only a cursor for the present.
	Now bool

	unplaced []bool // by id: the given cursor had places, and none for this one
}

// Under returns s with a place for each of a roster's ids.
func (s Since) Under(r *roster.Roster) *Since {
	given := s.Cursor.Places
	places := make([]changes.Place, max(r.Slots(), len(given)))
	s.unplaced = slices.Repeat([]bool{len(given) > 0}, len(places))
	ids, known := r.Renumber(roster.Numbering(s.Cursor.Numbering), len(given))
	for id, place := range given {
		if known {
			id = int(ids[id])
		}
		places[id], s.unplaced[id] = place, false
	}
	ofAnotherRoster := !known && s.Cursor.Numbering != 0
	s.Cursor.Places, s.Cursor.Numbering = places, int64(r.Numbering())
	for id, unplaced := range s.unplaced {
		if unplaced && s.Cursor.Initial {
			places[id].Point = places[id].OrUnknown()
		}
	}
	s.Cursor.Initial = s.Cursor.Initial || s.Now

	// Under an unknown numbering, any place but a founder's may be another member's. An archive refuses one that it has not made,
	// but the start fits all, and names no deletes. The reader may also have records of members that r lacks, so the doubt lasts.
	if !known && len(given) > 0 {
		s.Cursor.Numbering = 0
		for id := r.Founders(); id < len(places); id++ {
			// Other places stay at the start, or any newcomer with a past would be forgotten.
			switch _, stays := r.ByID(wire.NodeID(id)); {
			case r.MayHaveRenumbered(wire.NodeID(id)):
				places[id].Point = places[id].OrUnknown()
			case ofAnotherRoster && (stays || id >= r.Slots()): // most often r only lags, which must cost no 410
				places[id].Point = places[id].AsNow()
			}
		}
	}
	return &s
}

// The errors of CheckDropped.
var (
	ErrDropped = errors.New("this cursor may have passed records of a member whose admission new stewards have dropped. Discard the copy, and begin again")
	ErrUnknown = errors.New("this cursor has passed an admission that this machine lacks. Try again, or ask another. " +
		"If that lasts, new stewards have dropped the admission: discard the copy, and begin again")
)

// CheckDropped returns an error if the reader may have records of a member whose admission was dropped. No roster has that
// archive's name, so no reply can tell it to drop them. Without proof the machine may only lag, and the reader should wait.
// With proof that the reader has none, it empties the places that no member has now.
func (s *Since) CheckDropped(chain *roster.Chain) error {
	r, dropped, c := chain.Current(), chain.DroppedKeys(), s.Cursor
	if r.StewardsSet == 0 && len(dropped) == 0 {
		return nil
	}
	numbering := roster.Numbering(c.Numbering)
	if _, known := r.Renumber(numbering, len(c.Places)); known {
		return nil
	}
	if ids, proven := r.DroppedIDs(numbering, len(c.Places), dropped); proven {
		if slices.ContainsFunc(ids, func(id wire.NodeID) bool { return c.Of(id).IsBegun() }) {
			return ErrDropped
		}
		clear(c.Places[min(r.Slots(), len(c.Places)):]) // one that is back under another ID is read from an unknown place
		return nil
	}
	for id := r.Founders(); id < len(c.Places); id++ {
		m, member := r.ByID(wire.NodeID(id))
		switch place := c.Places[id]; {
		case numbering == 0: // it stays so, and thus counts only where catching up would end the wait
			if id >= r.Slots() && (place.Seq != 0 || place.Open != nil) {
				return ErrUnknown
			}
		case place.IsBegun() && (!member || m.Admitted > r.StewardsSet):
			return ErrUnknown
		}
	}
	return nil
}

// Changes is what a request with Since gets beside its hits.
type Changes struct {
	Deleted []Deleted
	Cursor  changes.Cursor
	// Forgotten lists the archives that cannot tell what has changed since their places. There is then no page, and the
	// cursor is the request's with new places for those.
	Forgotten []string
}

// Deleted names a record that is gone, or no longer matches.
type Deleted struct{ Archive, ID string }

// judgeChanges rules a member out if its own beat proves that it has had no write since its place. The search's conditions
// prove nothing, since a delete narrows a manifest. Nor does the word of witnesses, who need not hear of a delete.
func (el *eliminator) judgeChanges(e *view.Entry, t *target) {
	if place := el.Since.Cursor.Of(t.id); !el.Since.Now && !t.silent && t.id != el.self && t.coveredBy(e) && place.Open == nil && el.pruner.EndsAt(e.Manifest, place.Point) {
		t.judgement.Cause = manifest.Unchanged
	}
}

// firstChanges returns the result of a request that has heard from nobody.
func firstChanges(j *job, p *plan) *Changes {
	given := j.Since.Cursor
	c := &Changes{Cursor: given}
	c.Cursor.Places = slices.Clone(given.Places)
	for i := range p.targets {
		if t := &p.targets[i]; j.Since.Now && t.manifest != nil && t.manifest.Seq != 0 { // which is no later than the present
			c.Cursor.Places[t.id].Point = changes.Point{Seq: t.manifest.Seq, Maker: t.manifest.Maker}
		} else if j.Since.Now {
			c.Cursor.Places[t.id].Point = changes.Point{}.OrUnknown()
		}
	}
	for _, m := range j.roster.Members {
		// An archive that has been admitted anew, or on both sides of a fork, knows nothing of what its other node had.
		if j.Since.unplaced[m.ID] && (m.EarlierKeys > 0 || m.Namesake) && j.Archives.Has(m.Archive) {
			c.Forgotten = append(c.Forgotten, m.Archive)
		}
	}
	for id, archive := range j.roster.Former { // nobody can list a removed member's records as deleted
		if !j.Archives.Has(archive) {
			continue
		}
		place, told, contested := given.Of(id), changes.Place{}, j.roster.WasContested(id)
		if contested { // an empty place would not show that it has been told
			told = changes.Dropped(archive)
		}
		underAnotherID := given.Numbering == 0 && (j.Since.unplaced[id] || contested && place != told)
		if (place != told && place.IsBegun() || underAnotherID) && !slices.Contains(c.Forgotten, archive) {
			c.Forgotten = append(c.Forgotten, archive)
		}
		c.Cursor.Places[id] = told
	}
	return c
}
