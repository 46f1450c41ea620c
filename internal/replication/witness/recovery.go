package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

const (
	// stragglerWait is how long a starting node that has its quorum waits for the other
	// witnesses, since one of them may be alone in having heard of the last write.
	stragglerWait = 500 * time.Millisecond
	// loneWait is how long a starting node that is the only member waits to be dialled, in case
	// its folder is from before others joined. They redial it about once a second, or more often.
	loneWait = 2 * time.Second
	// After askOthersAfter without a quorum, a node goes on to poll all members:
	// the witnesses that its disk names may have been replaced long ago.
	askOthersAfter = 10 * time.Second
)

// phase is how far the owner has come with its check, which finds out whether its disk holds every acknowledged write
// and its newest pledge. A process starts in checking, and goes to checked when enough members and witnesses have
// answered. recheck takes it back. Either can lead to lost or fenced, which last until the process ends, but for retractLoss.
type phase uint8

const (
	checking phase = iota // not yet known whether the disk is current
	checked
	lost   // the disk lacks acknowledged writes
	fenced // a newer process has this key
)

// owner is the node's state as an owner, which lasts for one process. Witness.mu guards it.
type owner struct {
	phase phase
	reservation
	acceptance
	Origin
	loss           Loss
	removals       int    // see removals.go
	ranBefore      bool   // set only by Open
	marksData      bool   // the mark has a write, or the data's last start: all that one of 1a33730 or before says of a check
	vetted         bool   // this process has passed a check, and so knows what its key has pledged
	vettedByOthers bool   // it passed one while there were other members, so Doubt does not clear vetted
	rival          bool   // another process with this key may be running; see rivalled
	crashed        uint64 // the incarnation that last passed in this folder, unless it stopped cleanly
	renamedFrom    uint64 // the Place of that process, if the machine has only been renamed since
	lastRival      uint64 // the highest incarnation that such a process has claimed
	sole           bool   // this process knows that no other has its key; see voice
	forgotNewest   bool   // the highest header shows that the whole folder is an earlier copy
	wentBack       bool   // see Status.WentBack
	bound          bool   // the folder has a bindingFile
	trustsUnbound  bool   // see vet
	claim          stamp  // this process's
	header         stamp  // of the newest pledge, once this process may tell it
	newest         stamp  // the highest header signed by any process, as far as is known
	contacts       []*contact

	checkingSince time.Duration
	mirrored      uint64 // the mirror's last write, if the disk lacks it; see expectMirrored
	// told is the last write that the mark or a witness is known to have been told of. withheld is the disk's last, while
	// that is later and the mirror may lack it.
	told, withheld uint64
	vouched        bool          // the operator has waived this check; see Vouch
	nextVouch      time.Duration // when to look for the operator's word again
	stragglersBy   time.Duration // zero until a quorum has answered

	due, nextWatch time.Duration
	lessee
	pairer
	poller
	pledger
	placer
}

func (w *Witness) openOwner(now clock.Instant) (err error) {
	if w.acceptance, err = readAcceptance(w.cfg.Home); err != nil {
		return err
	}
	saved := slices.Clip(w.state.Lineage)
	w.lineage.Store(&saved)
	used := w.mark.incarnation
	if len(saved) > 0 {
		w.marksData = w.mark.written != position{} || used == saved[len(saved)-1].Incarnation
		used = max(used, saved[len(saved)-1].Incarnation)
	}
	if w.hadBeforeCharter(w.mark.written) {
		used = max(used, w.mark.written.incarnation)
	}
	w.trustsUnbound = w.state.Writer == nil
	w.ranBefore = used > 0 || w.accepting
	w.claimIncarnation(now, max(used+1, w.upTo+1, register.TickAt(now.Wall)))
	w.missing, w.unbound, w.passed, w.place = w.mark.missing, w.mark.unbound, w.mark.passed, w.mark.place
	w.pledged = w.mark.pledged
	w.openRemovals()
	tickBegins := time.Duration((register.FirstTick+int64(w.incarnation)*register.TickSeconds)*1e6-now.Wall) * time.Microsecond
	w.shownFrom = now.Mono + tickBegins
	if w.place != 0 {
		w.crashed = w.passed
	}
	w.rival = !w.cfg.Place.outlives(Place(w.place))
	w.forGood = w.unbound != 0 || w.cfg.Setting == pledge.Anything
	w.expect(w.mark.missing)
	w.expect(w.mark.written)
	if !w.waives(0) && w.inherited() {
		w.phase = lost
	}
	w.expectMirrored()
	if w.openPledger(now); w.rival && w.renamed() {
		w.rival, w.renamedFrom = false, w.place
	}
	w.openLessee()
	return w.mark.reserve(w.reservation)
}

