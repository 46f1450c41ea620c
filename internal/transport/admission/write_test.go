package admission

import (
	"testing"
	"time"
)

func TestLoadsYieldFirstThenDearSearchesAndSmallWritesLast(t *testing.T) {
	const now, members = time.Hour, 120
	for _, want := range []struct {
		price       Price
		load, small Verdict
		dearSearch  bool
	}{{0, Admitted, Admitted, true}, {grace, Held, Admitted, true}, {grace + 2, Held, Admitted, false}, {grace + 4, Held, Refused, false}} {
		c := New(0, func() int { return members })
		c.price, c.lasting, c.stepped = want.price, want.price, now
		got := want
		got.load, got.small = c.Try(now, NewWrite(now, 1<<20, 0)), c.Try(now, NewWrite(now, 400, 0))
		if got.dearSearch = NewTicket(members, 0).Budget(c.Quote(now)) >= members; got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestABurstHoldsWritesAndRefusesNoSearch(t *testing.T) {
	b := newBench(1000)
	b.hear(0, Report{}, Report{}, time.Second)
	if price := b.hear(0, Report{}, Report{Lag: 6 * ms}, time.Second); price > 0 {
		t.Errorf("searches pay %.1f", price)
	}
	w := NewWrite(b.now, 400, 0.5)
	during := b.Try(b.now, w)
	b.hear(0, Report{}, Report{}, RetryAfter)
	if after := b.Try(b.now, w); during != Held || after != Admitted {
		t.Errorf("a write's verdicts are %d and %d", during, after)
	}
}

func TestSmallWritesOutbidSearchesOnlyInProportionToTheAsksThatAreAnswered(t *testing.T) {
	const now, writes = time.Hour, 200
	for asks, want := range map[int]int{0: mostAhead, 2: mostAhead + (writes-1)/5, asksAWrite: writes} {
		c, admitted := New(0, func() int { return 120 }), 0
		c.price, c.lasting, c.stepped = grace+2, grace+2, now
		for range writes {
			if c.Try(now, NewWrite(now, 400, 0)) == Admitted {
				admitted++
			}
			for range asks {
				c.Worked(now, now)
			}
		}
		if admitted != want {
			t.Errorf("with %d asks for each write, %d are admitted", asks, admitted)
		}
	}
}
