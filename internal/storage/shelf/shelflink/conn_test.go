package shelflink

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/storage/shelf"
)

func TestOnlyUnhurriedFramesWaitAndOnlyAfterAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutbox()
		for _, step := range []struct {
			calls []uint64
			wait  time.Duration
		}{{[]uint64{1}, 0}, {[]uint64{3, 5}, shelf.Linger}, {[]uint64{6}, 0}, {[]uint64{7, 8}, 0}} {
			began := time.Now()
			for _, call := range step.calls {
				o.put(call, nil)
				o.send()
			}
			select {
			case <-o.ready:
			case <-o.linger.C:
			}
			o.take(maxQueued)
			if frames := len(o.frames) / headerBytes; frames != len(step.calls) || time.Since(began) != step.wait {
				t.Errorf("%v: %d frames after %v", step.calls, frames, time.Since(began))
			}
		}
	})
}
