package register

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

// These are the runs that break a promise once one rule is taken away, and that seeds seldom find.

// calm returns a world whose first machine has long led, with one write, and its machines.
func calm(t *testing.T, serving, spares int) (w *world, a, b *host) {
	t.Helper()
	w = newWorld(t, 1, serving, spares)
	w.run(20 * time.Second)
	w.must("the first write", w.hosts[0].writes(time.Second))
	w.run(2 * time.Second)
	return w, w.hosts[0], w.hosts[1]
}

func (w *world) must(what string, holds bool) {
	if w.t.Helper(); !holds {
		w.failf("wanted: %s", what)
	}
}

// writes has the machine take one write, and reports whether that is shown and confirmed in time.
func (h *host) writes(limit time.Duration) bool {
	w, end, acked := h.world, h.world.now+limit, h.world.acked
	for h.write(1) != nil && w.now < end {
		w.run(20 * time.Millisecond)
	}
	return w.until(max(end-w.now, 0), func() bool { return w.acked > acked })
}

func (h *host) becomes(s State) bool {
	return h.world.until(20*time.Second, func() bool { return h.Status().State == s })
}

func (h *host) leased() bool { return h.Status().Leased(h.world.clock()) }

func TestHowManyWitnessesEachMachineNeeds(t *testing.T) {
	type needs struct{ firstReads, firstWrites, secondReads, secondWrites int }
	for n, want := range []needs{1: {1, 1, 1, 2}, {1, 1, 2, 2}, {2, 2, 2, 3}, {3, 3, 3, 3}, {3, 4, 3, 4}, {3, 4, 4, 5}} {
		for up := 0; n > 0 && up <= n; up++ {
			for machine, need := range [][2]int{{want.firstReads, want.firstWrites}, {want.secondReads, want.secondWrites}} {
				t.Run(fmt.Sprintf("machine %d with %d of %d", machine, up, n), func(t *testing.T) {
					w, _, _ := calm(t, n, 0)
					h := w.hosts[machine]
					w.hosts[1-machine].Machine = nil
					w.isolate(h, w.witnesses[up:]...)
					w.must("a write within 5 s, only by a quorum", h.writes(5*time.Second) == (up >= need[1]))
					w.must("the lead, only by a quorum", machine == 0 || (h.Stats().Wins > 0) == (up >= need[1]))
					w.run(rules.LeaseTime)
					w.must("a lease, only by a quorum", h.leased() == (up >= need[0]))
				})
			}
		}
	}
}

func TestAnEntryInDoubtIsSettledWithinTwoSecondsAndTheLeadGoesBack(t *testing.T) {
	w, a, b := calm(t, 6, 0)
	w.must("a write", a.write(1) == nil)
	last := a.Last()
	a.Machine = nil
	w.must("the second machine shows it", w.until(2*time.Second, func() bool { return b.mark.Shown == last }))
	a.start()
	w.must("the first machine leads", a.becomes(Leading) && a.mark.Shown == last)
}

func TestTheSecondMachineTakesOverOnlyForAReason(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	a.Machine = nil
	w.run(time.Minute)
	w.must("a follower with a lease", b.Status().State == Following && b.leased())
}

func TestWitnessesThatHaveStartedGiveNoReceiptUntilEarlierRepliesHaveLapsed(t *testing.T) {
	w, a, _ := calm(t, 3, 0)
	for _, v := range w.witnesses {
		v.start()
	}
	acked, rounds := w.acked, a.Stats().Rounds
	w.must("no receipts yet", !a.writes(rules.ReplyTime) && a.Stats().Rounds == rounds)
	w.must("receipts soon after", w.until(time.Second, func() bool { return w.acked > acked }))
}

func TestTheSecondMachineHasNoLeaseFromWitnessesThatAbstain(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	a.Machine = nil
	for _, v := range w.witnesses {
		w.isolate(v, w.witnesses...)
		v.start()
	}
	w.run(10 * time.Second)
	w.must("no lease", !b.leased())
	clear(w.cut)
	w.must("a lease once they have merged", w.until(10*time.Second, b.leased))
}

func TestAWitnessCatchesUpOnlyByAReadQuorum(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	v := w.witnesses
	b.Machine = nil
	w.isolate(a, v[1:]...)
	w.isolate(v[0], v[2])
	v[0].start()
	w.run(10 * time.Second)
	w.must("neither a leader with no poll nor one fellow is enough", !v[0].caughtUp)

	a.Machine = nil
	claim := w.claim(1000, 7)
	v[2].hear(w.archive.First, claim)
	clear(w.cut)
	w.must("a merge", w.until(10*time.Second, func() bool { return v[0].caughtUp }))
	w.must("the highest promise", v[0].promised() == 1000)
}

