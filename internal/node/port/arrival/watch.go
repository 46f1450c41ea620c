package arrival

import (
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/tuning"
)

// For watchFor after writers have contended, the sockets are swept every watchEvery.
const watchEvery, watchFor = 20 * time.Millisecond, time.Minute

// watch sweeps a listener's connections by a timer, so that no request's earliest arrival is long ago.
//
// The order of writes is safe without it: it refuses a write that may have lain unseen while a later one to its record
// went first. But the kernel dates only the last of the packets that wait in a socket, so a request of several packets on
// an idle connection looks like that whenever it comes together with a rival. The watch spares such writers their refusals.
// It costs 50 wake-ups a second, so it runs only where writers contend for a record (journal/write-order.md).
type watch struct {
	mu      sync.Mutex
	until   time.Time
	running bool
}

// extend calls sweep every watchEvery, for watchFor from now.
func (w *watch) extend(sweep func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.until = time.Now().Add(watchFor); !w.running {
		w.running = true
		w.scheduleLocked(sweep)
	}
}

func (w *watch) scheduleLocked(sweep func()) {
	tuning.AfterAbout(watchEvery, func() {
		sweep()
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.running = time.Now().Before(w.until); w.running {
			w.scheduleLocked(sweep)
		}
	})
}

// sweepUnlessJustSwept looks at the listener's queue and at every connection, unless a write has just done so.
func (l *Listener) sweepUnlessJustSwept() {
	if now := time.Now(); l.sockets.AllEmpty() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.empty, l.allEmpty = clock.Later(l.empty, now), now
		return
	}
	l.unaccepted()
	l.sweepSince(time.Now().Add(-watchEvery/2), 0)
}

// seenEmpty returns when the watch last found all sockets empty, if a connection was among them by then, and otherwise zero.
func (l *Listener) seenEmpty(c *Conn) (at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.allEmpty.After(c.joined) {
		at = l.allEmpty
	}
	return at
}
