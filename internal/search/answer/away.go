package answer

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/storage/shelf"
)

// An ask that waits for shelves must not keep a worker from the others. So in an archive that has shelves, each ask
// runs on a goroutine of its own, and its worker stays only until it first waits. The ask is then away: the queue is done with it.

// maxAway bounds the asks that are away. It is a second's worth for the busiest head.
const maxAway = 4096

// trip is one ask on its own goroutine.
type trip struct {
	away atomic.Bool
	// left gets what Serve returns, once the worker is free.
	left chan bool
}

// awayAsks is the asks that are away, so that they can still be cancelled.
type awayAsks struct {
	mu   sync.Mutex
	jobs map[askName]*job
}

func (w *awayAsks) add(j *job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.jobs == nil {
		w.jobs = map[askName]*job{}
	}
	if w.jobs[askName{j.From, j.ID}] = j; len(w.jobs) > maxAway {
		j.Cancel()
	}
}

// take returns nil for an ask that is not away.
func (w *awayAsks) take(name askName) *job {
	w.mu.Lock()
	defer w.mu.Unlock()
	j := w.jobs[name]
	delete(w.jobs, name)
	return j
}

// serveApart is the rest of Serve for an ask that may need shelves.
func (a *Answerer) serveApart(j *job, start time.Duration) (more bool) {
	t := &trip{left: make(chan bool, 1)}
	a.cfg.Go(func() {
		if again := a.serve(j, start, t); t.away.Load() {
			a.away.take(askName{j.From, j.ID})
		} else {
			t.left <- a.queue.Done(a.cfg.Clock().Mono, j, again)
		}
	})
	return <-t.left
}

// patience returns how an ask waits for the store. Its trip may be nil.
func (a *Answerer) patience(j *job, start time.Duration, t *trip) shelf.Patience {
	if t == nil {
		return shelf.Patience{Stop: func() bool { return a.stops(j, start) }, Within: j.Deadline - start}
	}
	stop := func() bool {
		if t.away.Load() {
			return j.Cancelled() || a.cfg.Clock().Mono >= j.Deadline
		}
		return a.stops(j, start)
	}
	return shelf.Patience{Stop: stop, Within: j.Deadline - start, Bid: j.Work.Bid, Idle: func() {
		if !t.away.Swap(true) {
			a.away.add(j)
			t.left <- a.queue.Done(a.cfg.Clock().Mono, j, false)
		}
	}}
}
