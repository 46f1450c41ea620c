package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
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

// claimIncarnation starts the check afresh under a new incarnation.
func (w *Witness) claimIncarnation(now clock.Instant, incarnation uint64) {
	w.incarnation = incarnation
	w.signClaim(now, stamp{Major: incarnation, Minor: uint64(w.cfg.Place), Tag: w.cfg.Rand.Uint64(), Before: w.cfg.machineField()})
	w.panel.forgetEchoes()
	w.recheck(now)
}

// recheck starts the check again, unless the phase is lost or fenced.
func (w *Witness) recheck(now clock.Instant) {
	w.resumer.giveUp()
	if w.phase <= checked {
		w.phase, w.checkingSince, w.stragglersBy, w.vouched = checking, now.Mono, 0, false
		w.pledges.withdrawHeader()
	}
	if w.pledges.own() != nil {
		w.panel.meet(now)
	}
}

// expect sets the phase to lost if the disk lacks the write at p. If the operator has accepted a loss, it only records
// the write as lost.
func (w *Witness) expect(p position) {
	switch {
	case w.explains(p):
		w.told = max(w.told, p.seq)
	case p.nonce != inRegister && w.pairer.registerHas(p), w.pairer.hadBeforeCharter(p):
	case w.pairer.closedAt(p, w.incarnation):
		w.pairer.noteClosedTwice()
	case w.givesUp(p):
		w.loss.Acknowledged = max(w.loss.Acknowledged, p.seq)
	case p.nonce == inRegister && w.pairer.registerHas(position{}):
		w.pairer.expect(p.seq)
	case w.phase != lost || !w.missing.after(p):
		w.phase, w.missing = lost, p
	}
}

// fence stops this process for good. The mark takes the rival's incarnation, so that a restart outranks it.
func (w *Witness) fence(rival uint64) { w.phase, w.incarnation = fenced, rival }

func (s stamp) position() position { return position{s.Major, s.Tag, s.Minor} }

// answered reports whether enough witnesses have lately echoed the claim: a read quorum that are sure, or else all that
// are still members.
func (w *Witness) answered(now clock.Instant, witnesses []wire.NodeID) bool {
	heard, members := w.panel.tally(witnesses, func(c *contact) bool { return c.lately(now) })
	return heard == members || w.panel.quorum(rules.ReadQuorum, witnesses, func(c *contact) bool { return c.lately(now) && w.panel.sure(c) })
}

func (w *Witness) stepRecovery(now clock.Instant) {
	if w.doubted.Swap(false) {
		w.evidence.doubt()
		w.sole = w.evidence.vettedByOthers
		w.cfg.View.Write((*view.State).ForgetEmpty)
		w.recheck(now)
	}
	if later := max(w.missing.incarnation, w.pledges.newest.Minor, w.lastRival); !w.evidence.vetted && later > w.passed && w.phase != fenced && w.member.origin() > 0 {
		if err := w.evidence.LeftBehind(w.member.self()); err != nil {
			w.fence(w.incarnation)
			w.cfg.Stop(err)
		}
	}
	w.retractLoss(now)
	if w.followClosing(now); w.phase == checking {
		w.check(now)
	}
	w.reportWithheld()
	if !w.begun() && w.phase == checked && (!w.accepting || !w.pairer.paired()) {
		w.begin(now)
	}
}

// check ends the check of the disk if it can, and otherwise asks those that it lacks.
func (w *Witness) check(now clock.Instant) {
	w.vouched = (w.pollVouch(now) || w.vouched) && !w.evidence.rosterWentBack()
	if newest := w.gossiped().Incarnation(); newest >= w.incarnation && !w.begun() && !w.pairer.paired() {
		w.claimIncarnation(now, newest+1) // witnesses that were reset cannot say that it has been used
	}
	short, oldest := w.poller.unconfirmed(w.resumes())
	shown := w.pledges.jointly(func(ids []wire.NodeID) bool {
		return w.panel.quorum(rules.ReadQuorum, ids, func(c *contact) bool { return c.shown != 0 })
	})
	if (short == 0 && shown && !w.rivalled() || w.vouched) && !w.claimed.Swap(true) {
		w.panel.meet(now)
	}
	w.sole = w.sole || w.vouched || short == 0 && w.Claimed() && !w.rivalled() && w.holdsKey()
	switch own := w.pledges.own(); {
	case w.vouched:
		// Witnesses that hold no claim may list the node as never started. So at its first start a read quorum
		// must store the claim, even if the operator has vouched.
		started := own.Number > 0 || w.passed > 0 && !w.state.Reseated || w.panel.quorum(rules.ReadQuorum, own.Witnesses, func(c *contact) bool { return c.lately(now) })
		if started && !w.awaitStragglers(now) {
			w.pass(now)
		}
	case w.rivalled():
	case short > 0:
		w.poller.seekConfirmers(now, short, oldest, w.checkingSince)
	case len(w.member.roster.Members) == 1 && now.Mono < w.checkingSince+loneWait:
		w.alarm.dueBy(w.checkingSince + loneWait)
	case !w.pledges.jointly(func(ids []wire.NodeID) bool { return w.answered(now, ids) }):
		if now.Mono >= w.checkingSince+askOthersAfter {
			w.poller.poll(now, w.poller.showed, w.member.roster.Number, pollDials, pollDials)
		}
	case len(w.unheardNewcomers()) > 0:
		w.poller.questionAll(now, w.unheardNewcomers())
		w.alarm.dueBy(w.poller.nextPoll)
	case w.unproven() != "":
	case !w.awaitStragglers(now):
		if !w.evidence.vetted && w.evidence.orphaned() {
			w.pledges.setForGood()
		}
		w.pass(now)
	}
}

// unproven returns the doubts that the operator has not waived.
func (w *Witness) unproven() string {
	if w.vouched {
		return ""
	}
	return w.evidence.doubts(w.waives(w.pledges.newest.Minor))
}

// pass ends the check.
func (w *Witness) pass(now clock.Instant) {
	w.endResume()
	w.noteBlindPass(now)
	if w.ranSince == 0 && !w.vouched && !w.succession.takingOver && len(w.member.roster.Members) > 1 {
		w.ranSince = w.member.roster.Number
	}
	w.evidence.pass()
	w.lessee.begin(w.vouched)
	w.phase, w.sole, w.nextWatch = checked, true, now.Mono
	w.passed, w.place, w.rival = w.incarnation, uint64(w.cfg.Place), false
}

// awaitStragglers reports whether to keep waiting for witnesses that may be up and have not echoed the claim; see
// stragglerWait.
func (w *Witness) awaitStragglers(now clock.Instant) bool {
	if w.stragglersBy == 0 {
		w.stragglersBy = now.Mono + stragglerWait
	}
	expected := func(c *contact) bool { return !c.claimed && w.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down }
	if now.Mono >= w.stragglersBy || !slices.ContainsFunc(w.panel.contacts, expected) {
		return false
	}
	w.alarm.dueBy(w.stragglersBy)
	return true
}
