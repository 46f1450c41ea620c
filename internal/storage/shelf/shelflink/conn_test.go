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

func TestAQuickCallIsUnhurriedOnlyAmongOthers(t *testing.T) {
	l := &line{out: newOutbox(), open: map[uint64]func([]byte, error){}}
	send := func(lane shelf.Lane) uint64 {
		call, _ := l.send([]byte{1}, lane, func([]byte, error) {}, 0)
		return call
	}
	first, second, third, file := send(shelf.Quick), send(shelf.Quick), send(shelf.Quick), send(shelf.Bulk)
	for _, call := range []uint64{first, second, third} {
		l.take(call)
	}
	if isUnhurried(second) || !isUnhurried(third) || isUnhurried(file) || isUnhurried(send(shelf.Quick)) {
		t.Errorf("the calls are %d, %d, %d, %d and %d", first, second, third, file, l.last)
	}
}