func (w *world) claim(epoch, process uint64) *Message {
	c := Claim{Epoch: epoch, Process: process, Machine: w.archive.First}
	c.signed = w.archive.sign(w.keys[0], signsClaim, c.fields())
	return &Message{Kind: Promise, Process: process, Claim: c}
}

func TestAWitnessKeepsItsPromise(t *testing.T) {
	w, a, _ := calm(t, 2, 0)
	v, other := w.witnesses[0], w.witnesses[1]
	w.isolate(a, v)
	w.must("a write", a.writes(time.Second))
	v.hear(w.archive.First, w.claim(1000, 7))
	v.start()
	w.must("one process for an epoch, after a restart too", v.hear(w.archive.First, w.claim(1000, 9)).PromisedTo == 7)
	held, later := v.Position(), other.held
	v.hear(w.archive.First, &Message{Kind: Append, Tail: later.tail, From: later.tail.Floor + 1, Entries: later.entries})
	w.must("no append of a lower epoch", v.Position() == held)
}

func TestAWitnessKeepsItsLogWhenAnEarlierAppendComesLate(t *testing.T) {
	w, a, _ := calm(t, 2, 0)
	v := w.witnesses[0]
	earlier := v.held
	w.must("a write", a.writes(time.Second))
	held := v.Position()
	w.must("a longer log of the same epoch", held.Epoch == earlier.tail.Epoch && held.Seq > earlier.tail.Seq)
	v.hear(w.archive.First, &Message{Kind: Append, Tail: earlier.tail, From: earlier.tail.Floor + 1, Entries: earlier.entries})
	w.must("the longer log still", v.Position() == held)
}

func TestReceiptsThatAreFarApartMakeNoQuorum(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	v, acked := w.witnesses, w.acked
	b.Machine = nil
	w.isolate(a, v[1:]...)
	w.must("no quorum", !a.writes(100*time.Millisecond))
	w.isolate(a, v[0])
	w.run(rules.ReplyTime)
	clear(w.cut)
	w.isolate(a, v[0], v[2])
	w.run(5 * time.Second)
	w.must("none yet, since the first may have gone back", w.acked == acked && a.mark.Shown < a.Last())
}

func TestNobodyTakesWhatAWitnessHasMadeUp(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	v, backup := w.witnesses, w.witnesses[0].updates
	b.Machine = nil
	w.must("a write", a.writes(5*time.Second))
	w.run(2 * time.Second)
	a.Machine = nil
	v[1].held.entries[0][0]++
	v[0].updates = backup
	w.isolate(v[0], v[2])
	v[0].start()
	w.run(10 * time.Second)
	clear(w.cut)
	w.must("a merge of the true entries", w.until(10*time.Second, func() bool { return v[0].caughtUp }) && v[0].held.genuine())
	b.start()
	w.must("a fetch of the true entries", w.until(10*time.Second, func() bool { return int(b.mark.Shown) == len(w.seen) }))

	forged := *v[1].held.tail
	forged.Epoch = 1000
	v[1].held.tail = forged.unsigned()
	a.start()
	w.must("a write, in an epoch below the forged one", a.writes(10*time.Second) && a.Status().Epoch < 1000)
}

func TestAProcessThatDropsAnEntryGivesUpItsLease(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	folder := a.durable
	w.isolate(a, w.witnesses...)
	w.must("an entry that only the second machine gets", !a.writes(100*time.Millisecond) && b.Last() == a.Last())
	clone := w.addHost(0, folder)
	w.isolate(b, w.witnesses...)
	w.link(clone, b)
	w.must("the drop", w.until(time.Second, func() bool { return b.Last() < a.Last() }))
	w.must("no lease", !b.leased())
}

// Of two witnesses, one gives a leader its lease, and the other can take its clone's appends.
func TestACloneWaitsForAnOriginalThatOnlyItsPromisesMeet(t *testing.T) {
	w, a, b := calm(t, 2, 0)
	v := w.witnesses
	b.Machine = nil
	w.isolate(a, v[1])
	w.run(20 * time.Second)
	clone := w.addHost(0, a.durable)
	w.must("promises", w.until(time.Second, func() bool { return clone.elected(w.clock()) }))
	w.isolate(clone, v[0])
	w.isolate(a, v...)
	a.search(rules.SearchTime)
	w.must("a search, and a write", len(w.searches) == 1 && clone.writes(5*time.Second))
	w.must("a search that outlasts the lease", w.searches[0].ends > w.now+time.Second)
	w.run(20 * time.Second)
}

