package witness

import (
	"cmp"
	"slices"

	"tidewater/internal/clock"
	"tidewater/internal/pledge"
	"tidewater/internal/view"
	"tidewater/internal/wire"
)

var unknown view.Entry

// entry returns an empty entry for a node that the view does not hold.
func entry(v *view.State, id wire.NodeID) *view.Entry {
	if int(id) >= len(v.Entries) {
		return &unknown
	}
	return &v.Entries[id]
}

// Standing returns the pledge by which a silent node may be judged now: every
// write that it acknowledged before asOf is inside it. That holds while a majority of
// the pledge's witnesses are fresh and hold nothing newer, since any majority that
// stored a newer one shares a witness with them.
func Standing(v *view.State, id wire.NodeID, now clock.Instant) (p *pledge.Pledge, asOf clock.Instant, ok bool) {
	member, ok := v.Roster.ByID(id)
	m := entry(v, id).Manifest
	if !ok || m == nil || m.Standing.Own == nil || m.Standing.Own.Number < pledge.First(member.WitnessReset) {
		return nil, asOf, false
	}
	p = m.Standing.Own
	vouched := make([]clock.Instant, 0, pledge.MaxWitnesses)
	for _, witness := range p.Witnesses {
		e := entry(v, witness)
		if _, member := v.Roster.ByID(witness); !member || !e.Fresh(now) {
			continue
		}
		if number, holds := e.Manifest.Standing.Holds(id); holds && number <= p.Number {
			vouched = append(vouched, e.Vouched)
		}
	}
	need := len(p.Witnesses)/2 + 1
	if len(vouched) < need {
		return nil, asOf, false
	}
	slices.SortFunc(vouched, func(a, b clock.Instant) int { return cmp.Compare(now.Age(a), now.Age(b)) })
	return p, vouched[need-1], true
}
