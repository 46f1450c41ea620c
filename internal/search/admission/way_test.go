package admission

import (
	"testing"
	"time"
)

func TestOtherWorkGivesWayOnlyWhileThereAreWaitsAndIsNeverShutOut(t *testing.T) {
	b := newBench(8)
	if b.MustGiveWay(b.now, crowdedFrom-1) || !b.MustGiveWay(b.now, crowdedFrom) {
		t.Error("it does not follow the lag")
	}
	b.TurnWaited(b.now, 100*ms)
	b.GaveWay(b.now-20*ms, b.now)
	for after, want := range map[time.Duration]bool{10*ms - 1: false, 10 * ms: true, peakMemory: false} {
		if got := b.MustGiveWay(b.now+after, 0); got != want {
			t.Errorf("%v after a pause of 20 ms: %v", after, got)
		}
	}
}

func TestTheMarginHasRoomForTheLongestRecentWait(t *testing.T) {
	b := newBench(8)
	b.TurnWaited(b.now, 200*ms)
	b.feed(0, ms, 500*ms)
	if soon, later := b.Margin(b.now, 0), b.Margin(b.now+peakMemory, 0); soon < 200*ms || later > 0 {
		t.Errorf("the margin is %v, and later %v", soon, later)
	}
}

func TestAWriteOfManyTurnsBorrowsThreadsBeforeItStarvesItsNode(t *testing.T) {
	for bytes, want := range map[int64]bool{turnBytes: false, 5 * turnBytes: true} {
		b := newBench(8)
		if b.Try(b.now, NewWrite(b.now, bytes, 0)) != Admitted || b.Starved(b.now) != want || b.Starved(b.now+LoanTime) {
			t.Errorf("after a write of %d bytes, starved is not %v for a while", bytes, want)
		}
	}
}
