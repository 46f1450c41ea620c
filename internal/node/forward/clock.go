package forward

import (
	"sync"
	"time"

	"tidewater/internal/replication/mirror"
)

const (
	// drift is the least time in which two monotonic clocks differ by one unit. NTP slews each by at most 1 in 2,000.
	drift = 1000
	// A reading that is older than renewAfter is renewed in the background, and one older than staleAfter is not used.
	renewAfter, staleAfter = 100 * time.Millisecond, time.Second
)

// reading is what the other machine's clock showed at some moment before the reply was here.
type reading struct {
	Clock uint64
	Time  time.Duration

	here time.Time
	link uint64
}

// atLeast returns a time that the other clock had reached at a moment of this one.
func (r reading) atLeast(t time.Time) time.Duration {
	since := t.Sub(r.here)
	return r.Time + since - since.Abs()/drift
}

// otherClock is the reading that gives the best bound. It is renewed only while writes are forwarded.
type otherClock struct {
	mu             sync.Mutex
	best           reading
	asked, renewed time.Time
}

func (f *Forwarder) readClock() (reading, error) {
	c := &f.other
	c.mu.Lock()
	best, usable, due := c.best, c.best.link == f.errands.Link() && time.Since(c.renewed) < staleAfter, time.Since(c.asked) > renewAfter
	if due {
		c.asked = time.Now()
	}
	c.mu.Unlock()
	if !usable {
		return f.renewClock()
	}
	if due {
		go f.renewClock() //nolint:errcheck // the next write tries again
	}
	return best, nil
}

func (f *Forwarder) renewClock() (reading, error) {
	r := reading{link: f.errands.Link()}
	if err := f.call(mirror.TellTime, nil, &r); err != nil {
		return r, err
	}
	r.here = time.Now()
	c := &f.other
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.renewed = r.here; r.link != c.best.link || r.Clock != c.best.Clock || r.Time > c.best.atLeast(r.here) {
		c.best = r
	}
	return c.best, nil
}
