// Package clock gives protocol code its time, so that a simulation can supply its own.
package clock

import "time"

// Instant is one reading of both of a machine's clocks.
type Instant struct {
	// Wall is microseconds since 1970. It may be wrong, and may jump.
	Wall int64
	// Mono is the time since this process started. It never goes back, and it
	// runs on while the process is paused. It means nothing to another process.
	Mono time.Duration
}

// Add returns the instant d later by both clocks.
func (i Instant) Add(d time.Duration) Instant {
	return Instant{Wall: i.Wall + d.Microseconds(), Mono: i.Mono + d}
}

// Age returns the time since earlier, by whichever clock makes it longer.
// A wrong clock can therefore make a thing look older, but never younger.
func (i Instant) Age(earlier Instant) time.Duration {
	// Capped so that a wild wall clock cannot overflow into a small age.
	const century = int64(100 * 365 * 24 * time.Hour / time.Microsecond)
	wall := min(max(i.Wall-max(earlier.Wall, -century), 0), century)
	return max(time.Duration(wall)*time.Microsecond, i.Mono-earlier.Mono)
}

// Clock reads the time.
type Clock func() Instant

// System returns the machine's clock.
func System() Clock {
	start := time.Now()
	return func() Instant {
		now := time.Now()
		return Instant{Wall: now.UnixMicro(), Mono: now.Sub(start)}
	}
}
