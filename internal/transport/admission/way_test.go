package admission

import (
	"testing"
	"time"
)

func noShare(time.Duration) float64 { return 0 }

func TestNothingGivesWayInAnOverloadThatThePriceHolds(t *testing.T) {
	b := newBench(8)
	b.feed(Target, ms, time.Second)
	if b.TurnWaited(b.now, 100*ms); b.MustGiveWay(b.now, Target, noShare) {
		t.Error("asks and writes are delayed, though no search is near its deadline")
	}
}

func TestMessagesGiveWayLast(t *testing.T) {
	for _, c := range []struct {
		lag, longest time.Duration
		messages     bool
	}{{100 * ms, 0, false}, {0, 250 * ms, false}, {behind, 0, true}, {0, longTurn, true}} {
		b := newBench(8)
		if b.TurnWaited(b.now, c.longest); !b.MustGiveWay(b.now, c.lag, noShare) || b.DeadlinesAtStake(b.now, c.lag) != c.messages {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestOtherWorkGivesWayOnlyWhileThereAreWaitsAndIsNeverShutOut(t *testing.T) {
	b := newBench(8)
	if b.MustGiveWay(b.now, ownTarget-1, noShare) || !b.MustGiveWay(b.now, ownTarget, noShare) {
		t.Error("it does not follow the lag")
	}
	b.TurnWaited(b.now, maxWait)
	b.GaveWay(b.now-20*ms, b.now)
	for after, want := range map[time.Duration]bool{10*ms - 1: false, 10 * ms: true, peakMemory: false} {
		if got := b.MustGiveWay(b.now+after, 0, noShare); got != want {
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
		if b.Try(b.now, NewWrite(b.now, bytes, 0)) != Admitted || b.Starved(b.now) != want {
			t.Errorf("after a write of %d bytes, starved is not %v", bytes, want)
		}
		if b.feed(0, ms, LoanTime); b.Starved(b.now) {
			t.Errorf("after a write of %d bytes, the loan does not end", bytes)
		}
	}
}

func TestWorkGivesWayToWritesOnlyBesideSearches(t *testing.T) {
	b := newBench(8)
	if b.WriteWaited(b.now, maxWait); !b.MustGiveWay(b.now, 0, noShare) {
		t.Error("a write that has waited long goes on without a look for searches behind it")
	}
	b.GaveWay(b.now, b.now)
	b.now += stillness / 2
	if b.WriteWaited(b.now, maxWait); b.MustGiveWay(b.now, behind, noShare) {
		t.Error("a write's own wait makes work give way, though no search has come")
	}
	if b.TurnWaited(b.now, 0); !b.MustGiveWay(b.now, 0, noShare) {
		t.Error("a write's wait does not count beside a search")
	}
}

func TestAHoldEndsByTheClock(t *testing.T) {
	const eachTry = RetryAfter + 200*ms // it has given way too
	b := newBench(8)
	b.feed(300*ms, ms, time.Second)
	began := b.now
	for w := NewWrite(b.now, loadBytes+1, 0.5); b.Try(b.now, w) == Held; {
		b.feed(300*ms, ms, eachTry)
	}
	if held := b.now - began; held < loadHoldTime || held > loadHoldTime+eachTry {
		t.Errorf("a write is held for %v", held)
	}
}

func TestALineThatStandsStillIsNotTakenForIdleness(t *testing.T) {
	for wait, want := range map[time.Duration]bool{ms: false, Target: true} {
		b := newBench(8)
		b.TurnWaited(b.now, wait)
		if b.now += 200 * ms; b.MustGiveWay(b.now, 0, noShare) != want || b.Starved(b.now) != want {
			t.Errorf("with no reading since a wait of %v, giving way or starved is not %v", wait, want)
		}
	}
	b := newBench(8)
	if b.GaveWay(b.now-longTurn, b.now); b.Margin(b.now, 0) < longTurn {
		t.Error("the time that work stood back does not count as a wait")
	}
}

func TestANodeIsStarvedWhileItSitsOutALongTurn(t *testing.T) {
	for name, work := range map[string]func(*bench){
		"asks":    func(b *bench) { b.Worked(b.now, b.now+10*ms) },
		"a write": func(b *bench) { b.Try(b.now, NewWrite(b.now, 2*turnBytes, 0)) },
	} {
		b := newBench(8)
		b.TurnWaited(b.now, 0)
		work(b)
		if b.now += 300 * ms; !b.Starved(b.now) {
			t.Errorf("after %s it is not starved", name)
		}
		if b.TurnWaited(b.now, 0); b.Starved(b.now + 300*ms) {
			t.Errorf("after %s it is starved though its line has moved", name)
		}
	}
}
