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
