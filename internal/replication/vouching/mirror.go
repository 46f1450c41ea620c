package vouching

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
)

// NamingPledge returns the pledge in a member's manifest, if it names the mirror that the roster gives the member.
// A search may ask that mirror if, at its start, the manifest is fresh or the pledge is Newest.
//
// Only leases keep a copy of the mirror from giving an old answer. So the member and each of its witnesses must be known to
// keep them, and the search must ask the mirror to hold the manifest's FirstEra.
func NamingPledge(v *view.State, id wire.NodeID) *pledge.Pledge {
	member, ok := v.Roster.ByID(id)
	m := v.Entry(id).Manifest
	if !ok || m == nil || m.Standing.Own == nil || member.Mirror().Key == nil || m.Standing.Own.Mirror != pledge.NameOf(member.Mirror().Key) {
		return nil
	}
	unfenced := func(id wire.NodeID) bool {
		_, stays := v.Roster.ByID(id)
		held := v.Entry(id).Manifest
		return stays && (held == nil || !held.KeepsLeases())
	}
	if unfenced(id) || slices.ContainsFunc(m.Standing.Own.Witnesses, unfenced) {
		return nil
	}
	return m.Standing.Own
}

// Newest reports whether a read quorum of fresh witnesses hold no later pledge of a member than p.
func (ps Pledges) Newest(id wire.NodeID, p *pledge.Pledge) bool {
	member, _ := ps.view.Roster.ByID(id)
	_, vouched := ps.vouched(member, p.Witnesses, rules.ReadQuorum(len(p.Witnesses)), func(_ *pledge.Standing, h pledge.Held) bool { return h.Number <= p.Number })
	return vouched && p.Number >= pledge.First(member.WitnessReset)
}

// byRoster is added to the version of a roster, to give a number that no pledge has. A mirror that is not paired refuses it.
const byRoster = 1 << 63

// AnyPaired returns what stands in for a member's pledge in asks of its mirror, if no pledge that names the mirror is vouched for.
// A paired one needs none, since its lease shows that it lacks no write. That holds unless a step of the roster has parted the
// node from its witnesses, so the mirror must have the planner's roster. It returns nil if even that may not tell.
func (ps Pledges) AnyPaired(member *roster.Member) *pledge.Pledge {
	r, m := ps.view.Roster, ps.view.Entry(member.ID).Manifest
	if !ps.current || member.Admitted < r.StewardsSet || member.Contested || m != nil && m.Standing.Own != nil && m.Standing.Own.Mirror == 0 {
		return nil
	}
	return &pledge.Pledge{Number: byRoster | r.Version(), Mirror: pledge.NameOf(member.Mirror().Key)}
}

// PairedMayAnswer reports whether a paired mirror whose register goes by a roster may answer an ask with a pledge's number.
func PairedMayAnswer(r *roster.Roster, number uint64) bool {
	return number < byRoster || r != nil && r.Includes(number-byRoster)
}
