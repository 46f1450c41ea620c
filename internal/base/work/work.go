// Package work bounds the time that a long computation takes.
package work

import "time"

// Meter is told of work as it is done, or just before, in units of about 10 ns: one edge of a polygon compared, or one
// word of a text looked at. Once it has said stop it must always say so, and the computation's result means nothing.
// A nil Meter never stops.
type Meter func(units int) (stop bool)

// Stops tells m of some work, and reports whether to give up.
func (m Meter) Stops(units int) bool { return m != nil && m(units) }

// Within runs do on another goroutine, and waits for it no longer than limit. It is for work that cannot be stopped.
// If it reports false, do may still be running, and the caller must not touch what do uses.
func Within(limit time.Duration, do func()) (finished bool) {
	done, timer := make(chan struct{}), time.NewTimer(limit)
	defer timer.Stop()
	go func() {
		defer close(done)
		do()
	}()
	select {
	case <-done:
		return true
	case <-timer.C:
		return false
	}
}
