package peer

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/transport/link"
)

// patienceStep is short enough that a starved process's wait for a CPU outweighs it.
const patienceStep = 200 * time.Millisecond

// patientTimer does not count the time by which this process's timers are late. Where it waits for a CPU, its own
// steps of a handshake are slow, and so are those of its neighbours. To give up would only lose their work.
type patientTimer struct {
	ring func()

	mu    sync.Mutex
	timer link.Timer
	left  time.Duration // zero once it has rung or been stopped
}

func afterPatience(h link.Host, d time.Duration, ring func()) *patientTimer {
	t := &patientTimer{ring: ring, left: max(d, patienceStep)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = h.AfterFunc(patienceStep, t.step)
	return t
}

func (t *patientTimer) step() {
	t.mu.Lock()
	due := t.left > 0 && t.left <= patienceStep
	if t.left = max(t.left-patienceStep, 0); t.left > 0 {
		t.timer.Reset(patienceStep)
	}
	if t.mu.Unlock(); due {
		t.ring()
	}
}

func (t *patientTimer) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.left = 0
	t.timer.Stop()
}

// handshakeContext ends after link.HandshakeTimeout on a patientTimer.
func (m *Mesh) handshakeContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	t := afterPatience(host{m}, link.HandshakeTimeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		t.stop()
		cancel(nil)
	}
}

// awaitGreetings is link.Config.AwaitGreetings. If TLS took long, that may have been for want of a CPU, so some time is always left.
func (m *Mesh) awaitGreetings(left time.Duration, giveUp func()) (stop func()) {
	return afterPatience(host{m}, max(left, link.HandshakeTimeout/2), giveUp).stop
}