// ShowsVersion reports whether clients may be shown a version of this process. Its tick must have begun (see register.TickAt),
// and the check have passed, since only witnesses know of a start that was ahead of this clock. It waits one tick for both.
func (w *Witness) ShowsVersion(now clock.Instant) bool {
	return now.Mono >= w.wardship.openedAt+register.TickSeconds*time.Second || now.Mono >= w.shownFrom && w.Status().Answers
}

// RanBefore reports whether the folder shows an earlier process, even if the store is empty.
func (w *Witness) RanBefore() bool { return w.ranBefore }

// claimIncarnation starts the check afresh under a new incarnation.
func (w *Witness) claimIncarnation(now clock.Instant, incarnation uint64) {
	w.incarnation = incarnation
	nonce := newNonce(w.cfg.Rand.Uint64(), incarnation, w.ownStartTick(now))
	w.claim = w.signer.sign(claim, stamp{Major: incarnation, Minor: uint64(w.cfg.Place), Tag: nonce, Before: w.cfg.machineField()})
	for _, c := range w.contacts {
		*c = contact{id: c.id, shown: c.shown, silentSince: c.silentSince}
	}
	w.recheck(now)
}

// recheck starts the check again, unless the phase is lost or fenced.
func (w *Witness) recheck(now clock.Instant) {
	if w.phase <= checked {
		w.phase, w.header, w.checkingSince, w.stragglersBy, w.vouched = checking, stamp{}, now.Mono, 0, false
	}
	if w.state.Own.p != nil {
		w.meet(now)
	}
}

// expect sets the phase to lost if the disk lacks the write at p. If the operator has accepted a loss, it only records
// the write as lost.
func (w *Witness) expect(p position) {
	switch {
	case w.explains(p):
		w.told = max(w.told, p.seq)
	case p.nonce != inRegister && w.registerHas(p), w.hadBeforeCharter(p), w.closedAt(p):
	case w.waives(p.incarnation):
		w.loss.Acknowledged = max(w.loss.Acknowledged, p.seq)
	case p.nonce == inRegister && w.registerHas(position{}):
		w.leastSeq = max(w.leastSeq, p.seq)
	case w.phase != lost || !w.missing.after(p):
		w.phase, w.missing = lost, p
	}
}

// fence stops this process for good. The mark takes the rival's incarnation, so that a restart outranks it.
func (w *Witness) fence(rival uint64) { w.phase, w.incarnation = fenced, rival }

func (s stamp) position() position { return position{s.Major, s.Tag, s.Minor} }

// outclaims reports whether another process has claimed this one's incarnation, or a higher one.
func (w *Witness) outclaims(s stamp) bool { return s.Major >= w.claim.Major && !s.same(w.claim) }

// isNews reports whether an echoed stamp would change what the node does.
func (w *Witness) isNews(slot int, s stamp) bool {
	switch slot {
	case claim:
		return w.outclaims(s) || w.mayHideLease(s) || w.mayStillRun(s)
	case progress:
		return !w.explains(s.position()) && !w.registerHas(s.position())
	}
	return s.outranks(w.newest) || s.forGood() && !w.forGood
}

// vet reports whether this node signed every stamp in an echo that is news. A stamp that names no alliance may be from
// another alliance, so it is removed from m, unless the disk too is from before stamps named one.
func (w *Witness) vet(m *message) bool {
	for slot, s := range m.stamps {
		switch {
		case !w.isNews(slot, s) || s.verify(w.signer.context, slot, w.publicKey()):
		case !s.verify(unboundContext, slot, w.publicKey()):
			return false
		case !w.trustsUnbound:
			m.stamps[slot] = stamp{}
		}
	}
	return true
}

