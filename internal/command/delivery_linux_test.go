package command

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/lossy"
	"tidewater/internal/transport/ask"
)

// farClient is on another address than the node's, and can lose all that is sent to it.
type farClient struct {
	*net.TCPConn
	t *testing.T
}

func dialFromAfar(t *testing.T, n cluster.Node) farClient {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 99, 0, 1)}}).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.URL, "http://"))
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return farClient{conn.(*net.TCPConn), t}
}

func (c farClient) control(do func(fd int) error) {
	raw, err := c.SyscallConn()
	check(c.t, err)
	check(c.t, raw.Control(func(fd uintptr) { err = do(int(fd)) }))
	check(c.t, err)
}

// deafen drops every packet but those of a bare header, so that the client's own request is still acknowledged.
func (c farClient) deafen() (hear func()) {
	const longestHeader = 60
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: longestHeader, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K}, {Code: unix.BPF_RET | unix.BPF_K, K: longestHeader},
	}
	lossy.Filter(c.t, c.TCPConn, filter...)
	return func() {
		c.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// arrived returns what the client's machine has received, without waiting or taking it.
func (c farClient) arrived() (text string) {
	c.control(func(fd int) error {
		b := make([]byte, 1<<16)
		n, _, _ := unix.Recvfrom(fd, b, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		text = string(b[:max(n, 0)])
		return nil
	})
	return text
}

func (c farClient) hasDropped() bool {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	c.control(func(fd int) error {
		_, _, failed := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if failed != 0 {
			return failed
		}
		return nil
	})
	return info[unix.SK_MEMINFO_DROPS] > 0
}

func (c farClient) send(request, token, body string) {
	_, err := fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", request, token, len(body), body)
	check(c.t, err)
}

// lostFor is past the hold of a search. TCP repeats a packet after 0.2, 0.6, 1.4 and 3 s.
const lostFor = 2500 * time.Millisecond

// patient gives a search time to spare on a busy machine, and a hold that still ends before lostFor.
const patient = "?deadline_ms=2000"

// wantBeforeItsDelete sends a request whose reply is lost for a while, calls meanwhile, and deletes the record that the reply has.
func wantBeforeItsDelete(t *testing.T, owner *ledger, at cluster.Node, id, request, body string, meanwhile func()) (took time.Duration) {
	c := dialFromAfar(t, at)
	hear := c.deafen()
	c.send(request, at.Token, body)
	clustertest.Eventually(t, "the reply is on its way", c.hasDropped)
	meanwhile()
	began, lost := time.Now(), time.AfterFunc(lostFor, hear)
	defer lost.Stop()
	if status := owner.item(http.MethodDelete, id); status != http.StatusNoContent {
		t.Fatalf("the delete got %d", status)
	}
	if text := c.arrived(); !strings.Contains(text, `"`+id+`"`) {
		t.Errorf("%s: when the delete was acknowledged, the client had only %q", request, text)
	}
	return time.Since(began)
}

func TestADeleteWaitsUntilAClientOnAnotherMachineHasItsRecord(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	owner, items := newLedger(t, c.Nodes[0]), "/collections/a0000/items/"
	owner.write("r", 7)
	var all sync.WaitGroup
	for i, r := range []struct {
		node          int
		request, body string
	}{
		{1, "GET " + items + "r0" + patient, ""},
		{0, "GET /search" + patient + "&ids=r1", ""},
		{0, "PATCH " + items + "r2", "{}"},
		{0, "POST /collections/a0000/list", `{"search":{"ids":["r3"]}}`},
	} {
		all.Go(func() {
			t.Run(r.request, func(t *testing.T) {
				if took := wantBeforeItsDelete(t, owner, c.Nodes[r.node], fmt.Sprint("r", i), r.request, r.body, func() {}); took >= ask.Linger {
					t.Errorf("the delete took %v, though the client had the record long before", took)
				}
			})
		})
	}
	all.Wait()

	t.Run("from the mirror", func(t *testing.T) {
		clustertest.Eventually(t, "the mirror is named", func() bool {
			return gjson.Get(clustertest.TextAt(c.Nodes[1].URL+"/network"), "members.0.mirror.named").Bool()
		})
		c.Pause(0)
		clustertest.Eventually(t, "the mirror answers", func() bool { return strings.Contains(clustertest.TextAt(c.Nodes[1].URL+items+"r4"), "erosion") })
		if took := wantBeforeItsDelete(t, owner, c.Nodes[1], "r4", "GET "+items+"r4"+patient, "", func() { c.Resume(0) }); took >= ask.Linger {
			t.Errorf("the delete took %v, though the client had the record long before", took)
		}
	})
	t.Run("while the planner is paused", func(t *testing.T) {
		defer c.Resume(1)
		wantBeforeItsDelete(t, owner, c.Nodes[1], "r5", "GET "+items+"r5"+patient, "", func() { c.Pause(1) })
	})
}

func TestA503DoesNotWaitForAClientOnAnotherMachine(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	at, items := c.Nodes[0], "/collections/a0000/items/"
	owner := newLedger(t, at)
	owner.write("r", 3)
	owner.delete("r2") // which waits out the start
	echoed := time.Now()
	for _, id := range []string{"r0", "r1"} {
		deaf := dialFromAfar(t, at)
		deaf.deafen()
		deaf.send("PATCH "+items+id, at.Token, "{}")
		clustertest.Eventually(t, "the echo is on its way", deaf.hasDropped)
	}
	status := func(method, path, body string, ifMatch ...string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, at.URL+path, strings.NewReader(body))
		check(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + at.Token}, "If-Match": ifMatch}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
	c.Pause(1)
	c.Pause(2)
	began := time.Now()
	wantRefused := func(what string, got int) {
		if took := time.Since(began); got != http.StatusServiceUnavailable || took > ask.Linger*2/3 {
			t.Errorf("the %s got %d after %v", what, got, took)
		}
	}
	var both sync.WaitGroup
	both.Go(func() { wantRefused("patch", status(http.MethodPatch, items+"r0", "{}", `"stale"`)) })
	both.Go(func() { wantRefused("delete", status(http.MethodDelete, items+"r1", "")) })
	both.Wait()
	c.Resume(1)
	c.Resume(2)
	clustertest.Eventually(t, "earlier deletes are acknowledged", func() bool {
		return status(http.MethodPost, "/collections/a0000/delete", `{"records":[]}`) == http.StatusOK
	})
	if took := time.Since(echoed); took < ask.Linger {
		t.Errorf("the delete was acknowledged after %v, with the record still on its way", took)
	}
}
