package core

import (
	"testing"
	"time"
)

func TestAMirrorRestsOnlyWhileItNeedsNoView(t *testing.T) {
	var r rest
	for i, step := range []struct {
		followed uint64
		rests    bool
	}{{0, false}, {0, false}, {1, false}, {1, true}, {3, false}, {3, true}, {0, false}, {3, false}, {3, true}} {
		if r.review(time.Duration(i)*catchUpTime, step.followed) != step.rests {
			t.Errorf("step %d: %+v", i, step)
		}
	}
	if now := 8*catchUpTime + time.Second; r.wake(now) || r.review(now+time.Minute, 3) || !r.wake(now+time.Minute) {
		t.Error("a search after a rest must be refused, and wake the mirror for the next")
	}
}
