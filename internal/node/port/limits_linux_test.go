package port

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/base/memory"
)

// serveWith returns a function that sends a request by a new connection.
func serveWith(t *testing.T, adjust func(*http.Server), handler http.HandlerFunc) func(path string) *bufio.Reader {
	l, srv := asleep(t), NewServer(handler, memory.NewBudget(1<<20), slog.New(slog.DiscardHandler))
	adjust(srv)
	t.Cleanup(func() { _ = srv.Close() })
	go func() { _ = srv.Serve(l) }()
	return func(path string) *bufio.Reader {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			_ = conn.SetDeadline(time.Now().Add(time.Minute))
			_, err = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		}
		if err != nil {
			t.Fatal(err)
		}
		return bufio.NewReader(conn)
	}
}

func readReply(from *bufio.Reader) (int64, error) {
	reply, err := http.ReadResponse(from, nil)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	return io.Copy(io.Discard, reply.Body)
}

func TestTheIdlestConnectionMakesRoomAndABusyOneDoesNot(t *testing.T) {
	t.Parallel()
	begun, finish, idle := make(chan struct{}), make(chan struct{}), make(chan struct{}, 3)
	get := serveWith(t, func(srv *http.Server) {
		closeIdlest(srv, 2)
		note := srv.ConnState
		srv.ConnState = func(conn net.Conn, state http.ConnState) {
			if note(conn, state); state == http.StateIdle {
				idle <- struct{}{}
			}
		}
	}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(begun)
			<-finish
		}
	})
	answered := func(conn *bufio.Reader) *bufio.Reader {
		if _, err := readReply(conn); err != nil {
			t.Fatal(err)
		}
		return conn
	}
	busy := get("/slow")
	<-begun
	idlest := answered(get("/"))
	<-idle // the server counts it as idle only some time after its reply has left
	answered(get("/"))
	if _, err := io.ReadAll(idlest); err != nil {
		t.Errorf("the idlest connection: %v", err)
	}
	close(finish)
	answered(busy)
}

func TestAReplyThatKeepsMovingOutlastsTheTimeoutUnlessItIsCutOff(t *testing.T) {
	t.Parallel()
	const timeout, pieces = 4 * time.Second, 5
	get := serveWith(t, func(srv *http.Server) { srv.WriteTimeout = timeout }, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/cut" {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout / 4))
		}
		for range pieces {
			time.Sleep(timeout / 4)
			_, _ = w.Write(make([]byte, pieceSize))
		}
	})
	cut := make(chan error)
	go func(conn *bufio.Reader) {
		_, err := readReply(conn)
		cut <- err
	}(get("/cut"))
	if n, err := readReply(get("/")); <-cut == nil || err != nil || n != pieces*pieceSize {
		t.Errorf("%d bytes came: %v; or the reply that was cut off came whole", n, err)
	}
}
