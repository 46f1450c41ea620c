package api

import (
	linked "container/list"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/idset"
)

const (
	// simultaneous is how far apart two requests must arrive for their order to be known.
	// The kernel dates them to 10 ms, and goroutines that start together run in any order.
	simultaneous = 50 * time.Millisecond
	// datedLate is how much earlier than its date a request may have arrived: the kernel's step, and as much again that we allow it.
	datedLate = 20 * time.Millisecond
	// unreadFor is how long a finished write is remembered for the sake of requests that the node has yet to read.
	unreadFor = 15 * time.Second
	// maxRemembered bounds the ids of finished writes, at 8 bytes each. A write counts for entryCost more.
	maxRemembered = 32 << 20
	entryCost     = 16
)

var errOvertaken = errors.New("one of its records was written by another request while this one was on its way; nothing was written")

// writeOrder makes the writes to each id take effect in the order of their arrival, so that one which
// its client gave up on cannot undo the next. The node does not know who gave up, and need not.
//
// A write takes a place when its request begins to be read, and names its ids once it is read whole.
// Until then it holds up nobody. It then waits for the writes that have named one of its ids
// and are running or arrived earlier. If one that arrived later has gone first, it is refused whole.
// A write that reads nothing waits only until they are in the store's queue, and may then share their
// sync. Otherwise a client that corrects what it has just written would get one write for each sync.
//
// Between simultaneous requests the order is unknown. Either may go second, as long as its client is still connected.
type writeOrder struct {
	mu     sync.Mutex
	places linked.List // of *place, in the order taken
	named  linked.List // of *turn: those that are not over
	turns  uint64      // so far
	// finished holds, in order, every turn that ran and finished after the moment forgotten.
	finished   []*turn
	forgotten  time.Time
	remembered int // the size of finished, as maxRemembered counts it
	recent     recentTurns
}

// place is one request's place in the order.
type place struct {
	order   *writeOrder
	element *linked.Element
	arrived time.Time
	hungUp  func() bool
}

// turn is one write of a request, from when it names its ids. The order's lock guards it.
type turn struct {
	by          *linked.Element // tells a request's own earlier turns from those of others
	number      uint64
	arrived, at time.Time // at is when it finished, or zero
	ids         idset.Set
	reads       bool // its ops depend on what is stored
	running     bool
	queued      bool          // no later write can now take effect before it
	changed     chan struct{} // nil, or closed when it is next queued or over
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

// inTurn calls write after the earlier writes to any of ids, unless p has been overtaken. Later ones wait until
// it returns, or until it calls queued if they read nothing.
func (p *place) inTurn(ctx context.Context, ids idset.Set, reads bool, write func(queued func()) error) error {
	o := p.order
	o.mu.Lock()
	o.turns++
	t := &turn{by: p.element, number: o.turns, arrived: p.arrived, ids: ids, reads: reads}
	oldest, _ := o.places.Front().Value.(*place)
	o.recent.drop(oldest.arrived)
	o.recent.add(t)
	defer o.end(t, o.named.PushBack(t))
	for ahead := o.aheadLocked(t); ahead != nil; ahead = o.aheadLocked(t) {
		if ahead.changed == nil {
			ahead.changed = make(chan struct{})
		}
		changed := ahead.changed
		o.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mu.Lock()
	}
	t.running = !p.overtakenLocked(t)
	o.mu.Unlock()
	if !t.running {
		return errOvertaken
	}
	return write(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		t.queued = true
		t.announceLocked()
	})
}

// earliest returns the first moment at which t's request may have arrived.
func (t *turn) earliest() time.Time { return t.arrived.Add(-datedLate) }

func (t *turn) announceLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// rivalsLocked yields at least the turns that share an id with t, and are not over or have finished since it may have arrived.
func (o *writeOrder) rivalsLocked(t *turn) iter.Seq[*turn] {
	if len(t.ids) <= mostListed && o.recent.dropped.Before(t.earliest()) {
		return o.recent.sharing(t.ids)
	}
	return func(yield func(*turn) bool) {
		for e := o.named.Front(); e != nil; e = e.Next() {
			if other, _ := e.Value.(*turn); other != t && other.ids.Overlaps(t.ids) && !yield(other) {
				return
			}
		}
		for _, other := range slices.Backward(o.finished) {
			if other.at.Before(t.earliest()) || other.ids.Overlaps(t.ids) && !yield(other) {
				return
			}
		}
	}
}

// aheadLocked returns a turn that t must wait for, or nil. It prefers the last, so that a line wakes one at a time.
func (o *writeOrder) aheadLocked(t *turn) (ahead *turn) {
	for other := range o.rivalsLocked(t) {
		if other.at.IsZero() && (t.reads || !other.queued) && (other.running || other.arrived.Before(t.arrived)) && (ahead == nil || other.number > ahead.number) {
			ahead = other
		}
	}
	return ahead
}

func (p *place) overtakenLocked(t *turn) bool {
	if p.arrived.Before(p.order.forgotten) {
		return true
	}
	contested := false
	for other := range p.order.rivalsLocked(t) {
		if underWay := other.queued && other.at.IsZero(); !underWay && other.at.Before(t.earliest()) || other.by == p.element {
			continue
		}
		if other.arrived.Sub(p.arrived) > simultaneous {
			return true
		}
		contested = true
	}
	return contested && p.hungUp()
}

// end remembers a turn that ran, whatever came of it: a write that failed may still
// have happened, and a delete that found nothing has told its client so.
func (o *writeOrder) end(t *turn, named *linked.Element) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.named.Remove(named)
	t.announceLocked()
	if !t.running {
		o.recent.remove(t)
		return
	}
	t.at = time.Now()
	o.finished, o.recent.finished = append(o.finished, t), append(o.recent.finished, t)
	o.remembered += len(t.ids) + entryCost
	o.forgetLocked()
}

func (o *writeOrder) forgetLocked() {
	oldest, _ := o.places.Front().Value.(*place)
	needed := oldest.arrived.Add(-unreadFor)
	for len(o.finished) > 0 && (o.finished[0].at.Before(needed) || o.remembered > maxRemembered) {
		o.forgotten = o.finished[0].at
		o.remembered -= len(o.finished[0].ids) + entryCost
		o.finished[0] = nil
		o.finished = o.finished[1:]
	}
}
