package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// What the owner does to turn its register on, to change its setup and to close it; see pair.go.

// followClosing takes an incarnation above the last epoch of a register that has just been closed.
func (w *Witness) followClosing(now clock.Instant) {
	if !w.pairer.justClosed() || w.phase > checked {
		return
	}
	if w.pairer.forgetRegister(); w.begun() || w.incarnation <= w.pairer.logged.Epoch {
		w.claimIncarnation(now, max(w.incarnation, w.pairer.logged.Epoch)+1)
	}
}

// mayPair reports whether the next pledge may turn the register on.
func (w *Witness) mayPair() bool {
	witnesses := w.pledges.own().Witnesses
	return w.pairer.suitsPair() && w.chooser.successors == nil && w.state.Dropped == 0 && !w.succession.takingOver && w.Home.owed == 0 && w.Home.unheard == 0 && w.mirrorLevel() && w.cfg.MirrorPairs() &&
		len(witnesses) > 0 && w.panel.remaining(witnesses) == len(witnesses) && !slices.ContainsFunc(witnesses, w.keepsNoRegisters)
}

// wantsClosing reports whether the register is to be closed.
func (w *Witness) wantsClosing() bool {
	return !w.pairer.suitsPair() && !w.pairer.mirrorIsAway() || !w.pledges.newestPledge().Paired || w.chooser.successors != nil && (len(*w.chooser.successors) == 0 || slices.ContainsFunc(*w.chooser.successors, w.runsReleased))
}

func (w *Witness) mayDrain(stored func(*contact) bool) bool {
	w.pairer.reach(proposed)
	return w.panel.quorum(rules.ReadQuorum, w.pledges.own().Witnesses, stored)
}

// drained closes the gate, and reports whether the last write outside the register has ended.
func (w *Witness) drained(now clock.Instant) bool {
	if w.pairer.reach(draining); w.gate.refuse(ErrPending) && !w.cfg.Writing() {
		w.pairer.reach(fresh)
		w.withheld = 0
	}
	w.alarm.dueBy(now.Mono + 10*time.Millisecond)
	return w.pairer.pairing == fresh
}

// stepPairedPledge is stepPledge under a register. A pending pledge becomes the register's setup once its header is
// stored, and is committed when that change has ended.
func (w *Witness) stepPairedPledge(now clock.Instant, stored func(*contact) bool) {
	own, pending := w.pledges.own(), w.pledges.pending()
	switch {
	case pending != nil:
		if w.pairer.agreedTo != pending && w.agreed(now, stored) {
			w.pairer.agree()
		}
		if w.pairer.agreedTo == pending && w.pairer.logged.Open && w.pairer.logged.Settled >= pending.Number {
			w.commit(now)
		}
	case w.chooser.successors == nil || w.wantsClosing() || w.pairer.logged.State != register.Leading || w.pairer.logged.Settled < own.Number:
	default:
		strangers := slices.DeleteFunc(slices.Clone(*w.chooser.successors), func(id wire.NodeID) bool { return slices.Contains(own.Witnesses, id) || !w.keepsNoRegisters(id) })
		if len(strangers) > 0 {
			w.poller.questionAll(now, strangers)
		} else if moves := w.chooser.answered(); w.reachable(now) && moves {
			w.setPending(now, pairedPledge(own.Number+1, *w.chooser.successors, w.cfg.Mirror))
		}
	}
}

// instruct gives the register its mandate, if that has changed. Announced says that the pledges are saved, and that the rest of
// the node already knows that the register governs.
func (w *Witness) instruct(now clock.Instant, governs, announced bool) {
	t := terms{roster: w.member.roster, spent: w.pairer.spent()}
	if governs {
		if !w.pairer.logged.Answers && w.phase == checked {
			w.pollVouch(now)
		}
		t.own, t.pending, t.agreedTo, t.incarnation, t.leastSeq = w.pledges.own(), w.pledges.pending(), w.pairer.agreedTo, w.incarnation, w.pairer.leastSeq
		t.governs, t.mayLead = w.phase != fenced && w.member.origin() > 0, w.phase == checked && announced
		t.final, t.isFresh, t.sawEnd = w.wantsClosing(), w.pairer.pairing == fresh, !w.succession.takingOver
		if t.mayBegin = w.pledges.newestPledge().Paired && (t.pending == nil || t.pending == t.agreedTo || t.final); w.waives(0) {
			t.givesUp, t.givenUp = w.upTo, w.entries
		}
		if w.phase == lost && w.missing.namesEntryOf(w.cfg.Store) {
			t.shown = w.missing.seq
		}
	}
	if w.pairer.give(&t, &w.claim) && governs {
		w.alarm.dueBy(now.Mono)
	}
}

// outwaitsStandIn reports whether this process may not begin a register yet. Its predecessor may have just paired, and then
// answers and beats under its own lease, which is longer than any that a register waits for. A closed one is followed by that wait.
func (w *Witness) outwaitsStandIn() bool {
	return w.succession.takingOver && !w.pairer.logged.Open && !w.wantsClosing()
}

// NoteEntry records in the mark that the node is about to acknowledge an entry of its register.
func (w *Witness) NoteEntry(epoch, seq uint64) error {
	return w.mark.noteWrite(position{epoch, inRegister, seq})
}
