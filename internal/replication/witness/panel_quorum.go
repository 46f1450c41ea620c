package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
)

// How a panel counts its witnesses.

// tally counts the witnesses that agree, and those that are still members.
func (pn *panel) tally(witnesses []wire.NodeID, agrees func(*contact) bool) (agreed, members int) {
	for _, id := range witnesses {
		if c := pn.contact(id); c != nil {
			members++
			if agrees(c) {
				agreed++
			}
		}
	}
	return agreed, members
}

// remaining counts the witnesses that are still members.
func (pn *panel) remaining(witnesses []wire.NodeID) int {
	_, members := pn.tally(witnesses, func(*contact) bool { return true })
	return members
}

// forsaken reports whether all of the node's witnesses were removed, though it is not alone. It then has no lease, and acknowledges
// nothing, until it has proposed others.
func (pn *panel) forsaken() bool {
	return len(pn.contacts) == 0 && len(pn.pledges.witnessing()) > 0 && len(pn.member.roster.Members) > 1
}

// quorum reports whether size(len(witnesses)) of the witnesses agree. If so many were removed from the roster that this
// is impossible, all that remain are enough; released and canvassing add the conditions that make this safe.
func (pn *panel) quorum(size func(int) int, witnesses []wire.NodeID, agrees func(*contact) bool) bool {
	agreed, members := pn.tally(witnesses, agrees)
	return agreed >= size(len(witnesses)) || agreed == members
}

// sure reports whether a witness's last echo gives no sign that it has forgotten something. The signs are its doubt
// flag, and holding no header though the node has made a pledge: it has then lost its disk or has been away all along.
func (pn *panel) sure(c *contact) bool {
	blank := !c.last.stamps[header].exists() && pn.pledges.own().Number > pledge.First(pn.member.self().WitnessReset)
	return !c.last.doubt && !blank
}

// shutsOut reports whether so many witnesses hold this process's claim that no other gets a lease.
func (pn *panel) shutsOut() bool {
	return pn.pledges.jointly(func(ids []wire.NodeID) bool {
		return pn.quorum(rules.ClaimQuorum, ids, func(c *contact) bool { return c.claimed })
	})
}

// canvassing reports whether the check needs every other member to have the node's roster, and to say what it holds.
// Once a write quorum of a pledge's witnesses are removed, or if it has none, a later pledge or write may be known to none of the rest.
// So it may if the disk knows only the first witnesses, and a merged fork may have changed who those are.
func (pn *panel) canvassing() bool {
	return pn.member.self().Contested && pn.pledges.own().Number == 0 ||
		!pn.pledges.jointly(func(witnesses []wire.NodeID) bool {
			return len(witnesses) > 0 && len(witnesses)-pn.remaining(witnesses) < rules.LeastHolders(len(witnesses))
		})
}

// noteParting takes the last echo of a removed member; see pledge_parting.go.
func (pn *panel) noteParting(from wire.NodeID, m *message) {
	if pn.parted == nil {
		pn.parted = map[wire.NodeID]uint64{}
	}
	if _, member := pn.member.roster.ByID(from); !member && m.stamps[claim].same(*pn.claim) && !m.stamps[header].outranks(pn.pledges.newest) {
		pn.parted[from] = pn.claim.name()
	}
}

// departed counts the witnesses that have left while they held this process's claim.
func (pn *panel) departed(witnesses []wire.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(witnesses), func(id wire.NodeID) bool { return pn.parted[id] != pn.claim.name() }))
}

// consents reports whether a write quorum of the witnesses agree to a change of pledge. Those that have departed do, but never alone.
func (pn *panel) consents(witnesses []wire.NodeID, agrees func(*contact) bool) bool {
	return pn.quorum(func(n int) int { return max(rules.WriteQuorum(n)-pn.departed(witnesses), 1) }, witnesses, agrees)
}

// mayBeClosed reports whether an owner must warn a new process of a witness that its disk may have forgotten a closing.
// It need not once a read quorum have lately shown that they hold none.
func (pn *panel) mayBeClosed(now clock.Instant) bool {
	own := pn.pledges.own()
	open := func(c *contact) bool {
		return c.claimed && !c.last.closed && pn.heldAt(c) > 0 && now.Mono-pn.heldAt(c) < rules.KeyLease
	}
	return placement.HasJuries(pn.member.roster) && own.Number > pledge.First(pn.member.self().WitnessReset) && own.Mirror == 0 &&
		len(own.Witnesses) == pledge.MaxWitnesses && !pn.quorum(rules.ReadQuorum, own.Witnesses, open)
}
