package register

import (
	"testing"
	"time"
)

func TestAMachineThatCannotSyncHoldsUpNoWrite(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, a, b := calm(t, 3, 0)
		if a.failing = true; restarts { // its first failure is then that of a claim
			a.Machine = nil
			w.must("a take-over", b.writes(10*time.Second))
			a.start()
		} else {
			_ = a.write(1)
		}
		w.run(15 * time.Second)
		last := a.Last()
		for range 20 {
			w.must("a quick write at the second machine", b.writes(500*time.Millisecond))
			w.run(300 * time.Millisecond)
		}
		w.must("a first machine that is as if away", !a.leased() && a.Last() == last && a.Status().Handover == PassingOn)
		a.failing = false
		w.must("the lead once the disk is well", a.becomes(Leading) && a.writes(5*time.Second))
	}
}

func TestAFullFirstMachineLeavesTheLeadToTheSecond(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	w.must("an offer", a.Offer() && w.until(2*time.Second, func() bool { return a.Status().Handover == PassingOn }))
	w.must("a write at the second machine", b.writes(2*time.Second))
	w.run(5 * time.Minute)
	w.must("a first machine that follows and answers", a.Status().State == Following && a.leased() && b.writes(time.Second))
	a.Fit()
	w.must("the lead once there is room", a.becomes(Leading))

	w.run(time.Second)
	w.must("another take-over", a.Offer() && b.writes(5*time.Second))
	b.Machine = nil
	w.must("a delete once the second machine is gone", a.writes(10*time.Second))
}

func TestAnOfferThatCannotBeTakenCostsNoDelete(t *testing.T) {
	w, a, _ := calm(t, 3, 0)
	w.must("an offer", a.Offer())
	w.run(offerTime + time.Second)
	w.must("its end", a.Status().Handover == NoHandover && a.writes(time.Second) && !a.Offer())
	w.witnesses[0].Ward = nil
	w.run(offerEvery)
	w.must("none without the second machine's quorum", !a.Offer())
}

func TestAFollowerStoresAFloorThatComesWithNoEntry(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	a.Machine = nil
	w.must("a write at the second machine", b.writes(10*time.Second))
	written := b.Last()
	w.run(10 * time.Second)
	a.start()
	w.run(time.Minute)
	w.must("the floor on both disks", a.durable.mark.Floor >= written && b.durable.mark.Floor >= written)
}

func TestAFirstMachineThatStartsUnfitLeavesTheLeadWithTheSecond(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	a.Machine = nil
	w.must("a take-over", b.writes(10*time.Second))
	a.start()
	a.Unfit()
	w.run(5 * time.Minute)
	w.must("a first machine that follows", a.Status().State == Following && b.writes(time.Second))
	b.Machine = nil
	w.must("a delete once the second machine is gone", a.writes(10*time.Second))
}
