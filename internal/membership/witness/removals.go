package witness

import "tidewater/internal/storage/vfs"

// A folder whose pledge has no witnesses has nobody to ask about later ones. If it is a snapshot, those may all have been
// removed since, with all that they knew. So it must have seen each removal while it was known to be current.
// The file holds how many it has so seen. Earlier releases wrote none, and then those in the roster at the start count as seen.
const removalsFile, removalsFormat = "removals", 1

type removals struct {
	seen  int
	saved bool
}

func (w *Witness) removedMembers() int { return w.roster.Slots() - len(w.roster.Members) }

// missedRemoval reports whether a removed member may have been a witness of which neither the folder nor any member knows.
func (w *Witness) missedRemoval() bool {
	return len(w.state.Own.p.Witnesses) == 0 && len(w.newest.Witnesses) == 0 && w.removedMembers() > w.removals.seen
}

func (w *Witness) readRemovals() error {
	if w.neverRan() {
		return nil
	}
	found, err := w.readNote(removalsFile, removalsFormat, &w.removals.seen)
	if w.removals.saved = found; !found {
		w.removals.seen = w.removedMembers()
	}
	return err
}

func (w *Witness) saveRemovals() error {
	if w.phase == checked && w.removals.seen != w.removedMembers() {
		w.removals = removals{seen: w.removedMembers()}
	}
	if w.removals.saved || len(w.state.Own.p.Witnesses) > 0 {
		return nil
	}
	err := vfs.SaveCBOR(w.cfg.Home, removalsFile, removalsFormat, w.removals.seen)
	w.removals.saved = err == nil
	return err
}
