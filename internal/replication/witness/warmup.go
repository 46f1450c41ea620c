package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
)

// WarmingUp describes what a node that has just started is still doing, or returns "" once it is done: having its
// witnesses store its pledge, or merging its silent wards. Until then, stopping another node could leave more searches
// incomplete than necessary, so an operator should wait. Correctness does not depend on it, so once the check has
// passed it lasts a few seconds at most, or 15 s after a takeover.
func (w *Witness) WarmingUp() string { return *w.warmingUp.Load() }

func (w *Witness) noteWarmUp(now clock.Instant) {
	const patience = time.Second
	if w.WarmingUp() == "" || w.phase != checked {
		return
	}
	unmerged := func(d *ward) bool { return d.silent && d.unconfirmed(w.cfg.Self) }
	abstains := func(d *ward) bool { return d.Stamps[header].paired() && d.unconfirmed(w.cfg.Self) }
	// A pair may be about to take this node as a witness. If that has forgotten it, it counts as off until it has caught up.
	forgotten := func(m roster.Member) bool {
		i := w.wards.findWard(m.ID)
		return m.ID != w.cfg.Self && m.Mirror().Key != nil && w.wards.mayHaveForgotten(&m) && (i < 0 || w.state.Wards[i].Doubt)
	}
	var doing string
	switch own := w.pledges.own(); {
	case now.Mono < max(w.wards.mergeFrom, w.succession.originalEnds+rules.MergeWait)+patience && slices.ContainsFunc(w.state.Wards, abstains),
		now.Mono < w.wards.mergeFrom && w.state.Amnesia && slices.ContainsFunc(w.member.roster.Members, forgotten):
		doing = "starting: learning what other members have written, so as to be their witness again"
	case w.pairer.paired() && w.succession.overlaps(now): // any other node is Outwaiting
		doing = "starting: waiting about 10 s after a reboot or vouch, so as to be the other members' witness again"
	case now.Mono >= w.wards.mergeFrom+patience:
	case w.pledges.pending() != nil || own.Kind == pledge.Manifest && !w.pairer.paired() && w.pairer.logged.Holders < rules.ReadQuorum(len(own.Witnesses)):
		doing = storingPledge
	case slices.ContainsFunc(w.state.Wards, unmerged):
		doing = "starting: learning what silent members have written, from their other witnesses"
	}
	if w.warmingUp.Store(&doing); doing != "" {
		for _, at := range [...]time.Duration{w.wards.mergeFrom, w.wards.mergeFrom + patience, w.succession.originalEnds, w.succession.originalEnds + rules.MergeWait + patience} {
			if at > now.Mono { // any other change comes with a Tick
				w.alarm.dueBy(at)
			}
		}
	}
}

const storingPledge = "starting: waiting for this node's witnesses to store its pledge"
