package permit

import (
	"testing"
	"time"

	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
)

func TestOnlyASearchThatAWriteHasLeftNoTimeGetsItsDeadlineAnew(t *testing.T) {
	const deadline = time.Hour
	ago := func(minutes float64) time.Time { return time.Now().Add(-time.Duration(minutes) * time.Minute) }
	for _, c := range []struct{ whole, wrote, left float64 }{
		{whole: 90, wrote: 10, left: 50}, {whole: 50, wrote: 10, left: 10}, {whole: 90, wrote: 40, left: 0}, {whole: 90, wrote: 100, left: 0},
	} {
		req := planner.Request{Deadline: deadline}
		countFrom(arrival.Receipt{Whole: ago(c.whole), Wrote: ago(c.wrote)}, &req)
		if req.Deadline.Round(time.Minute).Minutes() != c.left {
			t.Errorf("%v minutes after it came, and %v after a write, a search has %v", c.whole, c.wrote, req.Deadline)
		}
	}
}

// An owner that restarts holds deletes back for heldOverRestart. A search that took all of that would have its reply reset.
func TestTheLongestSearchOfARemoteClientLeavesItsReplyTimeToArrive(t *testing.T) {
	req := planner.Request{Deadline: ask.MaxDeadline}
	(&Lease{far: new(delivery.Writer)}).Start(arrival.Receipt{Whole: time.Now()}, &req)
	if left := heldOverRestart - req.Deadline; left < 2*time.Second {
		t.Errorf("the reply has %v", left)
	}
}
