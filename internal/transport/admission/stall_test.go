package admission

import (
	"testing"
	"time"
)

func TestABacklogHasNoPriceUnlessItLasts(t *testing.T) {
	b := newBench(1000)
	// refusals follows an ask that has found nothing before it with a backlog of some length.
	refusals := func(length time.Duration) (n int) {
		b.AdmitAsk(b.now, 0, Delay{Clear: true}, 1)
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
	}
	if n := refusals(1500 * ms); n != 50 {
		t.Errorf("%d asks were refused in a backlog that lasted", n)
	}
	if n := refusals(800 * ms); n < 70 {
		t.Errorf("only %d asks were refused in an overload whose queue had once been empty", n)
	}
	if b.now += overloadMemory; refusals(800*ms) > 0 {
		t.Error("the overload is not forgotten")
	}
}
