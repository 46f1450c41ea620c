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

func TestAServiceThatHasAClientNeedsATokenAtAPrivateNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root to open sockets as a system account")
	}
	t.Parallel()
	const service = 977
	n := startPrivate(t)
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
	want := func(status int, path, token string) {
		t.Helper()
		conn := asService(func() (net.Conn, error) { return net.Dial("tcp", strings.TrimPrefix(n.URL, "http://")) })
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if reply.Body.Close(); reply.StatusCode != status {
			t.Errorf("%s with the token %q: %s", path, token, reply.Status)
		}
	}
	want(http.StatusOK, "/collections", "") // as a nightly job would

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	visitor, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer visitor.Close()
	asService(listener.Accept)
	want(http.StatusForbidden, "/collections", "")
	want(http.StatusOK, "/collections", n.Token)
	want(http.StatusOK, "/metrics", "") // a known issue, since a monitor looks the same
}
