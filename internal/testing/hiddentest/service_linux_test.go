package hiddentest

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// serviceAt plays a system account beside a node. It can send that a request, and take a client from one address at another.
func serviceAt(t *testing.T, url string) (want func(status int, path, token string), accept func(from, at string)) {
	t.Helper()
	const service = 977
	// asService returns a connection that belongs to that account.
	asService := func(open func() (net.Conn, error)) net.Conn {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		check(t, unix.Setfsuid(service))
		conn, err := open()
		check(t, unix.Setfsuid(0))
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	want = func(status int, path, token string) {
		t.Helper()
		conn := asService(func() (net.Conn, error) { return net.Dial("tcp", strings.TrimPrefix(url, "http://")) })
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if reply.Body.Close(); reply.StatusCode != status {
			t.Errorf("%s with the token %q: %s", path, token, reply.Status)
		}
	}
	return want, func(from, at string) {
		listener, err := net.Listen("tcp", at+":0")
		check(t, err)
		t.Cleanup(func() { listener.Close() })
		client, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.ParseIP(from)}, listener.Addr().(*net.TCPAddr))
		check(t, err)
		t.Cleanup(func() { client.Close() })
		asService(listener.Accept)
	}
}

func TestAServiceThatHasAClientNeedsATokenAtAPrivateNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root to open sockets as a system account")
	}
	t.Parallel()
	n := startPrivate(t)
	want, accept := serviceAt(t, n.URL)
	want(http.StatusOK, "/collections", "") // as a nightly job would
	accept("127.0.0.1", "127.0.0.1")
	want(http.StatusForbidden, "/collections", "")
	want(http.StatusOK, "/collections", n.Token)
	want(http.StatusOK, "/metrics", "") // as a monitor with a dashboard beside it would
}

func TestAServiceThatHasAVisitorNeedsATokenForMetrics(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	n := startPrivate(t)
	want, accept := serviceAt(t, n.URL)
	accept(ownAddress, ownAddress)
	want(http.StatusOK, "/metrics", "")
	accept(visitorsAddress, ownAddress)
	want(http.StatusForbidden, "/metrics", "")
	want(http.StatusOK, "/metrics", n.Token)
}
