// Package writeorder makes the writes to each record take effect in the order in which they reached the machine.
package writeorder

import (
	linked "container/list"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/clock"
	"tidewater/internal/model/idset"
	"tidewater/internal/node/port/arrival"
)

const (
	// Glance is the longest that the node may have failed to look at a socket, for requests that it found there to count as concurrent.
	Glance = 50 * time.Millisecond
	// unreadFor is how long a finished write is remembered for the sake of requests that the node has yet to read.
	unreadFor = 15 * time.Second
	// maxRemembered bounds the ids of finished writes, at 8 bytes each. A write counts for entryCost more.
	maxRemembered = 32 << 20
	entryCost     = 16
	// rechecks is how often a write asks after its client, since a fence may pass while it does.
	rechecks = 8
)

// ErrOvertaken refuses a write that might undo a later one.
var ErrOvertaken = errors.New("another request may have written or deleted one of its records while this one was on its way; nothing was written")

// Order is the order of one archive's writes. It keeps one that its client gave up on from undoing the next.
// The node does not know who gave up, and need not.
//
// A write takes a place when its head has been read, and names its ids once it is read whole. It gives the requests
// that arrived before it a moment to name theirs. It then waits for the writes that have named one of its ids and
// are running or arrived earlier. If one that may have arrived later has gone first, it is refused whole.
// A write that reads nothing waits only until they are in the store's queue, and may then share their
// sync. Otherwise a client that corrects what it has just written would get one write for each sync.
//
// Concurrent writers send requests whose arrivals overlap, and one of those must go second. It may if it is the last to have
// been seen arriving, its client is still connected, and the node looked away for no more than a glance.
type Order struct {
	mu     sync.Mutex
	places linked.List // of *place, in the order taken
	named  linked.List // of *turn: those that are not over
	turns  uint64      // so far
	// finished holds, in order, the latest turns that ran.
	finished   []*turn
	forgotten  time.Time // all the others arrived by then
	remembered int       // the size of finished, as maxRemembered counts it
	recent     recentTurns
	fence      time.Time // when the latest arrived
	epoch      uint64
}

// New returns an order that refuses whatever arrived before now. The archive's other machine may forward such a request,
// and the writes that an earlier process has put before it are forgotten.
func New() *Order { return &Order{forgotten: time.Now()} }

// Place is one request's place in the order.
type Place struct {
	order   *Order
	element *linked.Element
	arrived arrival.Window
	from    Origin
	hold    func() error // or nil
}

// Origin is the connection that a request came by.
type Origin interface {
	// Serial is the same only for requests of one connection, which are served in order. It may be 0, for unknown.
	Serial() uint64
	// HungUpBy reports whether the client may have hung up by a past time.
	HungUpBy(time.Time) bool
	// Recheck gets later word of a client that this machine cannot see, and reports whether it is connected. It may wait.
	Recheck() bool
	// AwaitEarlier says that the request has named its ids, and waits a moment for those that arrived by a time to do the same.
	AwaitEarlier(time.Time)
	// Contended says that the request shares an id with a write that came by another connection at about the same time.
	Contended()
}

// Unknown is the origin of a request whose connection is not watched.
type Unknown struct{}

// Serial is 0.
func (Unknown) Serial() uint64 { return 0 }

// HungUpBy is false.
func (Unknown) HungUpBy(time.Time) bool { return false }

// Recheck is false.
func (Unknown) Recheck() bool { return false }

// AwaitEarlier returns at once.
func (Unknown) AwaitEarlier(time.Time) {}

// Contended does nothing.
func (Unknown) Contended() {}

// turn is one write of a request, from when it names its ids. The order's lock guards it.
type turn struct {
	by         *linked.Element // tells a request's own earlier turns from those of others
	number     uint64
	connection uint64
	arrived    time.Time // at the latest
	earliest   time.Time
	at         time.Time // when it finished, or zero
	ids        idset.Set
	reads      bool // its ops depend on what is stored
	running    bool
	queued     bool          // no later write can now take effect before it
	changed    chan struct{} // nil, or closed when it is next queued or over
}

// Join gives a request a place, which it must leave.
func (o *Order) Join(arrived arrival.Window, from Origin) *Place {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := &Place{order: o, arrived: arrived, from: from}
	p.element = o.places.PushBack(p)
	return p
}

// Origin returns what the request came by.
func (p *Place) Origin() Origin { return p.from }

// Arrived returns when the request did.
func (p *Place) Arrived() arrival.Window { return p.arrived }

// Hold has the request's writes call wait once they have named their ids, and fail if that does.
func (p *Place) Hold(wait func() error) { p.hold = wait }

// Leave gives up the place.
func (p *Place) Leave() {
	p.order.mu.Lock()
	defer p.order.mu.Unlock()
	p.order.places.Remove(p.element)
	p.element.Value = nil // finished writes keep the element
}

