package api

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/writeorder"
)

// corked is a connection that keeps what is written until it is next read.
type corked struct {
	net.Conn
	kept []byte
}

func (c *corked) Write(p []byte) (int, error) {
	c.kept = append(c.kept, p...)
	return len(p), nil
}

func (c *corked) Read(p []byte) (int, error) {
	c.sendAllBut(0)
	return c.Conn.Read(p)
}

func (c *corked) sendAllBut(n int) {
	_, _ = c.Conn.Write(c.kept[:len(c.kept)-n]) // the next read fails too
	c.kept = c.kept[len(c.kept)-n:]
}

// corkedDialer is dialer for a connection over a corked line.
func corkedDialer(t *testing.T, handler http.Handler, secure bool) func() (net.Conn, *corked) {
	srv := unstarted(t, handler, memory.NewBudget(transitBudget))
	if secure {
		srv.StartTLS()
	} else {
		srv.Start()
	}
	return func() (net.Conn, *corked) {
		plain, err := net.Dial("tcp", srv.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = plain.Close() })
		line := &corked{Conn: plain}
		if !secure {
			return line, line
		}
		return tls.Client(line, &tls.Config{InsecureSkipVerify: true}), line //nolint:gosec // the test's own server
	}
}

// wantOvertaken writes a record by a new connection, and then lets the rest of an older write of it through.
func (f *fixture) wantOvertaken(conn net.Conn, dial func() (net.Conn, *corked), behindARequest bool) {
	time.Sleep(2 * writeorder.Glance)
	other, _ := dial()
	f.transmit(other, wholeRequest(bulk, titled(1, "newer")))
	newer, replies := f.status(other), bufio.NewReader(conn)
	if behindARequest {
		statusFrom(f.t, replies)
	}
	if older := statusFrom(f.t, replies); newer != 200 || older != 503 {
		f.t.Errorf("%T, behind a request %v: the newer write got %d, and the older %d", conn, behindARequest, newer, older)
	}
	f.wantTitle("newer")
}

func TestAWriteWhoseTLSRecordWasReadInPartKeepsItsDate(t *testing.T) {
	for _, behindARequest := range []bool{false, true} {
		f := start(t)
		dial := corkedDialer(t, f.handler(), true)
		conn, line := dial()
		if behindARequest {
			f.transmit(conn, wholeRequest("GET /conformance", ""))
		}
		f.transmit(conn, wholeRequest(bulk, titled(1, "older")))
		line.sendAllBut(20)
		f.wantOvertaken(conn, dial, behindARequest)
	}
}

func TestAWriteWhoseHeadWasReadInPartKeepsItsDate(t *testing.T) {
	for _, c := range []struct{ secure, behindARequest bool }{{false, true}, {true, true}, {true, false}} {
		f := start(t)
		dial := corkedDialer(t, f.handler(), c.secure)
		conn, line := dial()
		if c.behindARequest {
			f.transmit(conn, wholeRequest("GET /conformance", ""))
		}
		older := wholeRequest(bulk, titled(1, "older"))
		f.transmit(conn, older[:50])
		line.sendAllBut(0)
		f.transmit(conn, older[50:])
		f.wantOvertaken(conn, dial, c.behindARequest)
	}
}
