package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/search/planner"
)

func TestTheDeadlineRunsWhileASearchLiesInItsSocket(t *testing.T) {
	const deadline = 20 * time.Millisecond
	f := start(t)
	wake := f.pause(f.handler())
	conn := f.begin(fmt.Sprint("GET /search?deadline_ms=", deadline.Milliseconds()), "Accept: */*")
	time.Sleep(deadline + 3*kernelTick) // the kernel's clock cannot be faked
	wake()
	if status := f.status(conn); status != http.StatusOK {
		t.Fatal(status)
	}
	if asked := f.lastSearch(); asked.Deadline != 0 || asked.Waited < deadline {
		t.Errorf("the planner was given %v, after a wait of %v", asked.Deadline, asked.Waited)
	}
}

func TestAPauseWhileReadingTheArrivalCountsAgainstTheDeadline(t *testing.T) {
	for _, quiet := range []time.Duration{0, time.Microsecond} {
		var in inbound
		var paused time.Time
		arrived := in.dateLocked(func() socketState { // the process stands still on its way back from the kernel
			paused = time.Now()
			time.Sleep(time.Millisecond)
			return socketState{quiet: quiet}
		}, 1, time.Time{})
		if at := later(arrived.latest, in.last); at.After(paused) {
			t.Errorf("the request arrived %v after the pause began", at.Sub(paused))
		}
	}
}

func TestOnlyASearchThatAWriteHasLeftNoTimeGetsItsDeadlineAnew(t *testing.T) {
	const deadline = time.Hour
	ago := func(minutes float64) time.Time { return time.Now().Add(-time.Duration(minutes) * time.Minute) }
	for _, c := range []struct{ whole, wrote, left float64 }{
		{whole: 90, wrote: 10, left: 50}, {whole: 50, wrote: 10, left: 10}, {whole: 90, wrote: 40, left: 0}, {whole: 90, wrote: 100, left: 0},
	} {
		req := planner.Request{Deadline: deadline}
		countFrom(receipt{whole: ago(c.whole), wrote: ago(c.wrote)}, &req)
		if req.Deadline.Round(time.Minute).Minutes() != c.left {
			t.Errorf("%v minutes after it came, and %v after a write, a search has %v", c.whole, c.wrote, req.Deadline)
		}
	}
}