// InTurn calls write after the earlier writes to any of ids, unless p has been overtaken. Later ones wait until
// it returns, or until it calls queued if they read nothing.
func (p *Place) InTurn(ids idset.Set, reads bool, write func(queued func()) error) error {
	o := p.order
	t, named := p.name(ids, reads)
	defer o.end(t, named)
	p.from.AwaitEarlier(t.arrived)
	if p.hold != nil {
		if err := p.hold(); err != nil {
			return err
		}
	}
	found := p.await(t)
	for left := rechecks; found == abandoned && left > 0 && p.from.Recheck(); left-- {
		found = p.await(t)
	}
	if found != alone {
		p.from.Contended()
	}
	if found >= abandoned {
		return ErrOvertaken
	}
	return write(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		t.queued = true
		t.announceLocked()
	})
}

func (p *Place) name(ids idset.Set, reads bool) (*turn, *linked.Element) {
	defer bug.Fatal()
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	o.turns++
	t := &turn{by: p.element, number: o.turns, connection: p.from.Serial(), arrived: p.arrived.Latest, earliest: p.arrived.Earliest, ids: ids, reads: reads}
	oldest, _ := o.places.Front().Value.(*Place)
	o.recent.drop(oldest.arrived.Latest)
	o.recent.add(t)
	return t, o.named.PushBack(t)
}

// standing is what a turn finds of other connections' writes to its ids.
type standing uint8

const (
	alone     standing = iota // none arrived within a Glance of it
	contended                 // some did, and it may run
	abandoned                 // it could run only if its client were known to be connected
	overtaken                 // one that may have arrived later has gone first
)

// await returns once no turn is ahead of t, which then runs unless it is overtaken.
func (p *Place) await(t *turn) standing {
	defer bug.Fatal()
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	for ahead := o.aheadLocked(t); ahead != nil; ahead = o.aheadLocked(t) {
		o.awaitChangeLocked(ahead)
	}
	found := p.standingLocked(t)
	t.running = found < abandoned
	return found
}

// awaitChangeLocked gives up the lock until a turn is next queued or over.
func (o *Order) awaitChangeLocked(t *turn) {
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	changed := t.changed
	o.mu.Unlock()
	<-changed
	o.mu.Lock()
}

// before is the order in which turns that wait together run.
func (t *turn) before(other *turn) bool {
	return t.arrived.Before(other.arrived) || t.arrived.Equal(other.arrived) && t.number < other.number
}

func (t *turn) announceLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// rivalsLocked yields at least the turns that share an id with t, and are not over or have finished since it may have arrived.
func (o *Order) rivalsLocked(t *turn) iter.Seq[*turn] {
	if len(t.ids) <= mostListed && o.recent.dropped.Before(t.earliest) {
		return o.recent.sharing(t.ids)
	}
	return func(yield func(*turn) bool) {
		for e := o.named.Front(); e != nil; e = e.Next() {
			if other, _ := e.Value.(*turn); other != t && other.ids.Overlaps(t.ids) && !yield(other) {
				return
			}
		}
		for _, other := range slices.Backward(o.finished) {
			if other.at.Before(t.earliest) || other.ids.Overlaps(t.ids) && !yield(other) {
				return
			}
		}
	}
}

// aheadLocked returns a turn that t must wait for, or nil. It prefers the last, so that a line wakes one at a time.
func (o *Order) aheadLocked(t *turn) (ahead *turn) {
	for other := range o.rivalsLocked(t) {
		if other.at.IsZero() && (t.reads || !other.queued) && (other.running || other.before(t)) && (ahead == nil || other.number > ahead.number) {
			ahead = other
		}
	}
	return ahead
}

func (p *Place) standingLocked(t *turn) standing {
	if len(t.ids) > 0 && t.earliest.Before(p.order.forgotten) {
		return overtaken
	}
	found, unsure := alone, false
	for other := range p.order.rivalsLocked(t) {
		if other.by == p.element || other.connection == t.connection && t.connection != 0 {
			continue
		}
		if other.arrived.Sub(t.arrived).Abs() < Glance {
			found = contended
		}
		if !other.running || !other.arrived.After(t.earliest) {
			continue
		}
		if other.arrived.After(t.arrived) {
			return overtaken
		}
		unsure = true
	}
	if unsure && clock.Later(p.arrived.Noticed, t.arrived).Sub(t.earliest) > Glance {
		return overtaken
	}
	if len(t.ids) > 0 && p.fencedLocked() || unsure && p.from.HungUpBy(t.arrived) {
		return abandoned
	}
	return found
}

// end remembers a turn that ran, whatever came of it: a write that failed may still
// have happened, and a delete that found nothing has told its client so.
func (o *Order) end(t *turn, named *linked.Element) {
	defer bug.Fatal()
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

func (o *Order) forgetLocked() {
	oldest, _ := o.places.Front().Value.(*Place)
	needed := oldest.arrived.Latest.Add(-unreadFor)
	for len(o.finished) > 0 && (o.finished[0].at.Before(needed) || o.remembered > maxRemembered) {
		o.forgotten = clock.Later(o.forgotten, o.finished[0].arrived)
		o.remembered -= len(o.finished[0].ids) + entryCost
		o.finished[0] = nil
		o.finished = o.finished[1:]
	}
}
