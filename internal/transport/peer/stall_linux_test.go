package peer

import (
	"testing"

	"tidewater/internal/base/wire"
)

func TestAPeerThatTakesNothingIsDropped(t *testing.T) {
	t.Parallel() // it waits out link.AckTimeout
	a := newAlliance(t, 2)
	node, paused := startTwo(t, a)
	node.reaches(t, paused)
	paused.paused.Lock()
	defer paused.paused.Unlock()
	node.Send(1, wire.ForGossip, nil) // its handler hangs on this
	node.Send(1, wire.ForLayer, make([]byte, 16<<20))
	next(t, node.downs)
	if queued := node.Stats().QueuedBytes; queued != 0 {
		t.Errorf("%d bytes still wait for it", queued)
	}
}
