package witness

import "tidewater/internal/base/wire"

// Two steps of a steward can part a node from the witnesses that know its last write. A reset draws new ones, and a change
// of stewards can drop the steps under which it took others. Across either, a snapshot of the disk looks like the disk.
// So the folder must show that a process which had passed its check knew of the step. From then on, the witnesses that
// this process had, or drew, hear of every write. The pledge and state.Settled show it once the step is settled, and the
// note until then.

// missedReset reports whether neither the folder nor a new witness shows that the node has answered since its witnesses were reset.
func (ev *evidence) missedReset() bool {
	return !ev.vetted && ev.pledges.justReset() && ev.pledges.newest.Major < ev.pledges.own().Number && !ev.noted(ev.member.self().WitnessReset)
}

// missedStewards reports whether the folder has run, and not since the stewards were last changed.
func (ev *evidence) missedStewards() bool {
	return !ev.vetted && !ev.neverRan() && ev.pledges.stewardsUnsettled() && !ev.noted(ev.member.roster.StewardsSet)
}

// orphaned reports whether the witnesses that knew the node's past were reset or mostly
// removed. They may have been alone in knowing that it once pledged anything for good.
func (ev *evidence) orphaned() bool {
	return ev.missedReset() || !ev.pledges.jointly(func(ids []wire.NodeID) bool { return 2*ev.panel.remaining(ids) >= len(ids) })
}

// noted reports whether the note covers roster n.
func (ev *evidence) noted(n uint64) bool { return ev.member.roster.Shared(ev.notes.Roster) >= n }

// mayNote reports whether the folder is known to be current, and its mark to show whether the node pledges anything for good.
func (ev *evidence) mayNote(phase phase) bool {
	return ev.vetted && phase <= checked && (!ev.pledges.forGood || ev.marked.unbound != 0)
}

// owesNote reports whether the roster has such a step that is not yet covered, or the node has gone on without the one noted.
func (ev *evidence) owesNote(phase phase) bool {
	reset := ev.pledges.justReset() && !ev.noted(ev.member.self().WitnessReset)
	stewards := ev.pledges.stewardsUnsettled() && !ev.noted(ev.member.roster.StewardsSet)
	givenUp := ev.notes.Roster != 0 && !ev.member.roster.Includes(ev.notes.Roster)
	return ev.mayNote(phase) && (reset || stewards || givenUp)
}
