package witness

import (
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Two steps of a steward can part a node from the witnesses that know its last write. A reset draws new ones, and a change
// of stewards can drop the steps under which it took others. Across either, a snapshot of the disk looks like the disk.
// So the folder must show that a process which had passed its check knew of the step. From then on, the witnesses that
// this process had, or drew, hear of every write. The pledge and state.Settled show it once the step is settled, and the
// note until then.

// missedReset reports whether neither the folder nor a new witness shows that the node has answered since its witnesses were reset.
func (w *Witness) missedReset() bool {
	return !w.vetted && w.pledges.justReset() && w.pledges.newest.Major < w.pledges.own().Number && !w.noted(w.member.self().WitnessReset)
}

// missedStewards reports whether the folder has run, and not since the stewards were last changed.
func (w *Witness) missedStewards() bool {
	return !w.vetted && !w.neverRan() && w.pledges.stewardsUnsettled() && !w.noted(w.member.roster.StewardsSet)
}

// orphaned reports whether the witnesses that knew the node's past were reset or mostly
// removed. They may have been alone in knowing that it once pledged anything for good.
func (w *Witness) orphaned() bool {
	return w.missedReset() || !w.pledges.jointly(func(ids []wire.NodeID) bool { return 2*w.panel.remaining(ids) >= len(ids) })
}

// noted reports whether the note covers roster n.
func (w *Witness) noted(n uint64) bool { return w.member.roster.Shared(w.notes.Roster) >= n }

// mayNote reports whether the folder is known to be current, and its mark to show whether the node pledges anything for good.
func (w *Witness) mayNote() bool {
	return w.vetted && w.phase <= checked && (!w.pledges.forGood || w.unbound != 0)
}

// owesNote reports whether the roster has such a step that is not yet covered, or the node has gone on without the one noted.
func (w *Witness) owesNote() bool {
	reset := w.pledges.justReset() && !w.noted(w.member.self().WitnessReset)
	stewards := w.pledges.stewardsUnsettled() && !w.noted(w.member.roster.StewardsSet)
	givenUp := w.notes.Roster != 0 && !w.member.roster.Includes(w.notes.Roster)
	return w.mayNote() && (reset || stewards || givenUp)
}

// noteRosterFile is for a clean stop. If the operator has copied in a roster file with new stewards, the next start will
// run under that, and this process can still tell that no write came between.
func (w *Witness) noteRosterFile() error {
	file, _ := vfs.ReadFile(w.cfg.Home, roster.FileName)
	next, err := roster.ParseFile(file)
	if err != nil || !w.mayNote() || next.Alliance() != w.member.roster.Alliance() || next.StewardsSet == 0 || w.member.roster.HasStewardsOf(next) {
		return nil //nolint:nilerr // the next start reports a bad file
	}
	return w.notes.update(w.cfg.Home, func(n *notes) { n.Roster = next.Version() })
}
