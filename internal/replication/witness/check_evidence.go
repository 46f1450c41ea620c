package witness

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
)

// The check passes when a read quorum of witnesses show no write that the disk lacks. That is proof only if a write quorum
// stored every write, and enough of those are left to ask. This file finds the cases in which it is not. The node then
// waits for its mirror to bring a newer copy, or for its operator's word.

// evidence is what the folder shows of its own past, and whether this process has passed a check since. From that it says why
// a check would prove nothing, and what the notes must keep so that a later one can. It sends nothing, and decides no phase.
type evidence struct {
	cfg     *Config
	member  *membership
	pledges *pledgeChain
	panel   *panel
	paired  func() bool
	// It only reads these three.
	state  *state
	notes  *notes
	marked *reservation

	Origin
	removals       int  // see check_removals.go
	marksData      bool // the mark has a write, or the data's last start: all that one of 1a33730 or before says of a check
	strays         bool // as in Wards
	vetted         bool // this process has passed a check, and so knows what its key has pledged
	vettedByOthers bool // it passed one while there were other members, so Doubt does not clear vetted
	forgotNewest   bool // the highest header shows that the whole folder is an earlier copy
	leftCharter    bool // see notes.LeftCharter
}

// open comes once the notes are read.
func (ev *evidence) open(o Origin) {
	n := ev.notes
	ev.Origin, ev.removals = o, n.Removals
	ev.leftCharter = n.LeftCharter || n.WitnessedIn != roster.Digest{} && n.WitnessedIn != ev.member.roster.Alliance()
}

// weighData comes once the data folder is read too, and before the mark takes this process's incarnation.
func (ev *evidence) weighData(v *markValues, strays bool) {
	l := ev.state.Lineage
	ev.marksData, ev.strays = len(l) > 0 && (v.written != position{} || v.incarnation == l[len(l)-1].Incarnation), strays
}

// weighHeader takes one that outranks all that this process knows.
func (ev *evidence) weighHeader(h stamp) { ev.forgotNewest = ev.forgot(h) }

// pass ends a check.
func (ev *evidence) pass() {
	ev.vetted, ev.forgotNewest, ev.leftCharter = true, false, false
	ev.vettedByOthers = ev.vettedByOthers || len(ev.member.roster.Members) > 1
}

// noteWitnesses follows the commit of a pledge that has some, which is as good as a check by others.
func (ev *evidence) noteWitnesses() { ev.vettedByOthers = true }

// doubt takes back a check that no other member had a part in.
func (ev *evidence) doubt() { ev.vetted = ev.vettedByOthers }

// unvet takes back every check.
func (ev *evidence) unvet() { ev.vetted, ev.vettedByOthers = false, false }

// beginEra makes the folder this process's own.
func (ev *evidence) beginEra() { ev.Origin = Origin{ranAt: ev.member.self().Addr()} }

// note brings its part of the notes up to date.
func (ev *evidence) note(n *notes, phase phase) {
	if ev.owesNote(phase) {
		n.Roster = ev.member.roster.Version()
	}
	ev.noteCharter(n, phase)
	ev.noteRemovals(n, phase)
	ev.noteMerge(n, phase)
}

// doubtOfRoster is the one doubt that no word of the operator ends. The node would answer and write as an alliance of one.
const doubtOfRoster = "its data names members that its roster has never had, as when an old roster.pem was put back. " +
	"Start another member, or copy in the steward's current roster.pem and restart"

// doubts says why the witnesses' silence does not show the disk to be current, or returns "". Waived says that accept-loss covers
// the last process that the witnesses know of.
func (ev *evidence) doubts(waived bool) string {
	switch {
	case ev.leftCharter:
		return "its witnesses are those of another charter. They go on vouching for what it held there, " +
			"so first have that alliance remove it, or see that none of its members still runs under that charter"
	case ev.mayHaveLeftCharter():
		return "this folder has never run here, and other members have come from an earlier charter. If this node had records under that, restore them first"
	case ev.rosterWentBack():
		return doubtOfRoster
	case waived: // accept-loss says nothing of the old alliance, or of the roster
		return ""
	case ev.copied && !ev.vetted && !ev.writesKnownElsewhere():
		return "this folder was copied, moved or restored, and the node takes writes that no other member need hear of. " +
			"If members may have joined since, first copy in the steward's current roster.pem and restart"
	case ev.roamed():
		return "it last ran under an earlier release and the pledge anything, whose writes its witnesses may not have heard of"
	case ev.forgotNewest && !ev.pledges.pledgesManifest(ev.pledges.newest):
		return "this whole folder is an earlier copy, and the node has since run under a pledge whose writes its witnesses may not have heard of"
	case !ev.vetted && !ev.pledges.jointly(ev.keptWriteHolder):
		return "so many of this node's witnesses were removed that none of the rest may have heard of its last write"
	case !ev.vetted && (ev.copied || ev.forgotNewest || ev.neverRan()) && (ev.pledges.predatesStewards() || ev.mayBeReadmitted()):
		return "this folder is new or a copy, and the stewards were changed, which may have dropped steps that gave the node other witnesses"
	case ev.mayBeWrongNamesake():
		return "another node was admitted under this name across a fork, and may have the archive's records. If it does, a steward removes this one, and admits that node's card again"
	case ev.missedStewards():
		return "the stewards were changed while it was not answering, which may have dropped steps that gave it other witnesses"
	case ev.missedReset():
		return "its witnesses were reset while it was not answering, and the new ones have not heard of its writes"
	case !ev.vetted && ev.missedRemoval():
		return "nobody knows of a witness of this node, and a member that was removed meanwhile may have been the only one"
	}
	return ""
}

