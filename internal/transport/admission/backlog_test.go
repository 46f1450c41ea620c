package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// stall has the node stand still, and then read an ask for each 10 ms of that, at twice their rate. It returns how many it refuses.
func (b *bench) stall(length time.Duration) (refused int) {
	arrived := b.now
	for b.now += length; arrived < b.now; arrived, b.now = arrived+10*ms, b.now+5*ms {
		if unread := b.now - arrived; b.AskTooLate(b.now, unread, time.Second) || !b.AdmitAsk(b.now, 200*ms, Delay{Unread: unread}, 1) {
			refused++
		}
	}
	return refused
}

func TestABacklogHasNoPriceUnlessItLasts(t *testing.T) {
	b := newBench(1000)
	refusals := func(length time.Duration) (n int) {
		b.AdmitAsk(b.now, 0, Delay{}, 1)
		for ends := b.now + length; b.now < ends; b.now += 10 * ms {
			if !b.AdmitAsk(b.now, 200*ms, Delay{Common: 100 * ms}, 1) {
				n++
			}
		}
		return n
	}
	for range 10 {
		if n := refusals(800 * ms); n > 0 {
			t.Fatalf("%d asks were refused in a backlog that passed", n)
		}
		b.now += 800 * ms
	}
	if n := refusals(1500 * ms); n < 40 {
		t.Errorf("%d asks were refused in a backlog that lasted", n)
	}
	if n := refusals(800 * ms); n < 70 {
		t.Errorf("only %d asks were refused in an overload whose queue had once been empty", n)
	}
	if b.now += time.Second; refusals(800*ms) > 0 {
		t.Error("the overload is not forgotten")
	}
}

func TestANodeThatIsHalfIdleBetweenItsStallsRefusesNoAsk(t *testing.T) {
	for _, length := range []time.Duration{50 * ms, 200 * ms, 600 * ms} {
		b := newBench(1000)
		for range 20 {
			b.AdmitAsk(b.now, 0, Delay{}, 1)
			if n := b.stall(length); n > 0 {
				t.Fatalf("%d asks were refused after a stall of %v", n, length)
			}
			b.now += 2 * length
		}
	}
}

func TestAmongDistantMembersAShortMedianLagHasNoPriceThoughSomeStarve(t *testing.T) {
	for lag, priced := range map[time.Duration]bool{8 * ms: false, 15 * ms: true} {
		b := newBench(1000)
		b.FollowDistance(func(wire.NodeID) time.Duration { return 80 * ms })
		b.Distant(b.now)
		if price := b.hear(4, Report{Lag: 100 * ms}, Report{Lag: lag}, 5*time.Second); price > 0 != priced {
			t.Errorf("at a median of %v, the price is %.1f", lag, price)
		}
	}
}

func TestAmongDistantMembersOnlyALastingBacklogIsReportedInFullAndEndsSearchesEarly(t *testing.T) {
	for trip, distant := range map[time.Duration]bool{ms: false, 80 * ms: true} {
		b := newBench(999)
		b.others = 7
		b.FollowDistance(func(id wire.NodeID) time.Duration { return max(time.Duration(id%3)*trip, ms) })
		b.SearchWaited(b.now, 0, 0)
		b.feed(50*ms, ms, 100*ms)
		if lag, margin := b.Report(b.now).Lag, b.Margin(b.now, 50*ms); lag == 2*distantTarget != distant || margin == 0 != distant {
			t.Errorf("at %v, a stall gives a lag of %v and a margin of %v", trip, lag, margin)
		}
		if b.feed(50*ms, ms, 2*time.Second); b.Report(b.now).Lag != 50*ms || b.Margin(b.now, 50*ms) < 150*ms {
			t.Errorf("at %v, a lasting backlog does not count", trip)
		}
	}
}

// plan offers searches to a planner that can take in 2,000 replies a second, through a queue that it cannot see. One in ten
// asks 300 members, and the rest 4. It returns, for the last 20 s of 25, the shares of the searches that were refused and
// that were late, and the share of its time that went to those in time.
func plan(rate float64) (refused, late, useful float64) {
	const each, trip, warmUp, timed = ms / 2, 140 * ms, 5 * time.Second, 20 * time.Second
	type reply struct{ at, delay time.Duration }
	b, random := newBench(1000), rand.New(rand.NewPCG(1, 2))
	var replies []reply
	var free time.Duration
	var all float64
	for began := b.now; b.now < began+warmUp+timed; b.now += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		for ; len(replies) > 0 && replies[0].at <= b.now; replies = replies[1:] {
			b.Replied(replies[0].at, wire.NodeID(random.IntN(300)), 100, replies[0].delay)
		}
		cost, counts := 4, 0.0
		if random.IntN(10) == 0 {
			cost = 300
		}
		if b.now >= began+warmUp {
			all, counts = all+1, 1
		}
		if b.SearchWaited(b.now, 0, 0); NewTicket(1000, random.Float64()).Budget(max(b.Quote(b.now), b.EntryPrice(b.now))) < cost {
			refused += counts
			continue
		}
		for range cost {
			b.Sent(b.now)
			free = max(free, b.now+trip) + each
			replies = append(replies, reply{free, free - b.now - trip})
		}
		if free-b.now > 750*ms {
			late += counts
		} else {
			useful += counts * float64(cost) * float64(each) / float64(timed)
		}
	}
	return refused / all, late / all, useful
}

func TestAnOverloadedPlannerKeepsItsGoodput(t *testing.T) {
	const capacity = 60
	if refused, late, _ := plan(capacity / 5); refused+late > 0.01 {
		t.Errorf("at a fifth of its capacity, %.3f are refused and %.3f late", refused, late)
	}
	for _, times := range []float64{1, 2, 4, 8} {
		refused, late, useful := plan(times * capacity)
		t.Logf("at %v times: %.3f refused, %.3f late, %.2f useful", times, refused, late, useful)
		if good := (1 - refused - late) * times; good < 0.8 || late > 0.01 || useful < 0.4 {
			t.Errorf("at %v times its capacity, %.3f are refused and %.3f late, and %.2f of its time is of use", times, refused, late, useful)
		}
	}
}

func TestWaitsForTheDiskOrTheShelvesRefuseNoSearchOfAPlannersOwn(t *testing.T) {
	for delay, priced := range map[Delay]bool{{Disk: 200 * ms, Common: 200 * ms}: false, {Unread: 200 * ms}: true} {
		b := newBench(1000)
		b.AdmitAsk(b.now, 0, Delay{}, 0)
		for range 5000 {
			b.now += ms
			b.AdmitAsk(b.now, 0, delay, 0)
			b.Sent(b.now)
			b.EntryPrice(b.now)
		}
		if price := b.EntryPrice(b.now); price > 0 != priced || b.KeepsUp(b.now) {
			t.Errorf("%+v: the price is %.1f, and keeping up is %v", delay, price, b.KeepsUp(b.now))
		}
	}
}
