package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// Which witness of a panel last gave a lease, for the note by which a successor resumes.

// lastLessor returns the Via of a note, given the last.
func (pn *panel) lastLessor(last []wire.NodeID) []wire.NodeID {
	if pn.pledges.jointly(func(set []wire.NodeID) bool { return rules.WriteQuorum(len(set)) > 1 }) {
		return nil
	}
	var best *contact
	for _, c := range pn.contacts {
		if c.claimed && pn.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down && !pn.brokeSince(c) && (best == nil || pn.heldAt(c) > pn.heldAt(best)) {
			best = c
		}
	}
	if best == nil {
		return last
	}
	return []wire.NodeID{best.id}
}

// brokenLink is the last link that has gone down.
type brokenLink struct {
	to wire.MachineID
	at time.Duration
}

func (pn *panel) noteBroken(now clock.Instant, to wire.MachineID) {
	pn.broken.Store(&brokenLink{to, now.Mono})
}

func (pn *panel) brokeSince(c *contact) bool {
	last := pn.broken.Load()
	return last != nil && last.to == c.id.FirstMachine() && last.at >= pn.heldAt(c)
}

// heldAt returns when a witness last showed that it holds this process's claim. One that stores writes is not asked for a lease.
func (pn *panel) heldAt(c *contact) time.Duration {
	return max(c.leasedAt.Mono, pn.cfg.Register.StoredAt(pn.keyOf(c)))
}