// hearEcho compares the stamps that a member holds with the node's own state. It acts on them even after the check has
// passed, since a slow witness may be the only one that knows of a write.
func (w *Witness) hearEcho(now clock.Instant, from wire.NodeID, m *message) {
	if w.phase > checked {
		return
	}
	if !w.vet(m) {
		w.counts.forged.Add(1)
		return
	}
	w.widenAcceptance(now, m)
	rival, at, h := m.stamps[claim], m.stamps[progress].position(), m.stamps[header]
	c := w.contact(from)
	if m.asker == w.wardship.nonce {
		if c != nil && c.shown != rival.name() {
			if c.shown = rival.name(); w.Claimed() {
				c.wait = 0 // it may now be sent the claim
			}
		}
		w.noteRoster(now, from, m)
	}
	w.forGood = w.forGood || h.forGood()
	if c != nil && w.mayHideLease(rival) {
		w.takingOver, w.takeoverEnds = true, 0
	}
	if c != nil && w.mayStillRun(rival) {
		w.rival, w.lastRival = true, max(w.lastRival, rival.Major)
	}
	if w.outclaims(rival) {
		// If this witness had stored our claim, a higher one is from a process that started after ours. Any other may
		// be from a process that has ended, so we outrank it.
		if c != nil && c.claimed && rival.Major > w.incarnation {
			w.fence(rival.Major)
			return
		}
		w.claimIncarnation(now, rival.Major+1)
	}
	if w.expect(at); w.phase == lost {
		return
	}
	if h.outranks(w.newest) {
		w.adopt(now, h)
	}
	// A former witness may not know that it was replaced. Like any other, it is told only a header that is saved.
	if c == nil && m.asker == 0 && w.header.exists() && !w.dirty && w.mark.reserved == w.reservation {
		w.cfg.Net.Send(from.FirstMachine(), wire.ForWitness, (&message{kind: report, stamps: [slots]stamp{claim: w.claim, header: w.header}}).encode())
	}
	// A witness with another roster may know of a reset that has replaced it, so its first echo does not count.
	if c != nil && rival.same(w.claim) && (w.roster.Includes(m.roster) || c.claimed) && !c.last.corrects(m) {
		if !c.claimed || m.nonce != c.last.nonce {
			c.wait, c.askedAt = 0, now.Mono-quorumTime
		} else if m.asker == 0 { // a witness that cannot store the tell yet calls again and again
			c.wait = min(c.wait, retryMost)
		}
		c.claimed, c.poked, c.last, c.heardAt = true, m.asker == 0, *m, now.Mono
		if m.asker == w.wardship.nonce {
			c.askedAt = min(m.sent, now.Mono)
			if !m.unsure && c.askedAt >= c.leasedAt.Mono {
				c.leasedAt = now.Add(c.askedAt - now.Mono)
			}
		}
	}
}

// adopt takes a header that outranks every one that this process knows. If the disk lacks its pledge, that becomes the
// pending one, under the same number and witnesses, since an earlier process may have committed it. A header does not
// hold a pledge's content, so this pledge is not trusted, and another then replaces it.
func (w *Witness) adopt(now clock.Instant, h stamp) {
	s := &w.state
	// A header is told only once its reset is settled. So if the members confirm a roster without that, new stewards have dropped it.
	if h.Major >= pledge.First(w.self().WitnessReset+1) {
		if short, _ := w.unconfirmed(); short > 0 || len(w.roster.Members) == 1 {
			return // the reset may be yet to come
		}
	}
	w.newest, w.forgotNewest = h, w.forgot(h)
	w.wentBack = w.wentBack || w.forgotNewest
	if h.Major >= pledge.First(w.self().WitnessReset) && !w.missedStewards() {
		w.settle(w.origin()) // no header is told before that
	}
	if h.Major <= s.Own.p.Number || s.Pending.p != nil && h.Tag|1 == digest(s.Pending.p) {
		return
	}
	s.Own.p = &pledge.Pledge{Number: h.Major - 1, Witnesses: h.Before}
	s.Pending.p = &pledge.Pledge{Number: h.Major, Witnesses: h.Witnesses}
	if s.TrustedFrom, w.dirty = h.Major+1, true; h.paired() { // whose content follows from its witnesses
		s.TrustedFrom, s.Pending.p, w.pairing = h.Major, pairedPledge(h.Major, h.Witnesses, w.cfg.Mirror), unpaired
	} else {
		w.drop(unknownMirror)
	}
	w.recheck(now)
}

