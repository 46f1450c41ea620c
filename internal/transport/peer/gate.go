package peer

import (
	"context"
	"time"
)

const (
	maxHandshakes = 128
	// A handshake that outlasts gateHold is waiting rather than working. It goes
	// on without its place, so that paused peers and idle strangers block nobody.
	gateHold = 250 * time.Millisecond
)

// gate caps the handshakes that run at once in one direction.
type gate chan struct{}

func newGate() gate { return make(gate, maxHandshakes) }

// enter waits for a place. ok is false if ctx ends first.
func (g gate) enter(ctx context.Context) (leave func(), ok bool) {
	select {
	case g <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	expiry := time.AfterFunc(gateHold, func() { <-g })
	return func() {
		if expiry.Stop() {
			<-g
		}
	}, true
}

// turn is the right to compute a step of a handshake.
type turn struct {
	place   chan struct{}
	giveWay func()
}

func (t *turn) take() {
	if t.place <- struct{}{}; t.giveWay != nil {
		t.giveWay()
	}
}

func (t *turn) leave() { <-t.place }
