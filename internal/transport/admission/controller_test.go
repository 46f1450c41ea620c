package admission

import (
	"math"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

const ms = time.Millisecond

// bench is a controller and its clock.
type bench struct {
	*Controller
	now time.Duration
	// others is how many members report no lag beside each wait that is fed.
	others int
}

const self = 999

func newBench(members int) *bench {
	return &bench{Controller: New(self, func() int { return members }), now: time.Hour}
}

// feed notes the same wait at even gaps for a while, and returns the highest price.
func (b *bench) feed(wait, gap, length time.Duration) (highest Price) {
	for end := b.now + length; b.now < end; b.now += gap {
		for other := range wire.NodeID(b.others) {
			b.Heard(b.now, other, Report{})
		}
		b.SearchWaited(b.now, wait, wait)
		b.Heard(b.now, self, b.Report(b.now))
		highest = max(highest, b.Quote(b.now))
	}
	return highest
}

// hear takes the reports of 20 members for a while, and returns the last price. The first few send one report, and the rest another.
func (b *bench) hear(few int, theirs, others Report, length time.Duration) Price {
	for i, end := 0, b.now+length; b.now < end; i, b.now = i+1, b.now+ms {
		report := others
		if i%20 < few {
			report = theirs
		}
		b.Heard(b.now, wire.NodeID(i%20), report)
		b.Quote(b.now)
	}
	return b.Quote(b.now)
}

func TestWhatIsNoOverloadRefusesNothing(t *testing.T) {
	for name, load := range map[string]func(*bench) Price{
		"waits at the target": func(b *bench) Price { return b.feed(Target, ms, time.Minute) },
		"a brief burst": func(b *bench) Price {
			return max(b.feed(0, ms, time.Second), b.feed(60*ms, ms, 200*ms), b.feed(0, ms, time.Second))
		},
		"a slow machine with little to do": func(b *bench) Price { return b.feed(120*ms, 300*ms, time.Minute) },
		"what lay through a pause": func(b *bench) Price {
			b.feed(0, ms, time.Second)
			b.now += 40 * time.Second
			return max(b.feed(30*time.Second, ms/10, 100*ms), b.feed(0, ms, time.Second))
		},
	} {
		for _, members := range []int{8, 64, 1000} {
			for _, others := range []int{0, 1, 7} {
				b := newBench(members)
				b.others = others
				if price := load(b); NewTicket(members, 0).Budget(price) < members {
					t.Errorf("%s, hearing %d of %d: the price rose to %.1f", name, others, members, price)
				}
			}
		}
	}
}

// The first half of this is expected to fail, as docs/known-issues.md says. A burst is no overload, but begins like one.
func TestABurstAtMostOfALargeAllianceRefusesNothing(t *testing.T) {
	for _, members := range []int{64, 1000} {
		b := newBench(members)
		b.hear(0, Report{}, Report{}, time.Second)
		during := b.hear(0, Report{}, Report{Lag: 60 * ms}, 200*ms)
		if NewTicket(members, 0).Budget(during) >= members {
			t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
		}
		t.Logf("fails as expected: among %d, the price is %.1f in the burst", members, during)
		if after := b.hear(0, Report{}, Report{}, 500*ms); after > 0 {
			t.Errorf("among %d, the price is still %.1f after the burst", members, after)
		}
	}
}

func TestALowMedianIsPricedWhileTwoMembersStarve(t *testing.T) {
	for few, want := range map[int]bool{1: false, 9: true} {
		if price := newBench(64).hear(few, Report{Lag: 100 * ms}, Report{Lag: 8 * ms}, 3*time.Second); price > 0 != want {
			t.Errorf("with %d starving, the price is %.1f", few, price)
		}
	}
}

func TestTheHighestPriceIsGoneWithinFiveSeconds(t *testing.T) {
	for _, gap := range []time.Duration{ms, time.Hour} {
		b := newBench(1000)
		if price := b.feed(time.Second, ms, time.Minute); price < maxPrice {
			t.Fatalf("the price is only %.1f", price)
		}
		b.Heard(b.now, 1, Report{Lag: time.Hour, Lasting: 255})
		b.Heard(b.now, 2, Report{Lag: time.Hour, Lasting: 255})
		then := b.now + 5*time.Second
		b.feed(ms, gap, 5*time.Second)
		if price := b.Quote(then); price > 0 {
			t.Errorf("with work every %v, the price is still %.1f", gap, price)
		}
		if b.Try(then, NewWrite(then, 400, 0)) != Admitted {
			t.Errorf("with work every %v, a write is still held", gap)
		}
	}
}

func TestAStarvedNodeThatWorksInSpellsKeepsItsPrice(t *testing.T) {
	b := newBench(8)
	for range 20 {
		b.feed(time.Second, ms, 10*ms)
		b.now += 500 * ms
	}
	if price := b.Quote(b.now); price <= maxPrice-1 {
		t.Errorf("the price is %.1f", price)
	}
}

func TestThePriceFollowsTheMedianLagAgainstATargetThatFallsWithTheMembers(t *testing.T) {
	for _, c := range []struct {
		members, few int
		lag          time.Duration
		priced       bool
	}{{1000, 20, 3 * ms, false}, {1000, 20, 6 * ms, true}, {1000, 6, time.Hour, false}, {64, 20, 15 * ms, false}, {64, 20, 20 * ms, true}} {
		if price := newBench(c.members).hear(c.few, Report{Lag: c.lag}, Report{}, 5*time.Second); price > 0 != c.priced {
			t.Errorf("%+v: the price is %.1f", c, price)
		}
	}
}

func TestOneMemberRaisesNoPriceHoweverMuchItSends(t *testing.T) {
	b := newBench(2)
	for ; b.now < time.Hour+5*time.Second; b.now += ms {
		if b.Heard(b.now, 1, Report{Lag: time.Hour, Lasting: 255}); b.Quote(b.now) > 0 {
			t.Fatal("the price rose")
		}
	}
}

func TestANodeComesToThePriceOfTheOthers(t *testing.T) {
	b := newBench(1000)
	for _, want := range []Price{3, 1} {
		if got := b.hear(0, Report{}, Report{Lag: 4 * ms, Lasting: uint8(want * stepsInUnit)}, 4*time.Second); math.Abs(float64(got-want)) > 0.1 {
			t.Errorf("the price is %.1f among others at %v", got, want)
		}
	}
}

func TestASaturatedOwnerTurnsAwayLowBidsAndStillPlans(t *testing.T) {
	b := newBench(1000)
	for range 1000 {
		b.now += ms
		b.AdmitAsk(b.now, 0, Delay{Common: 120 * ms}, 0)
	}
	for cost, want := range map[float64]bool{4: true, 60: false} {
		if b.AdmitAsk(b.now, 0, Delay{Common: 120 * ms}, NewTicket(1000, 0).Bid(cost)) != want {
			t.Errorf("the ask of a search of %v is not treated as it should be", cost)
		}
	}
	if !b.AdmitAsk(b.now, 0, Delay{Common: time.Second}, 0) || b.Quote(b.now) > 0 {
		t.Error("an ask with no bid, or a search, is refused")
	}
}

func TestTheChanceOfASearchFallsWithItsCostButNeverToNothing(t *testing.T) {
	const draws = 10_000
	for _, c := range []struct {
		price      Price
		cost, want int
	}{{0, 1000, draws}, {2, 14, draws}, {2, 30, 4950}, {2, 100, 1485}, {maxPrice, 1000, 200}} {
		admitted := 0
		for i := range draws {
			ticket := NewTicket(1000, (float64(i)+0.5)/draws)
			if ticket.Budget(c.price) >= c.cost {
				if admitted++; !ticket.Bid(float64(c.cost)).Meets(c.price) {
					t.Fatalf("%+v: the budget is enough, but the bid is not", c)
				}
			}
		}
		if admitted != c.want {
			t.Errorf("at a price of %v, %d searches of %d members are admitted", c.price, admitted, c.cost)
		}
	}
}

func TestWritesAreHeldThroughABurstAndRefusedInALastingOverload(t *testing.T) {
	// outcome tries a write until it is settled, while searches keep waiting for so long.
	outcome := func(b *bench, bytes int64, wait time.Duration) (verdict Verdict, took time.Duration) {
		w, began := NewWrite(b.now, bytes, 0.5), b.now
		for verdict = b.Try(b.now, w); verdict == Held; verdict = b.Try(b.now, w) {
			b.feed(wait, ms, RetryAfter)
		}
		return verdict, b.now - began
	}
	for _, members := range []int{8, 64, 1000} {
		b := newBench(members)
		b.feed(300*ms, ms, time.Second)
		if verdict, took := outcome(b, 10_000, 0); verdict != Admitted || took == 0 {
			t.Errorf("after a burst among %d: verdict %d after %v", members, verdict, took)
		}
	}
	b := newBench(8)
	b.feed(300*ms, ms, time.Second)
	for i := range maxHeld + 1 {
		if verdict := b.Try(b.now, NewWrite(b.now, 400, 0.5)); (verdict == Held) != (i < maxHeld) {
			t.Fatalf("write %d of many: verdict %d", i, verdict)
		}
	}
	b = newBench(8)
	b.feed(time.Second, ms, 5*time.Second)
	if verdict, took := outcome(b, 400, time.Second); verdict != Refused || took > 0 {
		t.Errorf("in an overload: verdict %d after %v", verdict, took)
	}
	for _, bytes := range []int64{loadBytes + 1, -1} {
		if verdict, took := outcome(b, bytes, time.Second); verdict != Admitted || took != loadHoldTime {
			t.Errorf("%d bytes: verdict %d after %v", bytes, verdict, took)
		}
	}
}

func TestSeveralMembersThatAreBehindSlowWritesButStopNothing(t *testing.T) {
	for few, want := range map[int]Verdict{2: Admitted, 3: Held} {
		b := newBench(64)
		for member := range 8 {
			b.Heard(b.now, wire.NodeID(member), Report{})
		}
		for member := range few {
			b.Heard(b.now, wire.NodeID(member), Report{Lag: 300 * ms})
		}
		if b.Try(b.now, NewWrite(b.now, 400, 0.5)) != Admitted || b.Try(b.now+freeWriteEvery, NewWrite(b.now+freeWriteEvery, 400, 0.5)) != Admitted {
			t.Errorf("with %d behind, a node that seldom writes is held", few)
		}
		b.now += freeWriteEvery
		price := b.Quote(b.now)
		if got := b.Try(b.now, NewWrite(b.now, 400, 0.5)); got != want || price > 0 {
			t.Errorf("with %d behind: verdict %d, and a price of %.1f", few, got, price)
		}
	}
}

func TestALoneNodeIsPricedThoughSomeOfItsWorkIsPrompt(t *testing.T) {
	b := newBench(1)
	for range 100 {
		b.feed(150*ms, ms, 9*ms)
		b.feed(0, ms, ms)
		b.AdmitAsk(b.now, 0, Delay{}, 0)
	}
	if price := b.Quote(b.now); NewTicket(1, 0).Budget(price) > 0 {
		t.Errorf("the price is %.1f", price)
	}
}

func TestALargeWriteIsHeldAfterAShorterWait(t *testing.T) {
	b := newBench(8)
	b.feed(0, ms, time.Second)
	for bytes, want := range map[int64]Verdict{400: Admitted, 24_000: Held, loadBytes + 1: Admitted} {
		if got := b.Try(b.now, NewWrite(b.now-Target/2, bytes, 0.5)); got != want {
			t.Errorf("%d bytes: verdict %d", bytes, got)
		}
	}
}

func TestASearchThatWaitedIsRefusedInAStandingBacklogButNotAfterAPause(t *testing.T) {
	const waited, left = 200 * ms, 550 * ms
	b := newBench(8)
	b.feed(0, ms, time.Second)
	b.now += waited
	if b.feed(waited, ms, 10*ms); b.TooLate(b.now, waited, left) {
		t.Error("a search that lay through a pause is refused")
	}
	b.now += 100 * ms
	if b.SearchWaited(b.now, 0, waited); !b.TooLate(b.now, waited, left) || !b.Starved(b.now) {
		t.Error("a standing backlog refuses nothing, or is not starvation")
	}
	if b.TooLate(b.now, 0, left) || b.TooLate(b.now, waited, 10*time.Second) {
		t.Error("a search that did not wait, or has time to spare, is refused")
	}
}

func TestAWriteThatWaitedIsHeldOnlyWhereSearchesWaitToo(t *testing.T) {
	b := newBench(8)
	if b.Try(b.now, NewWrite(b.now-time.Second, 400, 0.5)) != Admitted {
		t.Error("a node that only takes writes holds one")
	}
	b.feed(0, ms, time.Second)
	w := NewWrite(b.now-100*ms, 400, 0.5)
	for i, c := range []struct {
		late time.Duration
		want Verdict
	}{{0, Held}, {100 * ms, Held}, {0, Admitted}} {
		b.feed(0, ms, c.late)
		if got := b.Try(b.now, w); got != c.want {
			t.Errorf("try %d: verdict %d", i, got)
		}
		b.feed(0, ms, RetryAfter)
	}
}

func TestAnAskIsTurnedAwayForTheTimeThatItLayUnread(t *testing.T) {
	const budget = 700 * ms
	b := newBench(8)
	if b.AskTooLate(b.now, 500*ms, budget) || !b.AskTooLate(b.now, budget, budget) {
		t.Error("after a pause, not just the asks that have expired are turned away")
	}
	if b.now += standing; !b.AskTooLate(b.now, 500*ms, budget) || b.AskTooLate(b.now, 300*ms, budget) {
		t.Error("in a standing backlog, not just the asks with under half of their time left are turned away")
	}
}

func TestOldReportsDoNotKeepThePriceUp(t *testing.T) {
	b := newBench(1000)
	high := b.hear(0, Report{}, Report{Lag: 100 * ms}, 100*ms)
	b.now += 2 * waitMemory
	if b.Heard(b.now, 1, Report{Lag: 100 * ms}); b.Quote(b.now) < high {
		t.Error("the price falls though a new report confirms the old ones")
	}
	b.now += 2 * waitMemory
	if b.Heard(b.now, 2, Report{Lag: ms}); b.Quote(b.now) > 1 {
		t.Errorf("the price has fallen only from %.1f to %.1f", high, b.Quote(b.now))
	}
}
