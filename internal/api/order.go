package api

import (
	linked "container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/idset"
)

const (
	// simultaneous is how far apart two requests must arrive for their order to be known.
	// The kernel dates them to 10 ms, and goroutines that start together run in any order.
	simultaneous = 50 * time.Millisecond
	// unreadFor is how long a finished write is remembered for the sake of requests that the node has yet to read.
	unreadFor = 15 * time.Second
	// maxRemembered bounds the ids of finished writes, at 8 bytes each. A write counts for entryCost more.
	maxRemembered = 32 << 20
	entryCost     = 12
)

var errOvertaken = errors.New("one of its records was written by another request while this one was on its way; nothing was written")

// writeOrder makes the writes to each id take effect in the order of their arrival, so that one which
// its client gave up on cannot undo the next. The node does not know who gave up, and need not.
//
// A write takes a place when its request begins to be read, and names its ids once it is read whole.
// Until then it holds up nobody. It then waits for the writes that have named one of its ids
// and are running or arrived earlier. If one that arrived later has gone first, it is refused whole.
//
// Between simultaneous requests the order is unknown. Either may go second, as long as its client is still connected.
type writeOrder struct {
	mu     sync.Mutex
	places linked.List // of *place, in the order taken
	named  []*place    // those that have named their ids and have not finished
	// finished holds, in order, every write that finished after the moment forgotten.
	finished   []finishedWrite
	forgotten  time.Time
	remembered int // the size of finished, as maxRemembered counts it
	recent     recentIDs
}

// place is one request's place in the order.
type place struct {
	order   *writeOrder
	element *linked.Element
	arrived time.Time
	hungUp  func() bool

	// The rest is guarded by order.mu, and set anew for each turn.
	ids     idset.Set
	running bool
	over    chan struct{} // closed when the turn ends or is given up
}

type finishedWrite struct {
	by          *linked.Element // tells a request's own earlier turns from those of others
	arrived, at time.Time
	ids         idset.Set
}

// join gives a request a place, which it must leave.
func (o *writeOrder) join(arrived time.Time, hungUp func() bool) *place {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := &place{order: o, arrived: arrived, hungUp: hungUp}
	p.element = o.places.PushBack(p)
	return p
}

func (p *place) leave() {
	p.order.mu.Lock()
	defer p.order.mu.Unlock()
	p.order.places.Remove(p.element)
	p.element.Value = nil // finished writes keep the element
}

// inTurn calls write while no other request writes any of ids, unless p has been overtaken.
func (p *place) inTurn(ctx context.Context, ids idset.Set, write func() error) error {
	o := p.order
	o.mu.Lock()
	p.ids, p.over = ids, make(chan struct{})
	o.named = append(o.named, p)
	defer p.endTurn()
	if o.recent.add(ids, p.arrived) && !p.arrived.Before(o.forgotten) {
		p.running = true
		o.mu.Unlock()
		return write()
	}
	for ahead := p.aheadLocked(); ahead != nil; ahead = p.aheadLocked() {
		over := ahead.over
		o.mu.Unlock()
		select {
		case <-over:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mu.Lock()
	}
	p.running = !p.overtakenLocked()
	o.mu.Unlock()
	if !p.running {
		return errOvertaken
	}
	return write()
}

// aheadLocked returns a write that p must wait for, or nil. It prefers the last, so that a line wakes one at a time.
func (p *place) aheadLocked() *place {
	for _, other := range slices.Backward(p.order.named) {
		if (other.running || other.arrived.Before(p.arrived)) && other.ids.Overlaps(p.ids) {
			return other
		}
	}
	return nil
}

func (p *place) overtakenLocked() bool {
	if p.arrived.Before(p.order.forgotten) {
		return true
	}
	contested := false
	for _, w := range slices.Backward(p.order.finished) {
		if w.at.Before(p.arrived) {
			break
		}
		if w.by == p.element || !w.ids.Overlaps(p.ids) {
			continue
		}
		if w.arrived.Sub(p.arrived) > simultaneous {
			return true
		}
		contested = true
	}
	return contested && p.hungUp()
}

// endTurn remembers a write that ran, whatever came of it: one that failed may still
// have happened, and a delete that found nothing has told its client so.
func (p *place) endTurn() {
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	o.named = slices.DeleteFunc(o.named, func(other *place) bool { return other == p })
	close(p.over)
	if !p.running {
		o.recent.count(p.ids, -1)
		return
	}
	p.running = false
	done := finishedWrite{p.element, p.arrived, time.Now(), p.ids}
	o.finished, o.recent.finished = append(o.finished, done), append(o.recent.finished, done)
	o.remembered += len(p.ids) + entryCost
	o.forgetLocked()
}

func (o *writeOrder) forgetLocked() {
	oldest, _ := o.places.Front().Value.(*place)
	needed := oldest.arrived.Add(-unreadFor)
	for len(o.finished) > 0 && (o.finished[0].at.Before(needed) || o.remembered > maxRemembered) {
		o.forgotten = o.finished[0].at
		o.remembered -= len(o.finished[0].ids) + entryCost
		o.finished[0] = finishedWrite{}
		o.finished = o.finished[1:]
	}
}
