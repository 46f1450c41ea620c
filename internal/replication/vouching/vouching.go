// Package vouching tells a planner what the witnesses' manifests prove: by which pledge it may judge a silent member, and whether it
// may ask a member's mirror. It only reads the view. Package witness makes the statements.
package vouching

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Pledges tells a planner by which pledge it may judge each silent node, given one view at one moment.
type Pledges struct {
	view *view.State
	now  clock.Instant
	// current is set if half of the roster showed no newer one, as of currentAt.
	current   bool
	currentAt clock.Instant
}

// ReadPledges checks whether the view's roster is current. The result is valid only while the caller holds the view. If
// the roster may be old it gives no pledge, since a later roster may have reset or removed the witnesses.
func ReadPledges(v *view.State, now clock.Instant) Pledges {
	ps := Pledges{view: v, now: now, currentAt: now}
	need := v.Roster.Half()
	for i := 0; i < len(v.Entries) && need > 0; i++ {
		if e := &v.Entries[i]; v.Roster.Includes(e.RosterVersion) && e.Fresh(now) && !v.Roster.Excused(wire.NodeID(i)) {
			ps.currentAt = ps.older(ps.currentAt, e.Vouched)
			need--
		}
	}
	ps.current = need == 0 && !v.Disputed(now)
	return ps
}

func (ps Pledges) older(a, b clock.Instant) clock.Instant {
	if ps.now.Age(a) > ps.now.Age(b) {
		return a
	}
	return b
}

// Of returns the pledge by which a silent node may be judged: every write that it acknowledged before asOf
// is inside it. If its kind KeepsToManifest, the view's manifest of the node covers those writes too.
// That holds while a read quorum of the pledge's witnesses are fresh and hold nothing newer,
// since any write quorum that stored something newer shares a witness with them. It also holds while its jury carries its closing.
// It never holds for a member that was once alone, which a snapshot could take back to writing without witnesses.
func (ps Pledges) Of(id wire.NodeID) (p *pledge.Pledge, asOf clock.Instant, ok bool) {
	member, m := ps.pledged(id)
	if m == nil {
		return nil, asOf, false
	}
	p = m.Standing.Own
	asOf, ok = ps.vouched(member, p.Witnesses, ps.readQuorum(m), func(_ *pledge.Standing, h pledge.Held) bool { return bearsOut(h, m) })
	if !ok {
		asOf, ok = ps.carried(m)
	}
	return p, asOf, ok
}

// readQuorum returns how many of its witnesses must bear a manifest out. A set that has shrunk to three needs them all, so that
// it bears a liar as the four did that the roster allows.
func (ps Pledges) readQuorum(m *manifest.Manifest) int {
	r, witnesses := ps.view.Roster, len(m.Standing.Own.Witnesses)
	if witnesses == rules.LeastWitnesses {
		voters, known := 0, roster.NumberOf(m.RanWith())
		for i := range r.Members {
			if r.Members[i].Admitted <= known && !r.Excused(r.Members[i].ID) {
				if voters++; voters > witnesses+1 {
					return witnesses
				}
			}
		}
	}
	return rules.ReadQuorum(witnesses)
}

// pledged returns a member and its manifest, or no manifest if that has no pledge by which it could be judged.
func (ps Pledges) pledged(id wire.NodeID) (*roster.Member, *manifest.Manifest) {
	member, ok := ps.view.Roster.ByID(id)
	m := ps.view.Entry(id).Manifest
	if !ok || member.OnceAlone || m == nil || m.Standing.Own == nil || m.Standing.Own.Number < pledge.First(member.WitnessReset) {
		return nil, nil
	}
	return member, m
}

// bearsOut reports whether a witness holds nothing newer than a manifest. A listing with no edition says that the node never started.
func bearsOut(h pledge.Held, m *manifest.Manifest) bool {
	p := m.Standing.Own
	return h.Number <= p.Number && (p.Kind != pledge.Manifest || h.Listed && h.Edition.Version != 0 && !m.Edition().Before(h.Edition))
}

// NeverWrote reports whether a member with no manifest had no records at asOf, which is less than a lease ago. It could not have
// started without a read quorum of its first witnesses storing its claim. Just after its admission they have yet to list it, and
// just before its first manifest they no longer do. The view's EmptyAsOf covers those two gaps.
// New stewards may have dropped an earlier admission, under which it had other witnesses, and all who knew of that may have forgotten it.
func (ps Pledges) NeverWrote(id wire.NodeID) (asOf clock.Instant, ok bool) {
	member, ok := ps.view.Roster.ByID(id)
	if !ok || !ps.current || ps.view.Entry(id).Manifest != nil || !MayBeEmpty(member) || ps.view.Roster.StewardsSet > 0 {
		return asOf, false
	}
	first := placement.FirstOf(ps.view, member)
	neverStarted := func(_ *pledge.Standing, h pledge.Held) bool { return h.Listed && h.Edition.Version == 0 }
	if asOf, ok = ps.vouched(member, first, rules.ReadQuorum(len(first)), neverStarted); ok {
		return asOf, true
	}
	asOf, ok = ps.view.EmptyAsOf[id]
	return ps.older(asOf, ps.currentAt), ok && ps.now.Age(asOf) < manifest.Lease
}

// vouched reports whether so many fresh witnesses publish something about a member that satisfies agrees. asOf
// is the oldest of the beats on which that rests.
//
// Under steps that new stewards have dropped, the member may have left these witnesses without telling them. So their word
// counts only about a member that is known to have had the change of stewards.
func (ps Pledges) vouched(member *roster.Member, witnesses []wire.NodeID, need int, agrees func(*pledge.Standing, pledge.Held) bool) (asOf clock.Instant, ok bool) {
	v, now := ps.view, ps.now
	if m := v.Entry(member.ID).Manifest; member.Admitted < v.Roster.StewardsSet && (m == nil || !v.Roster.ShowsStewards(m.RanWith())) {
		return asOf, false
	}
	vouched := make([]clock.Instant, 0, pledge.MaxWitnesses)
	for _, witness := range witnesses {
		e := v.Entry(witness)
		// To a witness across a fork, any ID but a founder's may mean another member.
		if _, stays := v.Roster.ByID(witness); !stays || !e.Fresh(now) || member.Admitted > 1 && !v.Roster.Includes(e.RosterVersion) {
			continue
		}
		if h, holds := e.Manifest.Standing.Holds(member.ID); holds && agrees(&e.Manifest.Standing, h) {
			vouched = append(vouched, e.Vouched)
		}
	}
	if !ps.current || len(vouched) < need {
		return asOf, false
	}
	slices.SortFunc(vouched, func(a, b clock.Instant) int { return cmp.Compare(now.Age(a), now.Age(b)) })
	return ps.older(vouched[need-1], ps.currentAt), true
}

// MayBeEmpty reports whether a member holds no record if its first witnesses have never seen it start. A new key can
// inherit data, a founder or a used node can bring it from an earlier charter, and a merged fork can change the first witnesses.
func MayBeEmpty(m *roster.Member) bool {
	return m.WitnessReset == 0 && m.EarlierKeys == 0 && m.Admitted > 1 && !m.Contested && !m.Used
}
