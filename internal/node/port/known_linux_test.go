package port

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
)

// This is expected to fail.
func TestKnownHangUpWhenMemoryIsShort(t *testing.T) {
	search := func(budget *memory.Budget) error {
		l, srv := asleep(t), NewServer(http.NotFoundHandler(), budget, slog.New(slog.DiscardHandler))
		defer srv.Close()
		go func() { _ = srv.Serve(l) }()
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err = io.WriteString(conn, "GET /search?q="+strings.Repeat("a", memory.Allowance)+" HTTP/1.1\r\nHost: localhost\r\n\r\n"); err == nil {
			_, err = readReply(bufio.NewReader(conn))
		}
		return err
	}
	if ample, short := search(memory.NewBudget(1<<20)), search(memory.NewBudget(0)); ample != nil || short == nil {
		t.Fatalf("wanted no reply only when memory is short, as docs/known-issues.md says, and got %v and %v", ample, short)
	}
	t.Log("fails as expected")
}
