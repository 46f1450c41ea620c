package planner

import (
	"crypto/ed25519"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Since makes a request one for changes. Of its Page, only the Limit counts.
type Since struct {
	Cursor changes.Cursor
	// Now wants no changes, and only a cursor for the present.
	Now bool
	// Dropped has the keys whose admissions the machine knows to have been dropped.
	Dropped []ed25519.PublicKey

	drop     evidence
	unplaced []bool // by id: the given cursor had places, and none for this one
}

// evidence says whether a reader has records of a member whose admission new stewards have dropped.
type evidence uint8

const (
	noEvidence evidence = iota
	likely              // unless the roster lags
	proven
)

// Under returns s with a place for each of a roster's ids.
func (s Since) Under(r *roster.Roster) *Since {
	given := s.Cursor.Places
	ids, known := r.Renumber(roster.Numbering(s.Cursor.Numbering), len(given), s.Dropped)
	places := make([]changes.Place, r.Slots())
	if !known {
		places, s.drop = make([]changes.Place, max(r.Slots(), len(given))), suspectDrop(r, s.Cursor)
	}
	s.unplaced = slices.Repeat([]bool{len(given) > 0}, len(places))
	for id, place := range given {
		if known && ids[id] == roster.NoID {
			if place.IsBegun() {
				s.drop = proven
			}
			continue
		} else if known {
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

// suspectDrop judges a cursor whose numbering r cannot show. A newcomer takes no write until every machine has its admission
// or doubts its own roster. So a write that the cursor has from an admission which a current roster lacks was dropped with it.
func suspectDrop(r *roster.Roster, c changes.Cursor) evidence {
	numbering := roster.Numbering(c.Numbering)
	if r.StewardsSet == 0 || r.HasMerged(numbering) {
		return noEvidence
	}
	reused := numbering != 0 && len(c.Places) <= r.Slots() // a roster that was only ahead would have more slots
	for id := r.Founders(); id < len(c.Places); id++ {
		m, member := r.ByID(wire.NodeID(id))
		lacked := id >= r.Slots() || reused && (!member || m.Admitted > r.StewardsSet)
		if place := c.Places[id]; lacked && (place.Seq != 0 || place.Open != nil) {
			return likely
		}
	}
	return noEvidence
}

// passedDropped reports whether the reader must begin again. A search that names only members has had no records of others.
func (s *Since) passedDropped(r *roster.Roster, searched query.Archives, current bool) bool {
	return s.drop == proven || s.drop == likely && current && (len(searched.Only) == 0 || slices.ContainsFunc(searched.Only, func(archive string) bool {
		_, member := r.ByArchive(archive)
		return !member
	}))
}

// Changes is what a request with Since gets beside its hits.
type Changes struct {
	Deleted []Deleted
	Cursor  changes.Cursor
	// Forgotten lists the archives that cannot tell what has changed since their places. There is then no page, and the
	// cursor is the request's with new places for those.
	Forgotten []string
	// Dropped says that the reader may have records of a member whose admission new stewards have dropped.
	// No roster has that archive's name, so no page can mend its copy.
	Dropped bool
}

// Deleted names a record that is gone, or no longer matches.
type Deleted struct{ Archive, ID string }

// passage is a place that a reader may move to without asking its archive.
type passage struct {
	id wire.NodeID
	to changes.Point
}

// judgeChanges rules a member out if its own beat proves that it has had no write since its place. Otherwise the search's
// conditions count only against a manifest that reaches back to that place, since a delete may have narrowed any other.
func (el *eliminator) judgeChanges(e *view.Entry, t *target) {
	place, m := el.Since.Cursor.Of(t.id), e.Manifest
	switch {
	case el.Since.Now || t.id == el.self || place.Open != nil || m == nil:
	case !t.silent && t.coveredBy(e) && el.pruner.EndsAt(m, place.Point):
		t.judgement.Cause = manifest.Unchanged
	case m.ReachesBackTo(place.Point) && (!el.plan.refused || t.silent):
		// Witnesses need not hear of a delete, so their word moves no place.
		if el.judge(e, t); !t.silent && m.Addendum == 0 && m.Seq > place.Seq {
			el.plan.passable = append(el.plan.passable, passage{t.id, changes.Point{Seq: m.Seq, Maker: m.Maker, Lapsed: place.Lapsed}})
		}
	}
}

// pass moves the places of the members that a finished plan has ruled out.
func (c *Changes) pass(p *plan) {
	for _, next := range p.passable {
		if _, eligible := findTarget(p.targets, next.id); !eligible && c.Forgotten == nil {
			c.Cursor.Places[next.id].Point = next.to
		}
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
