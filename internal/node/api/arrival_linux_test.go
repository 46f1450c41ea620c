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
