package peer

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/transport/link"
)

// handGate is a gate whose naps the test ends.
type handGate struct {
	*gate
	timer func(late time.Duration)
}

func newHandGate(budget time.Duration, comers int) (*handGate, []*place) {
	g := &handGate{gate: newGate(budget)}
	g.after = func(_ time.Duration, f func(time.Duration)) { g.timer = f }
	return g, g.come(comers)
}

func (g *handGate) come(n int) (places []*place) {
	for range n {
		places = append(places, g.join())
	}
	return places
}

// pass lets time go by, in which each timer is late by so much.
func (g *handGate) pass(d, late time.Duration) {
	for ; d >= nap+late && g.timer != nil; d -= nap + late {
		ring := g.timer
		g.timer = nil
		ring(late)
	}
}

func begun(places []*place) (n int) {
	for _, p := range places {
		select {
		case <-p.given:
			n++
		default:
		}
	}
	return n
}

func (g *gate) count() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.inside) + len(g.waiting)
}

func TestAStarvedProcessBeginsFewHandshakesUntilThoseEnd(t *testing.T) {
	for late, width := range map[time.Duration]int{50 * time.Millisecond: 4, 200 * time.Millisecond: 1, time.Second: 1} {
		g, all := newHandGate(dialBudget, 1000)
		if g.pass(40*(nap+late), late); begun(all) != width {
			t.Fatalf("with timers %v late, %d handshakes began before any ended", late, begun(all))
		}
		if g.leave(all[0]); begun(all) != width+1 {
			t.Errorf("with timers %v late, %d had begun once one ended", late, begun(all))
		}
	}
}

func TestPeersThatNeverAnswerHoldUpNobodyOnAnIdleMachine(t *testing.T) {
	g, all := newHandGate(dialBudget, 1000)
	if g.pass(link.WorkingTime/2, 0); begun(all) != maxHandshakes {
		t.Errorf("at first %d began", begun(all))
	}
	if g.pass(10*link.WorkingTime, 0); begun(all) != len(all) || g.timer != nil {
		t.Errorf("later %d had begun, and napping is %v", begun(all), g.timer != nil)
	}
	if burst := g.come(100); begun(burst) > 1 {
		t.Errorf("%d of the next burst began before the machine was timed again", begun(burst))
	}
}

func TestAGateTakesOlderBurstsFirstAndEachInAnOrderOfItsOwn(t *testing.T) {
	g, older := newHandGate(dialBudget, 100)
	g.pass(2*time.Second, time.Second)
	newer := g.come(100)
	if slices.Equal(g.waiting[:99], older[1:]) {
		t.Error("a burst kept its order")
	}
	for begun(older) < len(older) {
		if begun(newer) > 0 {
			t.Fatalf("a newer one passed %d", len(older)-begun(older))
		}
		g.leave(g.inside[0])
	}
}