// replaceAll has the spare witnesses wanted in place of the others.
func (w *world) replaceAll() (old, next []*witness) {
	old, next = w.witnesses[:len(w.want.Witnesses)], w.witnesses[len(w.want.Witnesses):]
	w.before, w.want.Number, w.want.Witnesses = w.want, w.want.Number+1, nil
	for _, v := range next {
		w.want.Witnesses = append(w.want.Witnesses, v.key)
	}
	w.hosts[0].instruct()
	return old, next
}

func (h *host) settles() bool {
	return h.world.until(10*time.Second, func() bool { return h.Status().Settled == h.world.want.Number })
}

func TestAChangeNeedsTheOldWitnessesToo(t *testing.T) {
	w, a, b := calm(t, 3, 3)
	b.Machine = nil
	old, _ := w.replaceAll()
	w.must("a change that is due", w.until(5*time.Second, func() bool { return a.nextStep(w.clock()) == beginChange }))
	w.isolate(a, old...)
	w.must("no end of it", !a.settles())
	clear(w.cut)
	w.must("its end", a.settles())
}

func TestADeleteWaitsForSearchesThatOnlyTheFormerWitnessesKnewOf(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, a, b := calm(t, 3, 3)
		b.search(rules.SearchTime)
		b.Machine = nil
		_, next := w.replaceAll()
		w.must("the change", a.settles())
		if w.run(2 * time.Second); restarts {
			a.start()
		} else {
			for _, v := range next { // as if the receipts were from before they knew of the change
				v.leases.anyone = longAgo
			}
		}
		w.must("a write", a.writes(5*time.Second))
		w.run(20 * time.Second)
	}
}

func TestAWitnessListsAnyoneAfterAChange(t *testing.T) {
	w, a, _ := calm(t, 3, 3)
	_, next := w.replaceAll()
	w.must("the change", a.settles())
	leases := next[0].hear(w.archive.First, &Message{Kind: Ask}).Leases
	w.must("a lease for anyone", slices.ContainsFunc(leases, func(l Lease) bool { return l.Process == 0 }))
}

func TestALossIsAcceptedOnlyByThePresentWitnesses(t *testing.T) {
	w, a, b := calm(t, 3, 3)
	folder := a.durable
	_, next := w.replaceAll()
	w.must("the change", a.settles())
	w.run(2 * time.Second)
	a.Machine, b.Machine, a.durable, a.givesUp, w.seen = nil, nil, folder, true, w.seen[:len(folder.entries)]
	w.isolate(a, next...)
	a.start()
	w.run(10 * time.Second)
	w.must("no lead", a.Stats().Wins == 0)
	clear(w.cut)
	w.must("a closed register", a.becomes(Dormant) && a.Status().Closed)
	b.durable.mark.Shown, w.linked = 0, [2]*host{}
	b.start()
	w.run(10 * time.Second)
	w.must("a mirror that neither reads nor leads", !b.leased() && !b.writes(5*time.Second))
}

func TestTheFirstWriteWaitsForTheSecondMachine(t *testing.T) {
	w := newWorld(t, 1, 3, 0)
	w.link(nil, nil)
	w.run(10 * time.Second)
	w.must("a refusal", errors.Is(w.hosts[0].write(1), ErrUnpaired))
}

func TestWitnessesKeepSealedEntriesUpToTheirLimitForTheOtherMachine(t *testing.T) {
	w, a, b := calm(t, 2, 0)
	b.Machine = nil
	w.run(rules.LeaseTime)
	var err error
	for written := 0; err == nil; written++ {
		w.must("a refusal at the limit", written < 64)
		err = a.write(1 << 20)
		w.run(200 * time.Millisecond)
	}
	w.must("room for deletes only", errors.Is(err, ErrFull) && a.Last() > 60 && a.write(0) == nil)
	w.run(2 * time.Second)
	w.must("no plain bytes", !bytes.Contains(w.witnesses[0].held.entries[0], make([]byte, 16)))

	a.Machine, a.durable = nil, disk{}
	b.start()
	w.must("all at the second machine", w.until(30*time.Second, func() bool { return int(b.mark.Shown) == len(w.seen) }))
	a.start()
	w.must("a refill", a.becomes(Leading) && a.writes(10*time.Second))
	w.run(3 * time.Second)
	w.must("nothing left at the witnesses", w.witnesses[0].Bytes() == 0)
}

func TestAMachineTakesPartOfATailOnlyWithinItsOwnEpoch(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	b.Machine = nil
	for range 8 {
		w.must("a write", a.write(1<<20) == nil)
		w.run(time.Second)
	}
	a.start()
	w.must("another epoch", a.becomes(Leading))
	b.start()
	w.must("the whole adopted log at once", w.until(10*time.Second, func() bool { return b.mark.Epoch == a.mark.Epoch }) && b.Last() == a.Last())
}

