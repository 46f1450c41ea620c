package port

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/transport/ask"
)

func TestALongSearchEndsIfItsClientLeavesButNotIfItOnlyStopsSending(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{true, false} {
		b, running, abandoned := asleep(t), make(chan struct{}), make(chan bool, 1)
		conn := join(t, b)
		wake(t, b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			wanted, done := WhileWanted(r, ask.MaxDeadline)
			close(running)
			work := 10 * resetPoll
			if leaves {
				work = ask.MaxDeadline
			}
			select {
			case <-wanted.Done():
			case <-time.After(work):
			}
			abandoned <- wanted.Err() != nil
			done()
			_, _ = io.WriteString(w, "page")
		}))
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if <-running; leaves {
			_ = conn.Close()
		} else {
			_ = conn.CloseWrite()
		}
		if got := <-abandoned; got != leaves {
			t.Fatalf("the conn left: %v; the search ended early: %v", leaves, got)
		}
		if leaves {
			continue
		}
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(reply.Body); reply.Proto != "HTTP/1.1" || string(body) != "page" {
			t.Errorf("%s: %s", reply.Proto, body)
		}
		_ = reply.Body.Close()
	}
}
