package clock

import (
	"context"
	"time"
)

// Sleep waits for d of real time, and reports false if ctx ends first. Protocol code must not call it.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

var processBegan = time.Now()

// UntilTick returns the time to the next multiple of a period since the process began. Periodic jobs that wait by it share one wake-up.
func UntilTick(period time.Duration) time.Duration {
	return period - (time.Since(processBegan)%period+period)%period
}
