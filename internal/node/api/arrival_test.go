package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/node/core"
	"tidewater/internal/node/port"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// pause points the fixture at a server that reads nothing until wake is called.
func (f *fixture) pause(handler http.Handler) (wake func()) {
	srv := unstarted(f.t, handler, memory.NewBudget(transitBudget))
	f.url = "http://" + srv.Listener.Addr().String()
	return srv.Start
}

func (f *fixture) lastSearch() planner.Request {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.last
}

func (f *fixture) wantTitle(title string) {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if got := f.records["r1"].Text; got != title+" n1" {
		f.t.Errorf("the record says %q", got)
	}
}

func sized(body string) string { return authorised + fmt.Sprint("Content-Length: ", len(body)) }

func wholeRequest(request, body string) string {
	return request + " HTTP/1.1\r\nHost: localhost\r\n" + sized(body) + "\r\n\r\n" + body
}

func statusFrom(t testing.TB, replies *bufio.Reader) int {
	t.Helper()
	reply, err := http.ReadResponse(replies, nil)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

func TestAnUploadThatBeganDuringAPauseDoesNotUndoAWriteThatCameBeforeItsEnd(t *testing.T) {
	f := start(t)
	handler, acknowledged := f.handler(), make(chan struct{})
	wake := f.pause(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Slow") != "" {
			<-acknowledged
		}
		handler.ServeHTTP(w, r)
	}))
	older, newer := titled(1, "older"), titled(1, "newer")
	slow := f.begin(bulk, "Slow: yes\r\n"+sized(older))
	quick := f.begin(bulk, sized(newer))
	f.transmit(quick, newer)
	time.Sleep(2 * writeorder.Glance)
	f.transmit(slow, older)
	wake()
	first := f.status(quick)
	close(acknowledged)
	if second := f.status(slow); first != 200 || second != 503 {
		t.Errorf("got %d and %d", first, second)
	}
	f.wantTitle("newer")
}

func TestAWriteThatBeganJustBeforeAnotherDoesNotUndoIt(t *testing.T) {
	f, older := start(t), titled(1, "older")
	slow := f.begin(bulk, "Expect: 100-continue\r\n"+sized(older))
	f.status(slow)
	f.call(200, bulk, titled(1, "newer"))
	if f.transmit(slow, older); f.status(slow) != 503 {
		t.Error("the older write was not refused")
	}
	f.wantTitle("newer")
}

func TestAPipelinedWriteIsNotDatedByWhatFollowsIt(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, together := range []bool{false, true} {
			f := start(t)
			held, release, handler := make(chan struct{}), make(chan struct{}), f.handler()
			f.beforeWrite = func(ops []store.Op) {
				if ops[0].ID == "r2" {
					close(held)
					<-release
				}
			}
			dial := dialer(t, handler, secure)
			conn, other := dial(), dial()
			first, second := wholeRequest(bulk, feature(2)), wholeRequest(bulk, titled(1, "older"))
			if together {
				first, second = first+second, ""
			}
			f.transmit(conn, first)
			<-held
			f.transmit(conn, second)
			time.Sleep(2 * writeorder.Glance)
			f.transmit(other, wholeRequest(bulk, titled(1, "newer")))
			newer := f.status(other)
			f.transmit(conn, wholeRequest("GET /conformance", ""))
			close(release)
			replies := bufio.NewReader(conn)
			if got := [3]int{newer, statusFrom(t, replies), statusFrom(t, replies)}; got != [3]int{200, 200, 503} {
				t.Errorf("TLS %v, in one packet %v: got %v", secure, together, got)
			}
			f.wantTitle("newer")
		}
	}
}

