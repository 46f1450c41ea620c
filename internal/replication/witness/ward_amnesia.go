package witness

import (
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// A disk that was found old may lack wards, so it is in doubt about any member of which it knows nothing. That would keep
// every later newcomer from being listed as empty. But its next check confirms a roster, and a member that is admitted
// after that roster cannot have written or pledged by then.

// boundAmnesia notes the roster, once members have confirmed it. The note is cleared whenever more may have been forgotten.
func (w *Witness) boundAmnesia() {
	if w.state.Amnesia && w.notes.ForgotUpTo == 0 && !w.vouched {
		_ = w.notes.update(w.cfg.Home, func(n *notes) { n.ForgotUpTo = w.roster.Number }) // the next watch tries again
	}
}

// mayHaveForgotten reports whether this node may have lost a ward for a member, which may be nil. A ward goes too
// when its owner's admission is dropped.
func (w *Witness) mayHaveForgotten(m *roster.Member) bool {
	upTo := w.notes.ForgotUpTo
	return w.state.Amnesia && (upTo == 0 || m == nil || m.Admitted <= upTo || m.Contested) || m != nil && w.cfg.Chain.Dropped(m.Key)
}

// hearDropped learns from an echo whose admissions were dropped. Each start needs echoes from half of the members, so one
// that joined later knows before it lists anyone. A running witness takes back what it has made of such a ward's silence.
func (w *Witness) hearDropped(m *message) {
	if !w.cfg.Chain.NoteDropped(m.dropped) {
		return
	}
	w.cfg.View.Write((*view.State).ForgetEmpty)
	for _, d := range w.state.Wards {
		if owner, ok := w.roster.ByID(d.Owner); ok && !d.Stamps[header].exists() && w.cfg.Chain.Dropped(owner.Key) {
			d.Doubt, d.confirmed, d.current, w.dirty = true, false, false, true
			w.unlist(d)
		}
	}
}
