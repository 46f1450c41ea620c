package witness

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// When the owner takes each step of its pledgeChain.

// stepPledge commits the pending pledge if it can, and proposes the next if one is wanted.
func (w *Witness) stepPledge(now clock.Instant) {
	// A namesake's check goes by whether its admission was settled before the merge, and any by what was before new stewards; see unproven.
	if n := w.member.origin(); w.phase <= checked && !w.pledges.admitted() && n > 0 && !w.evidence.mayBeWrongNamesake() && !w.evidence.missedStewards() && w.poller.stored(now, n) && w.poller.announced(now) {
		w.pledges.settle(n)
	}
	if w.phase != checked || !w.begun() || !w.pledges.admitted() || w.pairer.paired() && !w.pledges.newestPledge().Paired {
		return
	}
	if w.pledges.predatesStewards() && w.poller.stored(now, w.member.roster.StewardsSet) {
		w.pledges.settle(w.member.roster.StewardsSet)
	}
	if !w.pledges.header.exists() {
		w.signHeader(now)
	}
	stored := func(c *contact) bool { return c.last.stamps[header].same(w.pledges.header) && c.lately(now) }
	if w.pairer.paired() {
		w.stepPairedPledge(now, stored)
		return
	}
	if w.pledges.pending() == nil {
		if w.pledges.header.forGood() && w.pledges.trusted() && w.mirrors.inUse() == [3]pledge.MirrorName{} && w.panel.quorum(rules.ReadQuorum, w.pledges.own().Witnesses, stored) {
			w.unbound = 1
		}
		w.propose(now)
		return
	}
	if !w.agreed(now, stored) {
		return
	}
	if w.pledges.handsOver() {
		if w.mirrorLacksPending() {
			return
		}
		w.pledges.choose()
		told := func(c *contact) bool { return stored(c) && w.panel.holdsManifest(c, w.pledges.chosen) }
		if !w.panel.consents(w.pledges.own().Witnesses, told) || !w.released(now, told) {
			return
		}
	}
	// A register begins with a claim, so writes go on as they are until enough witnesses for that have answered.
	if w.pairer.pairing != unpaired && (!w.mayDrain(stored) || !w.drained(now)) {
		return
	}
	w.commit(now)
	w.alarm.dueBy(now.Mono) // the next is proposed only once the gate holds this one
}

// agreed reports whether enough of the old witnesses, and of the new, have stored the pending pledge's header.
func (w *Witness) agreed(now clock.Instant, stored func(*contact) bool) bool {
	return w.pledges.jointly(func(ids []wire.NodeID) bool { return w.panel.consents(ids, stored) }) && w.released(now, stored)
}

// released reports whether the committed pledge may be replaced: half of its witnesses have stored the new header, or
// enough members store the current roster. The second case is for when most of them were removed. They may still be
// vouching for the old pledge, to a planner or an old copy of this node that has an earlier roster.
func (w *Witness) released(now clock.Instant, stored func(*contact) bool) bool {
	witnesses := w.pledges.own().Witnesses
	agreed, _ := w.panel.tally(witnesses, stored)
	return 2*(agreed+w.panel.departed(witnesses)) >= len(witnesses) || w.poller.stored(now, w.member.roster.Number)
}

func (w *Witness) signHeader(now clock.Instant) {
	w.pledges.sign(w.incarnation)
	w.panel.meet(now)
}

func (w *Witness) commit(now clock.Instant) {
	old, next := w.pledges.own(), w.pledges.pending()
	for _, id := range old.Witnesses {
		if !slices.Contains(next.Witnesses, id) {
			w.counts.replaced.Add(1)
		}
	}
	w.counts.pledges.Add(1)
	if old.Mirror != next.Mirror {
		w.mirrors.drop(leasedMirror(old))
	}
	w.pledges.commit()
	w.chooser.forget()
	if len(next.Witnesses) > 0 {
		w.evidence.noteWitnesses()
	}
	if w.panel.meet(now); w.panel.remaining(next.Witnesses) < len(next.Witnesses) {
		w.nextWatch = now.Mono // writes may need more witnesses than are still members
	}
}

func (w *Witness) propose(now clock.Instant) {
	own := w.pledges.own()
	witnesses, moves := own.Witnesses, w.chooser.answered()
	if moves {
		witnesses = *w.chooser.successors
	}
	kind, mirror := w.pledges.wantedKind(len(witnesses)), w.wantedMirror(now)
	pairs := mirror != 0 && w.mayPair()
	same := kind == own.Kind && mirror == own.Mirror && !pairs && !w.outdating.outdatesMirror() // but for its witnesses
	switch {
	case !w.pledges.trusted() || own.Paired || kind == pledge.Manifest && own.Kind != kind || w.mirrorLeases.wantsPledge(own):
	case same && w.chooser.successors == nil:
		w.wishedAt = 0
		return
	case !w.reachable(now), same && !moves:
		return
	}
	next := &pledge.Pledge{Number: own.Number + 1, Kind: kind, Witnesses: witnesses, Mirror: mirror, Paired: pairs}
	w.outdating.propose(next.Number)
	if w.mirrorLeases.propose(own, next.Number); pairs {
		w.pairer.propose(w.mirrors.inUse() == [3]pledge.MirrorName{})
	}
	w.setPending(now, next)
}

func (w *Witness) setPending(now clock.Instant, next *pledge.Pledge) {
	w.gate.propose(next)
	w.pledges.propose(now, next, w.counts.saves.Load())
	w.wishedAt = 0
	w.signHeader(now)
	if len(w.panel.contacts) == 0 {
		w.alarm.dueBy(now.Mono) // no echo will come to prompt the commit
	}
}

// reachable reports whether a write quorum has echoed since wishedAt. The first call sets that time and pokes the
// witnesses. A pending pledge cannot be withdrawn and may hold up writes, so a node that is cut off must not propose one.
func (w *Witness) reachable(now clock.Instant) bool {
	if w.wishedAt == 0 {
		w.wishedAt = now.Mono + 1
		w.panel.pokeAll()
	}
	return w.panel.consents(w.pledges.own().Witnesses, func(c *contact) bool { return c.heardAt >= w.wishedAt })
}
