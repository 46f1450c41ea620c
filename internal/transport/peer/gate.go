package peer

import (
	"context"
	"time"

	"tidewater/internal/transport/link"
)

const maxHandshakes = 128

// gate caps the handshakes that run at once in one direction. One that outlasts link.WorkingTime
// goes on without its place, so that paused peers and idle strangers block nobody.
type gate chan struct{}

func newGate() gate { return make(gate, maxHandshakes) }

// enter waits for a place. ok is false if ctx ends first.
func (g gate) enter(ctx context.Context) (leave func(), ok bool) {
	select {
	case g <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	expiry := time.AfterFunc(link.WorkingTime, func() { <-g })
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