func TestAPairLingersUnlessItHasSixWitnesses(t *testing.T) {
	for witnesses, lingers := range map[int]bool{5: true, 6: false} {
		w, a, _ := calm(t, witnesses, 0)
		w.isolate(a, w.witnesses[0])
		a.witness(w.witnesses[0].key).usual = time.Second
		w.must("that a far witness holds up only the smaller quorum", a.writes(lingerTime) != lingers)
	}
}

func TestASlowMachineMakesRoomWithEachBatch(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	w.link(nil, nil)
	for a.write(1<<20) == nil {
		w.run(100 * time.Millisecond)
	}
	w.link(a, b)
	w.must("a refusal that passes", errors.Is(a.Admit(1<<20), ErrLagging))
	w.must("a first batch", w.until(5*time.Second, func() bool { return a.Status().Floor > 10 }))
	b.pausedTo = w.now + time.Minute
	w.must("room for a write", w.until(5*time.Second, func() bool { return a.Admit(1<<20) == nil }) && b.Last() < a.Last()/2)
}

func TestAWitnessIsCaughtUpThoughThoseOfTheOtherSetupWereRemoved(t *testing.T) {
	w, a, _ := calm(t, 3, 3)
	old, next := w.replaceAll()
	w.must("a change", w.until(20*time.Second, func() bool { return a.terms.newest().Number == w.want.Number }))
	for i := range old {
		w.removed = append(w.removed, old[i].key)
		w.isolate(next[i], next...) // so that it cannot merge
		next[i].start()
	}
	a.instruct()
	w.must("that the register is closed", w.until(30*time.Second, func() bool { return a.Status().Closed }))
}

func TestNobodyIsNoQuorumOnceEveryWitnessIsRemoved(t *testing.T) {
	for n := 1; n <= 6; n++ {
		t.Run(fmt.Sprintf("of %d", n), func(t *testing.T) {
			w, a, b := calm(t, n, 0)
			w.link(nil, nil)
			w.isolate(a, w.witnesses...)
			b.SetMandate(Mandate{IsMember: func(Key) bool { return true }}) // neither it nor the witnesses hear of the removal
			w.removed = w.want.Witnesses
			a.instruct()
			w.must("no write", !a.writes(20*time.Second))
			w.must("a lease at the second machine alone", b.leased() && !a.leased())
			w.must("a first machine that says why it waits", a.becomes(Stranded))
			w.link(a, b)
			w.must("a closed register", a.becomes(Dormant) && a.Status().Closed)
		})
	}
}

func TestAfterAResetOnlyAMirrorThatHasHadALeaseStandsInForTheWitnesses(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, a, b := calm(t, 3, 0)
		w.isolate(a, w.witnesses...)
		w.link(nil, nil)
		w.must("a write at the second machine", b.writes(5*time.Second))
		w.isolate(b, w.witnesses...)
		if w.run(2 * time.Second); restarts {
			b.start()
		}
		w.leastNumber = 1 << 32
		a.instruct()
		b.instruct()
		w.link(a, b)
		if restarts {
			w.run(20 * time.Second)
			w.must("a wait for the operator", a.Status().State == Stranded)
			a.Vouch()
		}
		w.must("a closed register with that write", a.becomes(Dormant) && a.holds(w.seen))
	}
}

func FuzzMessages(f *testing.F) {
	w := newWorld(new(testing.T), 1, 2, 0)
	w.run(5 * time.Second)
	v := w.witnesses[0]
	f.Add(v.hear(w.archive.First, &Message{Kind: Ask, From: 1}).Encode())
	f.Add((&Message{Kind: Append, Tail: v.held.tail, From: 1, Entries: [][]byte{{1}}}).Encode())
	f.Add(w.claim(9, 7).Encode())
	f.Add(v.AppendUpdate(nil, true))
	f.Fuzz(func(t *testing.T, body []byte) {
		ward := NewWard(w.archive, v.key, 1)
		_ = ward.Restore(body)
		m, err := Decode(body)
		if err != nil {
			return
		}
		ward.Hear(time.Minute, v.footing(), w.archive.First, m)
		again := NewWard(w.archive, v.key, 1)
		if err := again.Restore(ward.AppendUpdate(nil, true)); err != nil || again.Position() != ward.Position() || again.promised() != ward.promised() {
			t.Errorf("restored %+v of %+v: %v", again.Position(), ward.Position(), err)
		}
	})
}
