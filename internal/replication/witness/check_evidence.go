package witness

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// The check passes when a read quorum of witnesses show no write that the disk lacks. That is proof only if a write quorum
// stored every write, and enough of those are left to ask. This file finds the cases in which it is not. The node then
// waits for its mirror to bring a newer copy, or for its operator's word.

// unproven says why the witnesses' silence does not show the disk to be current, or returns "" if it does, or if the
// operator has given their word.
func (w *Witness) unproven() string {
	if w.vouched {
		return ""
	}
	return w.doubts(w.waives(w.pledges.newest.Minor))
}

// doubts is unproven without vouch. Waived says that accept-loss covers the last process that the witnesses know of.
func (w *Witness) doubts(waived bool) string {
	switch {
	case w.leftCharter:
		return "its witnesses are those of another charter. They go on vouching for what it held there, " +
			"so first have that alliance remove it, or see that none of its members still runs under that charter"
	case w.mayHaveLeftCharter():
		return "this folder has never run here, and other members have come from an earlier charter. If this node had records under that, restore them first"
	case waived: // accept-loss says nothing of the old alliance
		return ""
	case w.copied && !w.vetted && !w.writesKnownElsewhere():
		return "this folder was copied, moved or restored, and the node takes writes that no other member need hear of"
	case w.roamed():
		return "it last ran under an earlier release and the pledge anything, whose writes its witnesses may not have heard of"
	case w.forgotNewest && !w.pledges.pledgesManifest(w.pledges.newest):
		return "this whole folder is an earlier copy, and the node has since run under a pledge whose writes its witnesses may not have heard of"
	case !w.vetted && !w.pledges.jointly(w.member.keptWriteHolder):
		return "so many of this node's witnesses were removed that none of the rest may have heard of its last write"
	case !w.vetted && (w.copied || w.forgotNewest || w.neverRan()) && (w.pledges.predatesStewards() || w.mayBeReadmitted()):
		return "this folder is new or a copy, and the stewards were changed, which may have dropped steps that gave the node other witnesses"
	case w.mayBeWrongNamesake():
		return "another node was admitted under this name across a fork, and may have the archive's records. If it does, a steward removes this one, and admits that node's card again"
	case w.missedStewards():
		return "the stewards were changed while it was not answering, which may have dropped steps that gave it other witnesses"
	case w.missedReset():
		return "its witnesses were reset while it was not answering, and the new ones have not heard of its writes"
	case !w.vetted && w.rosterWentBack():
		return "its data names members that its roster has never had, as when the file `roster` was lost. Start another member, or copy in the steward's current roster.pem and restart"
	case !w.vetted && w.missedRemoval():
		return "nobody knows of a witness of this node, and a member that was removed meanwhile may have been the only one"
	}
	return ""
}

// neverRan reports whether no process is known to have passed its check in this folder.
func (w *Witness) neverRan() bool { return w.passed == 0 && !w.marksData }

// roamed reports whether the folder's last process had witnesses, and took writes without them. Its snapshot looks just the same.
func (w *Witness) roamed() bool {
	return !w.vetted && w.pledges.forGood && !w.neverRan() && !w.witnessed && !w.neverRoams && len(w.pledges.witnessing()) > 0
}

// writesKnownElsewhere reports whether others knew of each write before it was acknowledged, under the folder's pledge: its
// witnesses, or a mirror that the node has met before it opened the folder. Witnesses are needed to tell of a rival too.
func (w *Witness) writesKnownElsewhere() bool {
	if w.paired() {
		return true
	}
	own, newest := w.pledges.own(), w.pledges.newestPledge().Kind // the process may have committed a pending pledge since
	bySetting := w.witnessed && (w.neverRoams || !w.pledges.forGood) && (newest == pledge.Manifest || newest == pledge.Anything)
	witnessed := own.Kind == pledge.Manifest && newest == pledge.Manifest || bySetting
	return len(own.Witnesses) > 0 && (witnessed || own.Mirror != 0 && own.Mirror == pledge.NameOf(w.cfg.Mirror))
}

// mayBeReadmitted reports whether new stewards may have dropped an earlier admission of this node. Echoes then name its key.
// Witnesses of earlier releases only show doubt, and only if they stored that admission, so one that holds no header is enough.
func (w *Witness) mayBeReadmitted() bool {
	blank := func(c *contact) bool { return c.claimed && !c.last.stamps[header].exists() }
	if w.cfg.Chain.Dropped(w.cfg.publicKey()) && slices.ContainsFunc(w.panel.contacts, blank) {
		return true
	}
	if w.member.roster.StewardsSet == 0 || w.member.self().Admitted < w.member.roster.StewardsSet {
		return false
	}
	forgetful := func(c *contact) bool { return blank(c) && c.last.doubt }
	return slices.ContainsFunc(w.panel.contacts, forgetful) || !w.pledges.jointly(func(ids []wire.NodeID) bool {
		return w.panel.quorum(rules.ReadQuorum, ids, func(c *contact) bool { return c.claimed && !c.last.doubt })
	})
}

// mayBeWrongNamesake reports whether a merge has kept this node of two under one name, and its admission had not settled by then.
func (w *Witness) mayBeWrongNamesake() bool {
	return !w.vetted && w.member.self().Namesake && !w.pledges.settled(w.member.self().Admitted)
}

// rosterWentBack reports whether the data has had other members, and no change of stewards since explains that the roster has none.
// In a larger one the members show a later roster.
func (w *Witness) rosterWentBack() bool {
	if len(w.member.roster.Members) > 1 || w.pledges.stewardsUnsettled() {
		return false
	}
	return w.wards.strays || !w.pledges.jointly(func(witnesses []wire.NodeID) bool {
		return !slices.ContainsFunc(witnesses, func(id wire.NodeID) bool { return int(id) >= w.member.roster.Slots() })
	})
}

// forgot reports whether a header was signed after everything that the folder remembers, in its data or in its mark.
func (w *Witness) forgot(h stamp) bool {
	incarnation, number := w.passed, w.pledged
	if l := w.state.Lineage; len(l) > 0 {
		incarnation = max(incarnation, l[len(l)-1].Incarnation)
	}
	if p := w.pledges.newestPledge(); p.Number >= w.state.TrustedFrom {
		number = max(number, p.Number)
	}
	return h.Minor > incarnation || h.Major > number
}
