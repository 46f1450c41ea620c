package sim

import (
	"testing"
	"time"
)

// A request that was made in full outlasts the loss of power. One that was cut short is made again.
func TestAPurgeEndsWheneverThePowerFailsAroundItsRequest(t *testing.T) {
	const steps = 8
	cutShort := 0
	for step := 1; step <= steps; step++ {
		w := NewMirrored(1, 3, func(int) bool { return false })
		head := w.Nodes[0]
		head.GiveShelves(2, 0)
		for _, n := range w.Nodes {
			n.Start()
		}
		w.AwaitReady(time.Minute)
		head.Write(Put("r", "survey", nil, 1))
		w.Advance(time.Minute)
		head.CrashWithin(step, func() { cutShort++ })
		(&faults{World: w}).purgeShelves(head.shelving.shelves[0])
		head.Crash()
		head.Start()
		if w.checkShelves(head.shelving); head.shelving.purgeAfter == 0 || w.Err() != nil {
			t.Error(step, head.shelving.purgeAfter, w.Err())
		}
	}
	if cutShort == 0 || cutShort == steps {
		t.Errorf("%d of %d requests were cut short", cutShort, steps)
	}
}
