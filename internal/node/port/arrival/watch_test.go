package arrival

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWatchSweepsAtOnePaceAndEndsAMinuteAfterTheLastContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watch
		var sweeps atomic.Int64
		for range 3 {
			w.extend(func() { sweeps.Add(1) })
			time.Sleep(watchFor / 2)
		}
		time.Sleep(time.Hour)
		if want := int64(2 * watchFor / watchEvery); sweeps.Load() != want {
			t.Errorf("%d sweeps, not %d", sweeps.Load(), want)
		}
	})
}
