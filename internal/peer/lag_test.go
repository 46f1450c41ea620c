package peer

import (
	"runtime"
	"testing"
	"time"

	"tidewater/internal/wire"
)

func TestLagFollowsSustainedWaitsAndForgetsThem(t *testing.T) {
	var l lag
	now := int64(1e15)
	l.add(now, now-60e6)
	if got := l.mean(now + 250e3); got > 70*time.Millisecond {
		t.Errorf("a moment after one long pause: %v", got)
	}
	for range 400 {
		now += 5e3
		l.add(now, now-100e3)
	}
	if got := l.mean(now); got < 90*time.Millisecond || got > 100*time.Millisecond {
		t.Errorf("after two seconds of 100 ms waits: %v", got)
	}
	if got := l.mean(now + 2e6); got > time.Millisecond {
		t.Errorf("two quiet seconds later: %v", got)
	}
}

func TestKernelStampsArrivals(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux stamps a stream's data")
	}
	a := newAlliance(t, 2)
	from, to := start(t, a, 0), start(t, a, 1)
	eventually(t, "a wait is measured", func() bool {
		from.Send(1, wire.Ask, nil)
		next(t, to.inbox)
		return to.Lag() > 0
	})
}
