package witness

import (
	"slices"

	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// A disk that was found old may lack wards, so it is in doubt about any member of which it knows nothing. That would keep
// every later newcomer from being listed as empty. But its next check confirms a roster, and a member that is admitted
// after that roster cannot have written or pledged by then.

// boundAmnesia notes the roster, once members have confirmed it. The note is cleared whenever more may have been forgotten.
func (w *Wards) boundAmnesia() {
	if w.state.Amnesia && w.notes.ForgotUpTo == 0 {
		_ = w.notes.update(w.cfg.Home, func(n *notes) { n.ForgotUpTo = w.node.members().Number }) // the next watch tries again
	}
}

// mayHaveForgotten reports whether this node may have lost a ward for a member, which may be nil. A ward goes too
// when its owner's admission is dropped.
func (w *Wards) mayHaveForgotten(m *roster.Member) bool {
	upTo := w.notes.ForgotUpTo
	return w.state.Amnesia && (upTo == 0 || m == nil || m.Admitted <= upTo || m.Contested) || m != nil && w.cfg.Chain.Dropped(m.Key)
}

// hearDropped learns from an echo whose admissions were dropped. Each start needs echoes from half of the members, so one
// that joined later knows before it lists anyone. A running witness takes back what it has made of such a ward's silence.
func (w *Wards) hearDropped(m *message) {
	if !w.cfg.Chain.NoteDropped(m.dropped) {
		return
	}
	w.cfg.View.Write((*view.State).ForgetEmpty)
	for _, d := range w.state.Wards {
		if owner, ok := w.node.members().ByID(d.Owner); ok && !d.Stamps[header].exists() && w.cfg.Chain.Dropped(owner.Key) {
			d.Doubt, d.confirmed, d.current, d.inherited, w.dirty = true, false, false, false, true
			w.unlist(d)
		}
	}
}

// reseatWards gives each ward the ID of the member that signed its claim. It drops one that no member
// signed, unless its ID is a removed member's and so will never be given again. It reports whether it may have dropped a member's.
func (w *Wards) reseatWards() (dropped bool) {
	w.state.Wards = slices.DeleteFunc(w.state.Wards, func(d *ward) bool {
		if d.neverStarted() { // under amnesia, only the ward tells that a merge has ended the doubt
			return !w.state.Amnesia || d.Doubt || w.node.members().Forks() > 0
		}
		signed := func(m roster.Member) bool { return w.signer.wasSigned(d.Stamps[claim], claim, m.Key) }
		m, member := w.node.members().ByID(d.Owner)
		removed := !member && int(d.Owner) < w.node.members().Slots()
		if member && signed(*m) || removed && w.node.members().Forks() == 0 {
			return false
		}
		if i := slices.IndexFunc(w.node.members().Members, signed); i >= 0 {
			d.Owner = w.node.members().Members[i].ID
			return false
		}
		dropped = dropped || !removed // its owner may be in a roster that is yet to come
		return !removed
	})
	w.state.Amnesia = w.state.Amnesia || dropped
	return dropped
}
