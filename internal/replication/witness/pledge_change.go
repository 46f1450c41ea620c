package witness

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
)

// pledger is the state from which the node's next pledge is decided.
//
// A pledge changes in two steps. propose makes it pending: it is saved and its header is sent, and writes must then fit
// both it and the committed pledge. commit makes it the committed one, once a write quorum of the old witnesses and one
// of the new have stored that header. At most one pledge is pending. See handsOver for a step between the two.
type pledger struct {
	chosen     *pledge.Pledge // a pending pledge that both quorums have stored, and that the manifest therefore shows
	successors *[]wire.NodeID // the witnesses to name next, if they are to change
	proposedIn uint64         // Stats.Saves once the pending pledge is saved, if this process proposed it
	proposedAt clock.Instant  // when this process made up the pending pledge, or zero if it did not
	// forGood keeps the pledge at anything for the life of the key. Under that setting release 0.4.0 writes without
	// its witnesses. An old copy of the folder could do so at any time, out of reach, and would never hear of a narrower pledge.
	forGood     bool
	wishedAt    time.Duration // since when a pledge has been wanted that no write is waiting for, or 0
	shrinksFrom time.Duration // until when the set of witnesses keeps its size
	dropEnds    time.Duration // when the wait for state.Dropped ends, or 0 until it has begun
	dropsPair   bool          // that wait is only for the mirror of an open register
	parter
}

func (w *Witness) openPledger(now clock.Instant) {
	w.placer = placement.New(now, placement.Owner{Self: w.cfg.Self, Net: w.cfg.Net, Mirrored: w.cfg.Mirror != nil, Region: pledge.RegionOf(w.cfg.Region)})
	w.restart(now)
}

func digest(p *pledge.Pledge) uint64 {
	if p.Paired {
		return pairedTag | digest(&pledge.Pledge{Number: p.Number, Witnesses: p.Witnesses})>>32 | 1
	}
	return xxh3.Hash(p.Append(nil)) | 1
}

// tag gives a header's Tag: the pledge's digest, or 3 if its content is unknown. The lowest bit is
// cleared to say that the pledge is anything for good, which the witnesses then keep for an empty disk.
func (w *Witness) tag(p *pledge.Pledge) uint64 {
	tag := uint64(3)
	if p.Number >= w.state.TrustedFrom {
		tag = digest(p)
	}
	if w.forGood && p.Kind == pledge.Anything && !p.Paired {
		tag &^= 1
	}
	return tag
}

// forGood reports whether a header says that its owner pledges anything for good; see tag.
func (s stamp) forGood() bool { return s.Tag != 0 && s.Tag&1 == 0 }

func (w *Witness) newestPledge() *pledge.Pledge {
	if w.state.Pending.p != nil {
		return w.state.Pending.p
	}
	return w.state.Own.p
}

// trusted reports whether the committed pledge's content is known and covers the records; see state.TrustedFrom.
func (w *Witness) trusted() bool { return w.state.Own.p.Number >= w.state.TrustedFrom }

// stepPledge commits the pending pledge if it can, and proposes the next if one is wanted.
func (w *Witness) stepPledge(now clock.Instant) {
	// A namesake's check goes by whether its admission was settled before the merge, and any by what was before new stewards; see unproven.
	if n := w.origin(); w.phase <= checked && !w.admitted() && n > 0 && !w.mayBeWrongNamesake() && !w.missedStewards() && w.stored(now, n) && w.announced(now) {
		w.settle(n)
	}
	if w.phase != checked || !w.begun() || !w.admitted() || w.paired() && !w.newestPledge().Paired {
		return
	}
	if w.predatesStewards() && w.stored(now, w.roster.StewardsSet) {
		w.settle(w.roster.StewardsSet)
	}
	if !w.header.exists() {
		w.signHeader(now)
	}
	stored := func(c *contact) bool { return c.last.stamps[header].same(w.header) && c.lately(now) }
	if w.paired() {
		w.stepPairedPledge(now, stored)
		return
	}
	if w.state.Pending.p == nil {
		if w.header.forGood() && w.trusted() && w.mirrorsInUse() == [3]pledge.MirrorName{} && w.quorum(rules.ReadQuorum, w.state.Own.p.Witnesses, stored) {
			w.unbound = 1
		}
		w.propose(now)
		return
	}
	if !w.agreed(now, stored) {
		return
	}
	if w.handsOver() {
		if w.mirrorLacksPending() {
			return
		}
		w.chosen = w.state.Pending.p
		told := func(c *contact) bool { return stored(c) && w.holdsManifest(c, w.chosen) }
		if !w.consents(w.state.Own.p.Witnesses, told) || !w.released(now, told) {
			return
		}
	}
	// A register begins with a claim, so writes go on as they are until enough witnesses for that have answered.
	if w.pairing != unpaired && (!w.mayDrain(stored) || !w.drained(now)) {
		return
	}
	w.commit(now)
	w.dueBy(now.Mono) // the next is proposed only once the gate holds this one
}

