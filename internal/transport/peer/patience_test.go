package peer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/transport/link"
)

// starvedHost has timers that are all late by so much.
type starvedHost struct {
	link.Host
	late time.Duration
}

type lateTimer struct {
	*time.Timer
	late time.Duration
}

func (h starvedHost) AfterFunc(d time.Duration, f func()) link.Timer {
	return lateTimer{time.AfterFunc(d+h.late, f), h.late}
}

func (t lateTimer) Reset(d time.Duration) bool { return t.Timer.Reset(d + t.late) }

func TestAHandshakesTimeDoesNotRunWhileItsProcessWaitsForACPU(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: link.HandshakeTimeout, 3 * patienceStep: 4 * link.HandshakeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var rings atomic.Int32
			afterPatience(starvedHost{late: late}, link.HandshakeTimeout, func() { rings.Add(1) })
			stopped := afterPatience(starvedHost{late: late}, link.HandshakeTimeout, func() { t.Error("a stopped timer rang") })
			if time.Sleep(want - time.Millisecond); rings.Load() != 0 {
				t.Errorf("with timers %v late, it rang before %v", late, want)
			}
			stopped.stop()
			if time.Sleep(2 * time.Millisecond); rings.Load() != 1 {
				t.Errorf("with timers %v late, it had rung %d times after %v", late, rings.Load(), want)
			}
		})
	}
}