// answered reports whether enough witnesses have lately echoed the claim: a read quorum that are sure, or else all that
// are still members.
func (w *Witness) answered(now clock.Instant, witnesses []wire.NodeID) bool {
	heard, members := w.tally(witnesses, func(c *contact) bool { return c.lately(now) })
	return heard == members || w.quorum(pledge.ReadQuorum, witnesses, func(c *contact) bool { return c.lately(now) && w.sure(c) })
}

// sure reports whether a witness's last echo gives no sign that it has forgotten something. The signs are its doubt
// flag, and holding no header though the node has made a pledge: it has then lost its disk or has been away all along.
func (w *Witness) sure(c *contact) bool {
	blank := !c.last.stamps[header].exists() && w.state.Own.p.Number > pledge.First(w.self().WitnessReset)
	return !c.last.doubt && !blank
}

func (w *Witness) stepRecovery(now clock.Instant) {
	if w.doubted.Swap(false) {
		w.vetted, w.sole = w.vettedByOthers, w.vettedByOthers
		w.recheck(now)
	}
	if later := max(w.missing.incarnation, w.newest.Minor, w.lastRival); !w.vetted && later > w.passed && w.phase != fenced && w.origin() > 0 {
		if err := w.LeftBehind(w.self()); err != nil {
			w.fence(w.incarnation)
			w.cfg.Stop(err)
		}
	}
	w.retractLoss(now)
	if w.followClosing(now); w.phase == checking {
		w.check(now)
	}
	w.reportWithheld()
	if !w.begun() && (w.phase == checked || w.writesUnchecked()) && (!w.accepting || !w.paired()) {
		w.begin(now)
	}
}

// check ends the check of the disk if it can, and otherwise asks those that it lacks.
func (w *Witness) check(now clock.Instant) {
	w.vouched = w.pollVouch(now) || w.vouched
	if newest := w.gossiped().Incarnation(); newest >= w.incarnation && !w.begun() && !w.paired() {
		w.claimIncarnation(now, newest+1) // witnesses that were reset cannot say that it has been used
	}
	short, oldest := w.unconfirmed()
	shown := w.jointly(func(ids []wire.NodeID) bool {
		return w.quorum(pledge.ReadQuorum, ids, func(c *contact) bool { return c.shown != 0 })
	})
	if (short == 0 && shown && !w.rivalled() || w.vouched) && !w.claimed.Swap(true) {
		w.meet(now)
	}
	w.sole = w.sole || w.vouched || short == 0 && w.Claimed() && !w.rivalled() && w.holdsKey()
	switch own := w.state.Own.p; {
	case w.vouched:
		// Witnesses that hold no claim may list the node as never started. So at its first start a read quorum
		// must store the claim, even if the operator has vouched.
		started := own.Number > 0 || w.passed > 0 && !w.state.Reseated || w.quorum(pledge.ReadQuorum, own.Witnesses, func(c *contact) bool { return c.lately(now) })
		if started && !w.awaitStragglers(now) {
			w.pass(now)
		}
	case w.rivalled():
	case short > 0:
		w.seekConfirmers(now, short, oldest)
	case len(w.roster.Members) == 1 && now.Mono < w.checkingSince+loneWait:
		w.dueBy(w.checkingSince + loneWait)
	case !w.jointly(func(ids []wire.NodeID) bool { return w.answered(now, ids) }):
		if now.Mono >= w.checkingSince+askOthersAfter {
			w.poll(now, w.showed, w.roster.Number, pollDials, pollDials)
		}
	case w.unproven() != "":
		if w.missedStewards() && w.membersCanTell() {
			w.poll(now, w.attested, w.roster.StewardsSet, pollDials, pollDials)
		}
	case !w.awaitStragglers(now):
		w.forGood = w.forGood || !w.vetted && w.orphaned()
		w.pass(now)
	}
}