// neverRan reports whether no process is known to have passed its check in this folder.
func (ev *evidence) neverRan() bool { return ev.marked.passed == 0 && !ev.marksData }

// roamed reports whether the folder's last process had witnesses, and took writes without them. Its snapshot looks just the same.
func (ev *evidence) roamed() bool {
	return !ev.vetted && ev.pledges.forGood && !ev.neverRan() && !ev.witnessed && !ev.neverRoams && len(ev.pledges.witnessing()) > 0
}

// writesKnownElsewhere reports whether others knew of each write before it was acknowledged, under the folder's pledge: its
// witnesses, or a mirror that the node has met before it opened the folder. Witnesses are needed to tell of a rival too.
func (ev *evidence) writesKnownElsewhere() bool {
	if ev.paired() {
		return true
	}
	own, newest := ev.pledges.own(), ev.pledges.newestPledge().Kind // the process may have committed a pending pledge since
	bySetting := ev.witnessed && (ev.neverRoams || !ev.pledges.forGood) && (newest == pledge.Manifest || newest == pledge.Anything)
	witnessed := own.Kind == pledge.Manifest && newest == pledge.Manifest || bySetting
	return len(own.Witnesses) > 0 && (witnessed || own.Mirror != 0 && own.Mirror == pledge.NameOf(ev.cfg.Mirror))
}

// mayBeReadmitted reports whether new stewards may have dropped an earlier admission of this node. Echoes then name its key.
// Witnesses of earlier releases only show doubt, and only if they stored that admission, so one that holds no header is enough.
func (ev *evidence) mayBeReadmitted() bool {
	blank := func(c *contact) bool { return c.claimed && !c.last.stamps[header].exists() }
	if ev.cfg.Chain.Dropped(ev.cfg.publicKey()) && slices.ContainsFunc(ev.panel.contacts, blank) {
		return true
	}
	if ev.member.roster.StewardsSet == 0 || ev.member.self().Admitted < ev.member.roster.StewardsSet {
		return false
	}
	forgetful := func(c *contact) bool { return blank(c) && c.last.doubt }
	return slices.ContainsFunc(ev.panel.contacts, forgetful) || !ev.pledges.jointly(func(ids []wire.NodeID) bool {
		return ev.panel.quorum(rules.ReadQuorum, ids, func(c *contact) bool { return c.claimed && !c.last.doubt })
	})
}

// mayBeWrongNamesake reports whether a merge has kept this node of two under one name, and its admission had not settled by then.
func (ev *evidence) mayBeWrongNamesake() bool {
	return !ev.vetted && ev.member.self().Namesake && !ev.pledges.settled(ev.member.self().Admitted)
}

// rosterWentBack reports whether the data has had other members, and no change of stewards since explains that the roster has none.
// In a larger one the members show a later roster.
func (ev *evidence) rosterWentBack() bool {
	if ev.vetted || len(ev.member.roster.Members) > 1 || ev.pledges.stewardsUnsettled() {
		return false
	}
	return ev.strays || !ev.pledges.jointly(func(witnesses []wire.NodeID) bool {
		return !slices.ContainsFunc(witnesses, func(id wire.NodeID) bool { return int(id) >= ev.member.roster.Slots() })
	})
}

// forgot reports whether a header was signed after everything that the folder remembers, in its data or in its mark.
func (ev *evidence) forgot(h stamp) bool {
	incarnation, number := ev.marked.passed, ev.marked.pledged
	if l := ev.state.Lineage; len(l) > 0 {
		incarnation = max(incarnation, l[len(l)-1].Incarnation)
	}
	if p := ev.pledges.newestPledge(); p.Number >= ev.state.TrustedFrom {
		number = max(number, p.Number)
	}
	return h.Minor > incarnation || h.Major > number
}
