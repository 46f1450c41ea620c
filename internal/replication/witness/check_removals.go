package witness

// A folder whose pledge has no witnesses has nobody to ask about later ones. If it is a snapshot, those may all have been
// removed since, with all that they knew. So it must have seen each removal while it was known to be current.

func (w *Witness) removedMembers() int { return w.roster.Slots() - len(w.roster.Members) }

// missedRemoval reports whether a removed member may have been a witness of which neither the folder nor any member knows.
func (w *Witness) missedRemoval() bool {
	return len(w.state.Own.p.Witnesses) == 0 && len(w.newest.Witnesses) == 0 && w.removedMembers() > w.removals
}

// openRemovals takes those in the roster as seen by a folder that has run, and has not counted them.
func (w *Witness) openRemovals() {
	switch {
	case w.neverRan():
	case w.notes.Counted:
		w.removals = w.notes.Removals
	default:
		w.removals = w.removedMembers()
	}
}

func (w *Witness) noteRemovals(n *notes) {
	if w.phase == checked {
		w.removals = w.removedMembers()
	}
	if len(w.state.Own.p.Witnesses) == 0 {
		n.Removals, n.Counted = w.removals, true
	}
}
