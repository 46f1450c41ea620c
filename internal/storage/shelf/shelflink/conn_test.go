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
		}{{[]uint64{1}, 0}, {[]uint64{3, 5}, shelf.CallLinger}, {[]uint64{6}, 0}, {[]uint64{7, 8}, 0}} {
			began := time.Now()
			for _, call := range step.calls {
				o.putCall(call, nil)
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

func TestAReplyWaitsOnlyForOtherUnhurriedCalls(t *testing.T) {
	open := openCalls{cancels: map[uint64]func(){}}
	for _, call := range []uint64{1, 2, 3, 3, 4, 5} {
		open.add(call)
	}
	for _, step := range []struct {
		call uint64
		wait time.Duration
	}{{2, 0}, {3, shelf.ReplyLinger}, {3, shelf.ReplyLinger}, {5, shelf.ReplyLinger}, {1, 0}, {4, 0}} {
		if _, wait := open.end(step.call); wait != step.wait {
			t.Errorf("the reply to %d waits for %v", step.call, wait)
		}
	}
}
