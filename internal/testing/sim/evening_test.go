package sim

import (
	"testing"
	"time"
)

// Five of six can bear one more loss, so that set keeps its size, and with it all that it bears.
func TestWitnessesShrinkOnlyOnceTheyCouldBearNoMoreLoss(t *testing.T) {
	s := tell(t, "found size=7")
	for i, want := range []int{6, 4, 3, 3, 3} {
		s.Nodes[6-i].Kill()
		s.Advance(90 * time.Second)
		if got := len(s.Nodes[0].process.witnesses()); got != want || s.Err() != nil {
			t.Fatalf("with %d off the node has %d witnesses: %v", i+1, got, s.Err())
		}
	}
}
