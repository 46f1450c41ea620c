package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"tidewater/internal/storage/shelf"
)

// The code of shelves waits, where the rest is stepped. It runs in routines: each is a coroutine that goes on until it waits
// for a signal, and is resumed by an event of its process. So still only one thing happens at a time.

// routines is a world's coroutines.
type routines struct {
	all     []*routine
	running *routine // nil while an event runs plain code
	// atOnce says that a signal resumes its waiter inside Notify. Plain code cannot wait, so its calls of shelves take no time.
	atOnce bool
}

type routine struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// worldEnded is the panic that unwinds a routine.
type worldEnded struct{}

// Go implements shelf.Host.
func (p *process) Go(do func()) {
	w, r := p.node.world, new(routine)
	r.next, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			w.routines.all = slices.DeleteFunc(w.routines.all, func(other *routine) bool { return other == r })
			if cause := recover(); cause != nil && cause != (worldEnded{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // the coroutine's stack would be lost
			}
		}()
		r.yield = yield
		do()
	})
	w.routines.all = append(w.routines.all, r)
	w.routines.resume(r)
}

func (rs *routines) resume(r *routine) {
	outer := rs.running
	rs.running = r
	r.next()
	rs.running = outer
}

// endRoutines frees the routines of a world that is over. What they do as they unwind is not judged.
func (w *World) endRoutines() {
	verdict := w.violation
	for len(w.routines.all) > 0 {
		w.routines.running = w.routines.all[0]
		w.routines.running.stop()
	}
	w.violation = verdict
}

// Now implements shelf.Host.
func (p *process) Now() time.Duration { return p.clock().Mono }

// NewSignal implements shelf.Host.
func (p *process) NewSignal() shelf.Signal { return &signal{process: p} }

type signal struct {
	*process
	set     bool
	waiters []*waiter
}

type waiter struct {
	*routine
	notified bool
}

func (s *signal) Notify() {
	if len(s.waiters) == 0 {
		s.set = true
		return
	}
	w, first := s.node.world, s.waiters[0]
	if s.waiters, first.notified = s.waiters[1:], true; w.routines.atOnce {
		w.routines.resume(first.routine)
	} else {
		w.after(w.upTo(taskDelay/8), s.process, func() { w.routines.resume(first.routine) })
	}
}

func (s *signal) Wait(d time.Duration) bool {
	if s.set {
		s.set = false
		return true
	}
	w := s.node.world
	this := &waiter{routine: w.routines.running}
	s.waiters = append(s.waiters, this)
	w.after(max(d, time.Microsecond), s.process, func() {
		if at := slices.Index(s.waiters, this); at >= 0 {
			s.waiters = slices.Delete(s.waiters, at, at+1)
			w.routines.resume(this.routine)
		}
	})
	if !this.yield(struct{}{}) {
		panic(worldEnded{})
	}
	return this.notified
}
