// Package lockstep runs the events of many machines in virtual time, on all cores, with the same outcome on any number of them.
//
// Machines affect each other only through events that lie at least some least delay ahead. So within a window of that
// length none depends on another, and each can run its own events by itself. All then wait for the last, and the next window begins.
package lockstep

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Event is something that happens at one machine.
type Event = interface{ Fire() }

// Func is an Event that calls a function.
type Func func()

// Fire implements Event.
func (f Func) Fire() { f() }

// Engine is the timelines of all machines.
type Engine struct {
	Timelines []Timeline

	window, now time.Duration
}

// Timeline is one machine's events. Only its own events may use it, or anyone while the Engine is not running.
type Timeline struct {
	engine *Engine
	now    time.Duration
	events heap
	// order is that of its next event: the machine's number, and then a count. It decides between events of one moment.
	order uint64

	mu    sync.Mutex
	inbox []entry // from other machines
}

// New returns an Engine at time zero, for machines between which nothing is quicker than leastDelay.
func New(machines int, leastDelay time.Duration) *Engine {
	e := &Engine{Timelines: make([]Timeline, machines), window: leastDelay}
	for i := range e.Timelines {
		e.Timelines[i].engine, e.Timelines[i].order = e, uint64(i)<<44
	}
	return e
}

// Now returns the time up to which the Engine has run.
func (e *Engine) Now() time.Duration { return e.now }

// Advance runs all events that are due within d.
func (e *Engine) Advance(d time.Duration) {
	for end := e.now + d; e.now < end; {
		e.now = min(e.now+e.window, end)
		e.Each(func(machine int) { e.Timelines[machine].run(e.now) })
	}
}

// Each calls do for every machine, on all cores.
func (e *Engine) Each(do func(machine int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(e.Timelines)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(e.Timelines); i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

func (t *Timeline) run(end time.Duration) {
	t.mu.Lock()
	for _, e := range t.inbox {
		t.events.push(e)
	}
	clear(t.inbox)
	t.inbox = t.inbox[:0]
	t.mu.Unlock()
	for len(t.events) > 0 && t.events[0].at < end {
		e := t.events.pop()
		t.now = e.at
		e.event.Fire()
	}
	t.now = end
}

// Now returns the machine's time.
func (t *Timeline) Now() time.Duration { return t.now }

// At schedules an event at this machine. One whose time has passed comes next.
func (t *Timeline) At(at time.Duration, e Event) {
	t.order++
	t.events.push(entry{max(at, t.now), t.order, e})
}

// Send schedules an event at another machine. It panics if that is sooner than the least delay allows.
func (t *Timeline) Send(machine int, at time.Duration, e Event) {
	if at < t.now+t.engine.window {
		panic("an event for another machine is due within the least delay")
	}
	to := &t.engine.Timelines[machine]
	t.order++
	to.mu.Lock()
	to.inbox = append(to.inbox, entry{at, t.order, e})
	to.mu.Unlock()
}
