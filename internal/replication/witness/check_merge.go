package witness

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Pledges and headers name witnesses by ID, and a merge can give the ID of one side's newcomer to another's. That one has heard
// of no write, so its answer proves nothing. The witness that was meant is one of the fork's newcomers, and the check hears them all.
// Once the folder has been current under the merged roster, each later write is stored under that roster's IDs.

// maySwap reports whether a witness's ID may have meant another member when a write was stored.
func (ev *evidence) maySwap(id wire.NodeID) bool {
	return ev.notes.Merge != ev.member.roster.LastMerge() && ev.member.roster.IsContested(id)
}

func (ev *evidence) noteMerge(n *notes, phase phase) {
	if phase == checked {
		n.Merge = ev.member.roster.LastMerge()
	}
}

// unheardNewcomers returns the members that may have been witnesses under other IDs, and have yet to echo with the merged roster.
func (w *Witness) unheardNewcomers() (unheard []wire.NodeID) {
	if w.pledges.jointly(func(ids []wire.NodeID) bool { return !slices.ContainsFunc(ids, w.evidence.maySwap) }) {
		return nil
	}
	r := w.member.roster
	for i := range r.Members {
		if m := &r.Members[i]; m.Contested && m.ID != w.cfg.Self && w.poller.showed(m.ID) < roster.NumberOf(r.LastMerge()) {
			unheard = append(unheard, m.ID)
		}
	}
	return unheard
}
