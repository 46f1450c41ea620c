package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"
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
