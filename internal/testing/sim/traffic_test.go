package sim

import (
	"testing"
	"time"
)

// Two rounds that are sent 5 ms apart are often answered in the other order.
func TestAWriteGoesToAWitnessWhoseReceiptsCrossed(t *testing.T) {
	s := tell(t, "found size=7")
	s.Weather.Jitter = 8 * time.Millisecond
	n := s.Nodes[0]
	for i := range 50 {
		n.Write(Put("a", "erosion", nil, i))
		s.Advance(5 * time.Millisecond)
		n.Write(Put("b", "erosion", nil, i))
		s.Advance(150 * time.Millisecond)
		write := n.Write(Put("c", "erosion", nil, i))
		if s.Advance(time.Second); len(write.traces.holders) != 6 {
			t.Fatalf("write %d was acknowledged with %d witnesses", i, len(write.traces.holders))
		}
	}
}
