package answer

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/ask"
)

func TestADeleteOfAnyIDWaitsForEverySearch(t *testing.T) {
	var a Answerer
	ids := []uint64{hashID("gone")}
	a.handouts.hand(ids, 1, 0, &job{Deadline: time.Second})
	if wait := a.Deleted(clock.Instant{}, 2, AnyID); wait != time.Second+ask.Hold {
		t.Errorf("it waits %v", wait)
	}
	if a.handouts.hand(ids, 1, 0, &job{Deadline: time.Second}) || !a.handouts.hand(ids, 2, 0, &job{Deadline: time.Second}) {
		t.Error("a search must read again if, and only if, it read before the delete")
	}
}
