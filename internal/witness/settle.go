package witness

import (
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/pledge"
)

// Settling says what a node that has just started is still doing so that no silent member, itself
// included, spoils more searches than it must, or returns "". Nothing that is promised rests
// on it, so it ends after a few seconds in any case. Until then an operator should stop no other node.
func (w *Witness) Settling() string { return *w.settling.Load() }

func (w *Witness) noteSettling(now clock.Instant) {
	const patience = time.Second
	unmerged := func(d *ward) bool {
		return d.silent && d.viewed != nil && d.unconfirmed(w.cfg.Self)
	}
	var doing string
	until := w.keeper.mergeFrom + patience
	switch {
	case now.Mono >= until:
	case w.state.Pending.p != nil || w.state.Own.p.Kind == pledge.Manifest && w.rounds.unheld(w.state.Own.p):
		doing = "starting: waiting for this node's witnesses to store its pledge"
	case slices.ContainsFunc(w.state.Wards, unmerged):
		doing = "starting: learning from their other witnesses what silent members have written"
	}
	if doing != "" {
		w.dueBy(min(until, now.Mono+20*time.Millisecond))
	}
	if doing != w.Settling() {
		w.settling.Store(&doing)
	}
}
