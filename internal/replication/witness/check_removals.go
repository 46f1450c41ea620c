package witness

// A folder whose pledge has no witnesses has nobody to ask about later ones. If it is a snapshot, those may all have been
// removed since, with all that they knew. So it must have seen each removal while it was known to be current.

// missedRemoval reports whether a removed member may have been a witness of which neither the folder nor any member knows.
func (w *Witness) missedRemoval() bool {
	return len(w.pledges.own().Witnesses) == 0 && len(w.pledges.newest.Witnesses) == 0 && w.member.removedMembers() > w.removals
}

func (w *Witness) noteRemovals(n *notes) {
	if w.phase == checked {
		w.removals = w.member.removedMembers()
	}
	if len(w.pledges.own().Witnesses) == 0 {
		n.Removals = w.removals
	}
}
