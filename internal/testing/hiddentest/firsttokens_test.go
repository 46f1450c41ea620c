package hiddentest

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// withoutErrands returns an address that leads to a mirror, for every link but the one that carries tokens, until that is lifted.
func withoutErrands(t *testing.T, mirror string, lifted *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(conn net.Conn) {
		const head = 6 // the preamble, and the header of a TLS record
		defer conn.Close()
		from := bufio.NewReader(conn)
		hello, err := from.Peek(head)
		if err == nil {
			hello, err = from.Peek(head + int(binary.BigEndian.Uint16(hello[head-2:])))
		}
		if err != nil || !lifted.Load() && bytes.Contains(hello, []byte("tidewater-errands")) {
			return
		}
		if to, err := net.Dial("tcp", mirror); err == nil {
			defer to.Close()
			go func() { _, _ = io.Copy(conn, to) }()
			_, _ = io.Copy(to, from)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go pass(conn)
		}
	}()
	return listener.Addr().String()
}

func TestANewMirrorIsReadyOnlyOnceItHasItsNodesTokens(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	settings, err := config.LoadSettings(c.Folder(0))
	check(t, err)
	var lifted atomic.Bool
	_, port, _ := strings.Cut(settings.PeerListen, ":")
	settings.Mirror, settings.PeerListen = withoutErrands(t, settings.Mirror, &lifted), "127.0.0.9:"+port // where the mirror does not dial back
	check(t, config.SaveSettings(c.Folder(0), settings))
	c.Launch(0)
	c.Launch(c.MirrorOf(0))
	mirror := nodeOf(t, c, 0)
	mirror.URL = mirror.MirrorURL
	clustertest.Eventually(t, "the mirror lacks nothing else", func() bool {
		err = client.Client{URL: mirror.URL}.Ready(t.Context())
		return err == nil || strings.Contains(err.Error(), "tokens")
	})
	if status, _ := mirror.call(http.MethodGet, "/debug/pprof/goroutine", mirror.Token, ""); err == nil || status != http.StatusServiceUnavailable {
		t.Fatalf("with no tokens, the mirror gives its node's a %d, and /readyz says %v", status, err)
	}
	lifted.Store(true)
	clustertest.Eventually(t, "the mirror is ready", func() bool { return client.Client{URL: mirror.URL}.Ready(t.Context()) == nil })
	if status, reply := mirror.call(http.MethodGet, "/debug/pprof/goroutine", mirror.Token, ""); status != http.StatusOK {
		t.Errorf("the mirror is ready, and gives its node's token a %d: %s", status, reply)
	}
}
