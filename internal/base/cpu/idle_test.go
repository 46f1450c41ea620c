package cpu

import (
	"testing"
	"time"
)

func TestWorkPausesOnlyWhileEveryCoreIsBusy(t *testing.T) {
	now, used := time.Now(), time.Duration(0)
	for i, step := range []struct {
		span   time.Duration
		idle   int // cores
		paused bool
	}{{time.Second, 1, false}, {busySpan, 0, true}, {busySpan, 1, true}, {busyPause, 1, false}} {
		now, used = now.Add(step.span), used+step.span*time.Duration(Cores-step.idle)
		if pause := pauseAt(now, func() time.Duration { return used }); pause > 0 != step.paused {
			t.Errorf("step %d: a pause of %v", i, pause)
		}
	}
}
