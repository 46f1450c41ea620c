// Package clock gives protocol code its time, so that a simulation can supply its own.
package clock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Instant is one reading of both of a machine's clocks.
type Instant struct {
	// Wall is microseconds since 1970. It may be wrong, and may jump.
	Wall int64
	// Mono is the time since this process started. It never goes back, and it
	// runs on while the process is paused or its machine suspended. It means nothing to another process.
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
	return countingSleep(func() Instant {
		now := time.Now()
		return Instant{Wall: now.UnixMicro(), Mono: now.Sub(start)}
	}, suspended)
}

// countingSleep adds to a monotonic clock the time for which its machine has been suspended. Reading that takes system calls,
// so it is read only when the wall clock has jumped, as it does at each waking.
func countingSleep(awake Clock, suspended func() time.Duration) Clock {
	const jump = 10 * time.Millisecond
	type reading struct {
		at    Instant
		slept time.Duration
	}
	var last atomic.Pointer[reading]
	last.Store(&reading{at: awake()})
	before := suspended()
	return func() Instant {
		now, r := awake(), last.Load()
		if drift := time.Duration(now.Wall-r.at.Wall)*time.Microsecond - (now.Mono - r.at.Mono); drift.Abs() > jump {
			next := &reading{now, r.slept}
			if slept := suspended() - before; slept > r.slept+jump {
				next.slept = slept
			}
			last.CompareAndSwap(r, next)
			r = last.Load()
		}
		now.Mono += r.slept
		return now
	}
}

// suspended returns how long the machine has been suspended since it booted, or a little less.
func suspended() time.Duration {
	var all, awake unix.Timespec
	_, _ = unix.ClockGettime(sinceBoot, &all), unix.ClockGettime(awakeSinceBoot, &awake) // they fail only for an unknown clock
	return time.Duration(all.Nano() - awake.Nano())
}