// pass ends the check.
func (w *Witness) pass(now clock.Instant) {
	w.phase, w.vetted, w.sole, w.nextWatch = checked, true, true, now.Mono
	w.vettedByOthers, w.leaseWaived = w.vettedByOthers || len(w.roster.Members) > 1, w.vouched
	w.passed, w.place, w.rival, w.forgotNewest = w.incarnation, uint64(w.cfg.Place), false, false
}

// awaitStragglers reports whether to keep waiting for witnesses that may be up and have not echoed the claim; see
// stragglerWait.
func (w *Witness) awaitStragglers(now clock.Instant) bool {
	if w.stragglersBy == 0 {
		w.stragglersBy = now.Mono + stragglerWait
	}
	expected := func(c *contact) bool { return !c.claimed && w.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down }
	if now.Mono >= w.stragglersBy || !slices.ContainsFunc(w.contacts, expected) {
		return false
	}
	w.dueBy(w.stragglersBy)
	return true
}

// writesUnchecked reports whether the node may take writes although no quorum has answered yet.
// The setting alone is not enough: an old or empty disk does not know what was pledged under another.
func (w *Witness) writesUnchecked() bool {
	return w.phase == checking && w.cfg.Setting == pledge.Anything && w.unbound != 0 && !w.accepting && !w.rival && !w.copied && w.trusted()
}

// begun reports whether the lineage has an era for this incarnation.
func (w *Witness) begun() bool {
	l := w.state.Lineage
	return len(l) > 0 && l[len(l)-1].Incarnation == w.incarnation
}

// begin adds this incarnation's era to the lineage. It first closes the gate, and does nothing more until the admitted
// writes have ended.
func (w *Witness) begin(now clock.Instant) {
	if !w.gate.refuse(ErrRecovering) {
		w.dueBy(now.Mono + 10*time.Millisecond)
		return
	}
	w.place, w.Origin = uint64(w.cfg.Place), Origin{ranAt: w.self().Addr()}
	w.noteOriginal(0)
	s := &w.state
	e := era{Incarnation: w.incarnation, Nonce: w.claim.Tag, Start: w.cfg.Store.Seq(), Loss: w.accepting || w.justClosed()}
	if w.accepting {
		w.loss.Accepted, w.loss.Held, w.loss.Gaps = true, e.Start, w.gaps
	}
	if w.accepting && (w.gaps || w.inherited()) {
		s.Lineage = nil
	}
	s.Lineage, s.Writer, w.dirty = append(s.Lineage, e), w.publicKey(), true
	if w.accepting && (s.Own.p.Kind != pledge.Anything || s.Pending.p != nil) {
		// Deleted records may be back, and lie outside the last pledge.
		s.TrustedFrom = w.newestPledge().Number + 1
	}
	if w.paired() { // the register's tails take the place of progress stamps
		w.reporter.begin(e, position{})
		return
	}
	// Nobody is told of a write before the mirror has it, or the mirror's copy would pass for an old one.
	// The disk's last writes may have failed for want of the mirror, and then neither the mark nor a witness knows of them.
	reported := e.Start
	if w.withheld = 0; w.cfg.Mirror != nil && w.told < e.Start && !e.Loss && !w.vouched && !s.Lineage.lostAfter(w.told) {
		reported, w.withheld = w.told, e.Start
	}
	w.reporter.begin(e, w.reportable(reported))
	w.outdating.done = reported
}

// reportWithheld lets the witnesses be told of all that the process found on its disk, once the mirror has that.
func (w *Witness) reportWithheld() {
	if w.withheld != 0 && w.mirrorLevel() {
		w.reporter.advance(w.reportable(w.withheld))
		w.withheld = 0
	}
}
