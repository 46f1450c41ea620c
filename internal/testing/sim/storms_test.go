package sim

import (
	"strings"
	"testing"
	"time"
)

// No quiet time before a storm makes up for it.
func TestAStormEndsARun(t *testing.T) {
	for name, every := range map[string]time.Duration{"a spin": 0, "a poll": time.Millisecond} {
		w := New(1, 8)
		w.maxExcess = maxSmallExcess
		for _, n := range w.Nodes {
			n.Start()
		}
		if w.Advance(30 * time.Minute); w.Err() != nil {
			t.Fatal(w.Err())
		}
		events := 0
		var storm func()
		storm = func() { events++; w.after(every, nil, storm) }
		storm()
		if w.Advance(2 * time.Minute); w.Err() == nil || !strings.Contains(w.Err().Error(), "a storm") || events > 100_000 {
			t.Errorf("%s of %d events: %v", name, events, w.Err())
		}
	}
}