// agreed reports whether enough of the old witnesses, and of the new, have stored the pending pledge's header.
func (w *Witness) agreed(now clock.Instant, stored func(*contact) bool) bool {
	return w.jointly(func(ids []wire.NodeID) bool { return w.consents(ids, stored) }) && w.released(now, stored)
}

// handsOver reports whether a pledge is pending, and the committed one is known to be true. It stays so until the commit,
// since writes must fit both. The witnesses then go on vouching for the committed one, until they hold a manifest that shows
// the next. The commit waits until a write quorum of the old set do. So a node that stops at any moment of the change can be
// judged by one pledge or the other.
func (w *Witness) handsOver() bool { return w.state.Pending.p != nil && w.trusted() }

// released reports whether the committed pledge may be replaced: half of its witnesses have stored the new header, or
// enough members store the current roster. The second case is for when most of them were removed. They may still be
// vouching for the old pledge, to a planner or an old copy of this node that has an earlier roster.
func (w *Witness) released(now clock.Instant, stored func(*contact) bool) bool {
	witnesses := w.state.Own.p.Witnesses
	agreed, _ := w.tally(witnesses, stored)
	return 2*(agreed+w.departed(witnesses)) >= len(witnesses) || w.stored(now, w.roster.Number)
}

func (w *Witness) signHeader(now clock.Instant) {
	p := w.newestPledge()
	h := stamp{Major: p.Number, Minor: w.incarnation, Tag: w.tag(p), Witnesses: p.Witnesses, Before: w.state.Before}
	if p != w.state.Own.p {
		h.Before = w.state.Own.p.Witnesses
	}
	w.header = w.signer.sign(header, h)
	w.newest = w.header
	w.meet(now)
}

func (w *Witness) commit(now clock.Instant) {
	s := &w.state
	for _, id := range s.Own.p.Witnesses {
		if !slices.Contains(s.Pending.p.Witnesses, id) {
			w.counts.replaced.Add(1)
		}
	}
	w.counts.pledges.Add(1)
	if s.Own.p.Mirror != s.Pending.p.Mirror {
		w.drop(leasedMirror(s.Own.p))
	}
	s.Before, s.Own.p, s.Pending.p, w.dirty = s.Own.p.Witnesses, s.Pending.p, nil, true
	w.successors, w.vettedByOthers = nil, w.vettedByOthers || len(s.Own.p.Witnesses) > 0
	if w.meet(now); w.remaining(s.Own.p.Witnesses) < len(s.Own.p.Witnesses) {
		w.nextWatch = now.Mono // writes may need more witnesses than are still members
	}
}

func (w *Witness) propose(now clock.Instant) {
	own := w.state.Own.p
	witnesses := own.Witnesses
	if w.successors != nil {
		witnesses = *w.successors
	}
	kind, mirror := w.wantedKind(len(witnesses)), w.wantedMirror(now)
	pairs := mirror != 0 && w.mayPair()
	switch {
	case !w.trusted() || own.Paired || kind == pledge.Manifest && own.Kind != kind || w.mirrorLeases.wantsPledge(own):
	case kind == own.Kind && mirror == own.Mirror && w.successors == nil && !pairs && !w.outdatesMirror():
		w.wishedAt = 0
		return
	case !w.reachable(now):
		return
	}
	next := &pledge.Pledge{Number: own.Number + 1, Kind: kind, Witnesses: witnesses, Mirror: mirror, Paired: pairs}
	w.outdating.propose(next.Number)
	if w.mirrorLeases.propose(own, next.Number); pairs {
		w.pairing, w.unasked = proposed, w.mirrorsInUse() == [3]pledge.MirrorName{} && !w.cfg.Register.Status().Closed
	}
	w.setPending(now, next)
}

func (w *Witness) setPending(now clock.Instant, next *pledge.Pledge) {
	w.gate.propose(next)
	w.proposedAt = now
	w.state.Pending.p, w.dirty, w.wishedAt, w.proposedIn = next, true, 0, w.counts.saves.Load()+1
	w.signHeader(now)
	if len(w.contacts) == 0 {
		w.dueBy(now.Mono) // no echo will come to prompt the commit
	}
}

// wantedKind returns the kind for the next pledge, if that has so many witnesses.
func (w *Witness) wantedKind(witnesses int) pledge.Kind {
	if witnesses < pledge.MinWitnesses || !w.trusted() || w.forGood {
		return pledge.Anything
	}
	return w.cfg.Setting
}

// reachable reports whether a write quorum has echoed since wishedAt. The first call sets that time and pokes the
// witnesses. A pending pledge cannot be withdrawn and may hold up writes, so a node that is cut off must not propose one.
func (w *Witness) reachable(now clock.Instant) bool {
	if w.wishedAt == 0 {
		w.wishedAt = now.Mono + 1
		for _, c := range w.contacts {
			c.poke()
		}
	}
	return w.consents(w.state.Own.p.Witnesses, func(c *contact) bool { return c.heardAt >= w.wishedAt })
}
