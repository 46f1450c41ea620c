package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"
)

func TestTheDeadlineRunsWhileASearchLiesInItsSocket(t *testing.T) {
	const deadline = 20 * time.Millisecond
	f := start(t)
	paused := httptest.NewUnstartedServer(f.handler())
	paused.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		time.Sleep(deadline + 3*kernelTick) // the kernel's clock cannot be faked
		return withClient(ctx, conn)
	}
	f.url = "http://" + paused.Listener.Addr().String()
	conn := f.begin(fmt.Sprint("GET /search?deadline_ms=", deadline.Milliseconds()), "Accept: */*")
	paused.Start()
	defer paused.Close()
	if status := f.status(conn); status != http.StatusOK {
		t.Fatal(status)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last.Deadline != 0 {
		t.Errorf("the planner was given %v", f.last.Deadline)
	}
}

// freezing is a socket whose process stands still on its way back from the kernel.
type freezing struct {
	syscall.RawConn
	since time.Time
}

func (f *freezing) SyscallConn() (syscall.RawConn, error) { return f, nil }

func (f *freezing) Control(func(uintptr)) error {
	f.since = time.Now()
	time.Sleep(time.Millisecond)
	return nil
}

func TestAPauseWhileReadingTheArrivalCountsAgainstTheDeadline(t *testing.T) {
	socket := &freezing{}
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), clientKey{}, socket), http.MethodGet, "/search", nil)
	if arrived := arrival(r); arrived.After(socket.since) {
		t.Errorf("the request arrived %v after the pause began", arrived.Sub(socket.since))
	}
}
