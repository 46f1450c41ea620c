package ratelimit

import (
	"math"
	"sync"
	"time"
)

// calmReadings of no wait are always counted in, so that a few long waits on a
// quiet node do not pass for congestion, and the mean falls when readings stop.
const calmReadings = 2

// Mean averages recent waits. It is safe for concurrent use.
type Mean struct {
	// Memory is the time in which a reading's weight falls by a factor of e.
	Memory time.Duration

	mu           sync.Mutex
	at           time.Duration
	waits, count float64
}

// Add takes a reading.
func (m *Mean) Add(now, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fade(now)
	m.waits += float64(wait)
	m.count++
}

// At returns the mean.
func (m *Mean) At(now time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fade(now)
	return time.Duration(m.waits / (m.count + calmReadings))
}

func (m *Mean) fade(now time.Duration) {
	keep := math.Exp(float64(min(m.at-now, 0)) / float64(m.Memory))
	m.at, m.waits, m.count = now, m.waits*keep, m.count*keep
}
