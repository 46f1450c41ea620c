package witness

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// keptWriteHolder reports whether every write quorum of these witnesses has one that has not been removed. An ID that a merge
// may have given to another member counts as removed, if such a member is gone.
func (ev *evidence) keptWriteHolder(witnesses []wire.NodeID) bool {
	r, removed, swapped := ev.member.roster, 0, 0
	for _, id := range witnesses {
		if _, member := r.ByID(id); ev.maySwap(id) {
			swapped++
		} else if !member && int(id) < r.Slots() {
			removed++
		}
	}
	if swapped > 0 {
		removed += min(swapped, r.ContestedGone())
	}
	return removed < rules.LeastHolders(len(witnesses))
}

// A folder whose pledge has no witnesses has nobody to ask about later ones. If it is a snapshot, those may all have been
// removed since, with all that they knew. So it must have seen each removal while it was known to be current.

// missedRemoval reports whether a removed member may have been a witness of which neither the folder nor any member knows.
func (ev *evidence) missedRemoval() bool {
	return len(ev.pledges.own().Witnesses) == 0 && len(ev.pledges.newest.Witnesses) == 0 && ev.member.removedMembers() > ev.removals
}

func (ev *evidence) noteRemovals(n *notes, phase phase) {
	if phase == checked {
		ev.removals = ev.member.removedMembers()
	}
	if len(ev.pledges.own().Witnesses) == 0 {
		n.Removals = ev.removals
	}
}
