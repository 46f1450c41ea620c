package admission

import (
	"testing"
	"time"

	"tidewater/internal/transport/wire"
)

const ms = time.Millisecond

// bench is a controller and its clock.
type bench struct {
	Controller
	now time.Duration
}

// feed notes the same wait at even gaps for a while, and returns the highest price.
func (b *bench) feed(wait, gap, length time.Duration) (highest Price) {
	for end := b.now + length; b.now < end; b.now += gap {
		b.SearchWaited(b.now, wait)
		highest = max(highest, b.Price(b.now))
	}
	return highest
}

func refusesNothing(p Price) bool { return p.Budget(1000, 0) >= 1000 }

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
		if price := load(&bench{now: time.Hour}); !refusesNothing(price) {
			t.Errorf("%s: the price rose to %.1f", name, price)
		}
	}
}

func TestTheHighestPriceIsGoneWithinFiveSeconds(t *testing.T) {
	for _, gap := range []time.Duration{ms, time.Hour} {
		b := &bench{now: time.Hour}
		if price := b.feed(time.Second, ms, time.Minute); price <= maxPrice-1 {
			t.Fatalf("the price is only %.1f", price)
		}
		b.Heard(b.now, 1, FromSteps(255))
		b.Heard(b.now, 2, FromSteps(255))
		then := b.now + 5*time.Second
		b.feed(ms, gap, 5*time.Second)
		if price := b.Quote(then, func(wire.NodeID) bool { return true }); !refusesNothing(price) {
			t.Errorf("with work every %v, the price is still %.1f", gap, price)
		}
	}
}

func TestAStarvedNodeThatWorksInSpellsKeepsItsPrice(t *testing.T) {
	b := &bench{now: time.Hour}
	for range 20 {
		b.feed(time.Second, ms, 10*ms)
		b.now += 500 * ms
	}
	if price := b.Price(b.now); price <= maxPrice-1 {
		t.Errorf("the price is %.1f", price)
	}
}

func TestAQuoteIsTheSecondHighestPriceOfThoseNeeded(t *testing.T) {
	b := &bench{now: time.Hour}
	for member, price := range []Price{9, 6, 3, 0} {
		b.Heard(b.now, wire.NodeID(member), price)
	}
	for from, want := range []Price{6, 3, 0, 0} {
		if got := b.Quote(b.now, func(id wire.NodeID) bool { return int(id) >= from }); got != want {
			t.Errorf("from member %d on, the quote is %v", from, got)
		}
	}
	b.Heard(b.now, 1, 0)
	if got := b.Quote(b.now+time.Second/2, func(wire.NodeID) bool { return true }); got != 1.5 {
		t.Errorf("later the quote is %v", got)
	}
}

func TestTheChanceOfASearchFallsWithItsCostButNeverToNothing(t *testing.T) {
	const draws = 10_000
	for _, c := range []struct {
		price      Price
		cost, want int
	}{{1, 1000, draws}, {3, 100, draws}, {3, 300, 4979}, {3, 1000, 1494}, {maxPrice, 1000, 200}} {
		admitted := 0
		for i := range draws {
			if c.price.Budget(1000, (float64(i)+0.5)/draws) >= c.cost {
				admitted++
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
		w, began := Write{Bytes: bytes, Due: b.now}, b.now
		for verdict = b.Try(b.now, &w, 0.5); verdict == Held; verdict = b.Try(b.now, &w, 0.5) {
			b.feed(wait, ms, RetryAfter)
		}
		return verdict, b.now - began
	}
	b := &bench{now: time.Hour}
	b.feed(300*ms, ms, time.Second)
	if verdict, took := outcome(b, 10_000, 0); verdict != Admitted || took == 0 {
		t.Errorf("after a burst: verdict %d after %v", verdict, took)
	}
	b.feed(time.Second, ms, 5*time.Second)
	for bytes, want := range map[int64]Verdict{400: Refused, loadBytes + 1: Admitted, -1: Admitted} {
		if verdict, took := outcome(b, bytes, time.Second); verdict != want || took != holdTime {
			t.Errorf("%d bytes: verdict %d after %v", bytes, verdict, took)
		}
	}
	for i := range maxHeld + 1 {
		if verdict := b.Try(b.now, &Write{Bytes: 400, Due: b.now}, 0.5); (verdict == Held) != (i < maxHeld) {
			t.Fatalf("write %d of many: verdict %d", i, verdict)
		}
	}
}

func TestThePricesOfOthersHoldWritesOnlyAtANodeWhoseCoresAreContended(t *testing.T) {
	for wait, want := range map[time.Duration]Verdict{ms: Admitted, Target / 2: Held} {
		b := &bench{now: time.Hour}
		b.feed(wait, ms, time.Second)
		if b.Heard(b.now, 1, maxPrice); b.Try(b.now, &Write{Bytes: 400, Due: b.now}, 0.5) != Admitted {
			t.Error("one member's price holds a write")
		}
		if b.Heard(b.now, 2, maxPrice); b.Try(b.now, &Write{Bytes: 400, Due: b.now}, 0.5) != want {
			t.Errorf("with waits of %v, the verdict is not %d", wait, want)
		}
	}
}

func TestASearchThatWaitedIsRefusedInAStandingBacklogButNotAfterAPause(t *testing.T) {
	const waited, left = 200 * ms, 550 * ms
	b := &bench{now: time.Hour}
	b.feed(0, ms, time.Second)
	b.now += waited
	if b.feed(waited, ms, 10*ms); b.TooLate(b.now, waited, 0, left) {
		t.Error("a search that lay through a pause is refused")
	}
	b.now += 100 * ms
	if b.SearchWaited(b.now, waited); !b.TooLate(b.now, waited, 0, left) || !b.Starved(b.now) {
		t.Error("a standing backlog refuses nothing, or is not starvation")
	}
	if b.TooLate(b.now, 0, 0, left) || b.TooLate(b.now, waited, 0, 10*time.Second) {
		t.Error("a search that did not wait, or has time to spare, is refused")
	}
}

func TestAWriteThatWaitedIsHeldOnlyWhereSearchesWaitToo(t *testing.T) {
	b := &bench{now: time.Hour}
	if b.Try(b.now, &Write{Bytes: 400, Due: b.now - time.Second}, 0.5) != Admitted {
		t.Error("a node that only takes writes holds one")
	}
	b.feed(0, ms, time.Second)
	w := Write{Bytes: 400, Due: b.now - 100*ms}
	for i, c := range []struct {
		late time.Duration
		want Verdict
	}{{0, Held}, {100 * ms, Held}, {0, Admitted}} {
		b.feed(0, ms, c.late)
		if got := b.Try(b.now, &w, 0.5); got != c.want {
			t.Errorf("try %d: verdict %d", i, got)
		}
		b.feed(0, ms, RetryAfter)
	}
}