// dialer serves a handler, and returns a way to connect to it.
func dialer(t *testing.T, handler http.Handler, secure bool) func() net.Conn {
	srv := unstarted(t, handler, memory.NewBudget(transitBudget))
	dial := net.Dial
	if secure {
		srv.StartTLS()
		dial = (&tls.Dialer{Config: srv.Client().Transport.(*http.Transport).TLSClientConfig}).Dial
	} else {
		srv.Start()
	}
	return func() net.Conn {
		conn, err := dial("tcp", srv.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func TestWritesSentAfterEachOthersRepliesAreNeverRefused(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t)
		dial := dialer(t, f.handler(), secure)
		kept := []net.Conn{dial(), dial(), dial()}
		time.Sleep(2 * writeorder.Glance)
		for i := range 40 {
			conn := kept[i%3]
			if i%4 == 3 {
				conn = dial()
			}
			head, body, _ := strings.Cut(wholeRequest(bulk, feature(1)), "{")
			f.transmit(conn, head)
			f.transmit(conn, "{"+body)
			if plain, ok := conn.(*net.TCPConn); ok && i%4 == 3 {
				_ = plain.CloseWrite()
			}
			if status := f.status(conn); status != 200 {
				t.Fatalf("TLS %v: write %d got %d", secure, i, status)
			}
		}
	}
}

func TestAWriteIsNotDatedByTheRequestBeforeItWhoseHandlerLingers(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t)
		handler, release := f.handler(), make(chan struct{})
		dial := dialer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if handler.ServeHTTP(w, r); r.Header.Get("Slow") != "" {
				port.SendSoFar(w, r)
				<-release // as if it had lost its core on sending the reply
			}
		}), secure)
		conn, other := dial(), dial()
		f.transmit(conn, strings.Replace(wholeRequest(bulk, feature(1)), "Host", "Slow: yes\r\nHost", 1))
		f.status(conn)
		f.transmit(other, wholeRequest(bulk, feature(1)))
		f.status(other)
		time.Sleep(2 * writeorder.Glance)
		f.transmit(conn, wholeRequest(bulk, titled(1, "newest")))
		time.Sleep(writeorder.Glance)
		if close(release); f.status(conn) != 200 {
			t.Errorf("TLS %v: the newest write was refused", secure)
		}
	}
}

func TestConcurrentWritersOfOneRecordGetThrough(t *testing.T) {
	const writers, each = 8, 50
	f := start(t)
	dial := dialer(t, f.handler(), false)
	var group sync.WaitGroup
	var refused atomic.Int32
	for range writers {
		conn := dial()
		group.Go(func() {
			for replies, left := bufio.NewReader(conn), each; left > 0; left-- {
				if f.transmit(conn, wholeRequest(bulk, feature(1))); statusFrom(t, replies) != 200 {
					refused.Add(1)
				}
			}
		})
	}
	// A goroutine that starves may be overtaken.
	if group.Wait(); refused.Load() > writers*each/10 {
		t.Errorf("%d of %d were refused", refused.Load(), writers*each)
	}
}

func TestTheTimeThatAClientTakesIsNoWaitForTheNode(t *testing.T) {
	t.Parallel()
	const slow = ask.DefaultDeadline
	f := start(t)
	conn := f.begin("POST /search", sized("{}"))
	time.Sleep(slow)
	f.transmit(conn, "{}")
	if status, asked := f.status(conn), f.lastSearch(); status != 200 || asked.Waited >= slow || asked.Deadline == 0 {
		t.Errorf("after a slow body: %d, a wait of %v, and %v left", status, asked.Waited, asked.Deadline)
	}

	f.beforeWrite = func([]store.Op) { time.Sleep(slow) }
	f.transmit(conn, wholeRequest(bulk, feature(1))+wholeRequest("GET /search", ""))
	replies := bufio.NewReader(conn)
	statusFrom(t, replies)
	if status, asked := statusFrom(t, replies), f.lastSearch(); status != 200 || asked.Waited >= slow {
		t.Errorf("behind another request: %d, and a wait of %v", status, asked.Waited)
	}
}

// patient is a node whose writes wait a moment, as for witnesses, unless their context ends.
type patient struct{ *fakeNode }

func (n patient) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	if !clock.Sleep(ctx, 100*time.Millisecond) {
		return core.Ack{}, ctx.Err()
	}
	return n.fakeNode.Write(ctx, ops)
}

func TestAWriteGoesOnWaitingWhenItsClientStopsSending(t *testing.T) {
	f := start(t)
	conn := dialer(t, Handler(f.cfg, patient{f.fakeNode}, slog.New(slog.DiscardHandler)), false)()
	f.transmit(conn, wholeRequest(bulk, feature(1)))
	_ = conn.(*net.TCPConn).CloseWrite()
	if status := f.status(conn); status != 200 {
		t.Error(status)
	}
}

func TestAnEarlyErrorReachesAClientThatIsClosingAndStillSends(t *testing.T) {
	const pieces, size = 10, 10_000
	f := start(t)
	conn := f.begin(bulk, fmt.Sprint("Connection: close\r\nContent-Length: ", pieces*size))
	for range pieces {
		time.Sleep(5 * time.Millisecond)
		f.transmit(conn, strings.Repeat(" ", size))
	}
	if status := f.status(conn); status != http.StatusUnauthorized {
		t.Error(status)
	}
}
