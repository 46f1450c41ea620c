package peer

import (
	"math"
	"sync"
	"time"
)

const (
	// lagMemory is the time over which waits are averaged.
	lagMemory = 250 * time.Millisecond
	// maxWait caps one reading, so that a pause of the process is soon forgotten.
	maxWait = 400 * time.Millisecond
	// calmReadings of no wait are always counted in, so that a few slow reads
	// on a quiet node do not pass for congestion.
	calmReadings = 2
)

// lag averages how long arrived data waits in its socket. That wait is the one
// measure of overload that needs no traffic and does not depend on round trips:
// it grows when the process is short of CPU, whoever is using it.
type lag struct {
	mu           sync.Mutex
	at           int64 // microseconds since 1970, as the kernel stamps data
	waits, count float64
}

func (l *lag) add(now, arrived int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade(now)
	l.waits += float64(min(max(now-arrived, 0), maxWait.Microseconds()))
	l.count++
}

func (l *lag) mean(now int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade(now)
	return time.Duration(l.waits/(l.count+calmReadings)) * time.Microsecond
}

func (l *lag) fade(now int64) {
	keep := math.Exp(float64(min(l.at-now, 0)) / float64(lagMemory.Microseconds()))
	l.at, l.waits, l.count = now, l.waits*keep, l.count*keep
}

// Lag returns how long messages have lately waited for this process to read them.
func (m *Mesh) Lag() time.Duration { return m.lag.mean(time.Now().UnixMicro()) }
