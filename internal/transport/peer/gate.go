package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/transport/link"
)

const (
	maxHandshakes = 128
	// Each step of a handshake waits for a CPU about as long as a timer is late. A gate's width times that lateness is at most its
	// budget, though one may always pass.
	// A dial waits for free, while its acceptor's wait counts towards link.HandshakeTimeout, so acceptors get more.
	dialBudget, acceptBudget = 200 * time.Millisecond, 6400 * time.Millisecond
	// assumedLateness holds until a timer has shown better, and longestLateness keeps one pause from narrowing a gate for long.
	assumedLateness, longestLateness = 200 * time.Millisecond, 400 * time.Millisecond
	// A busy gate sets a timer for a nap, again and again.
	nap = 5 * time.Millisecond
)

// gate bounds the handshakes under way in one direction, so that those that have begun end in time. It narrows while this
// process waits for a CPU: members that start together on one machine would otherwise all time out together, for good.
//
// A handshake goes on without its place after link.WorkingTime, so that paused peers and idle strangers block
// nobody. That time is counted in naps, since on a starved machine a sound peer is slow too.
type gate struct {
	budget time.Duration
	// after is time.AfterFunc, but tells f how late it is.
	after func(d time.Duration, f func(late time.Duration))

	mu       sync.Mutex
	inside   []*place // the oldest first
	waiting  []*place // the next first
	napping  bool
	naps     int
	lateness time.Duration
}

type place struct {
	given chan struct{}
	since int // the nap in which it began to wait, and then that in which it was given
}

func newGate(budget time.Duration) *gate {
	return &gate{budget: budget, lateness: assumedLateness, after: func(d time.Duration, f func(time.Duration)) {
		due := time.Now().Add(d)
		time.AfterFunc(d, func() { f(time.Since(due)) })
	}}
}

// enter waits for a place. ok is false if ctx ends first.
func (g *gate) enter(ctx context.Context) (leave func(), ok bool) {
	p := g.join()
	select {
	case <-p.given:
		return func() { g.leave(p) }, true
	case <-ctx.Done():
		g.leave(p)
		return nil, false
	}
}

// join shuffles those that come within one nap. Members that each went through the roster in order would all dial the same one at once.
func (g *gate) join() *place {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.napping {
		g.lateness = max(g.lateness, assumedLateness)
	}
	p := &place{given: make(chan struct{}), since: g.naps}
	first, _ := slices.BinarySearchFunc(g.waiting, g.naps, func(p *place, nap int) int { return p.since - nap })
	g.waiting = slices.Insert(g.waiting, first+rand.N(len(g.waiting)-first+1), p)
	g.admitLocked()
	return p
}

func (g *gate) leave(p *place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	same := func(other *place) bool { return other == p }
	g.inside, g.waiting = slices.DeleteFunc(g.inside, same), slices.DeleteFunc(g.waiting, same)
	g.admitLocked()
}

func (g *gate) admitLocked() {
	for width := min(max(int(g.budget/max(g.lateness, time.Millisecond)), 1), maxHandshakes); len(g.waiting) > 0 && len(g.inside) < width; {
		p := g.waiting[0]
		p.since, g.inside, g.waiting = g.naps, append(g.inside, p), slices.Delete(g.waiting, 0, 1)
		close(p.given)
	}
	if busy := len(g.waiting) > 0 || len(g.inside) > int(g.budget/assumedLateness); busy && !g.napping {
		g.napping = true
		g.after(nap, g.wake)
	}
}

func (g *gate) wake(late time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.napping, g.naps, g.lateness = false, g.naps+1, min(max(late, g.lateness*3/4), longestLateness)
	g.inside = slices.DeleteFunc(g.inside, func(p *place) bool { return g.naps-p.since >= int(link.WorkingTime/nap) })
	g.admitLocked()
}

// turn is the right to compute a step of a handshake.
type turn struct {
	place   chan struct{}
	giveWay func()
}

func (t *turn) take() {
	if t.place <- struct{}{}; t.giveWay != nil {
		t.giveWay()
	}
}

func (t *turn) leave() { <-t.place }
