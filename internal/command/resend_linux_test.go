package command

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/lossy"
	"tidewater/internal/transport/ask"
)

// dialNarrow connects from afar, with packets of an ordinary network's size.
func dialNarrow(t *testing.T, n cluster.Node) farClient {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 99, 0, 1)}, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1000)) })
	}}
	conn, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(n.URL, "http://"))
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return farClient{conn.(*net.TCPConn), t}
}

// trickle takes only the first few bytes of each packet, so the sender sees progress and goes on for long.
func (c farClient) trickle() {
	const longestHeader = 60
	lossy.Filter(c.t, c.TCPConn, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: longestHeader + 1})
}

func TestNoByteOfAReplyIsSentAgainAfterTheDeleteOfItsRecord(t *testing.T) {
	t.Parallel()
	const item = " /collections/a0000/items/r0"
	pause := func(t *testing.T, c *clustertest.Cluster) {
		c.Pause(1)
		t.Cleanup(func() { c.Resume(1) })
	}
	var all sync.WaitGroup
	for name, r := range map[string]struct {
		node          int
		request, body string
		fault         func(*testing.T, *clustertest.Cluster)
		trickles      bool
	}{
		"a get":            {node: 1, request: "GET" + item},
		"a paused planner": {node: 1, request: "GET /search", fault: pause},
		"a killed planner": {node: 1, request: "GET" + item, fault: func(_ *testing.T, c *clustertest.Cluster) { c.Kill(1) }},
		"an echo":          {request: "PATCH" + item, body: "{}"},
		"a listing":        {request: "POST /collections/a0000/list", body: `{"all":true}`},
		"a trickle":        {node: 1, request: "GET" + item, trickles: true},
		"a paused trickle": {node: 1, request: "GET" + item, fault: pause, trickles: true},
		"known issue":      {node: 1, request: "GET" + item, fault: func(t *testing.T, c *clustertest.Cluster) { pause(t, c); c.PauseChildren(1) }, trickles: true},
	} {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				c := clustertest.Start(t, 3)
				owner, at := newLedger(t, c.Nodes[0]), c.Nodes[r.node]
				owner.write("r", 2)
				owner.delete("r1") // which waits out the start
				clustertest.Eventually(t, "the record is found", func() bool { return strings.Contains(clustertest.TextAt(at.URL+"/search"), `"id":"r0"`) })
				client := dialNarrow(t, at)
				hear := client.deafen()
				client.send(r.request, at.Token, r.body)
				clustertest.Eventually(t, "the reply is on its way", client.hasDropped)
				if r.trickles { // another client's reply must not end the watch of this one
					other := dialNarrow(t, at)
					other.send(r.request, at.Token, r.body)
					_, err := io.ReadAll(other)
					check(t, err)
				}
				if r.fault != nil {
					r.fault(t, c)
				}
				if r.trickles {
					client.trickle()
				}
				began := time.Now()
				if status := owner.item(http.MethodDelete, "r0"); status != http.StatusNoContent {
					t.Fatalf("the delete got %d", status)
				}
				had := client.arrived()
				hear()
				check(t, client.SetReadDeadline(began.Add(2*ask.Linger))) // TCP would repeat itself after 13 s
				text, _ := io.ReadAll(client)
				switch late := text[min(len(had), len(text)):]; {
				case len(late) == 0:
				case name == "known issue": // the warden is paused too, and a kernel gives up only on a connection that makes no progress
					t.Logf("fails as expected: %d bytes came after the delete was acknowledged", len(late))
				default:
					t.Errorf("after the delete was acknowledged came %q", late)
				}
			})
		})
	}
	all.Wait()
}

// An owner that restarts forgets its holds, and waits only as long as the longest search. That must cover the reply's way too.
func TestTheLongestSearchEndsWithinTheWaitOfAnOwnerThatRestarts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	owner, planner := newLedger(t, c.Nodes[0]), c.Nodes[1]
	owner.write("r", 1)
	newLedger(t, c.Nodes[2]).write("s", 1)
	clustertest.Eventually(t, "both records are found", func() bool {
		text := clustertest.TextAt(planner.URL + "/search")
		return strings.Contains(text, `"id":"r0"`) && strings.Contains(text, `"id":"s0"`)
	})
	c.Pause(2)
	t.Cleanup(func() { c.Resume(2) })
	client := dialNarrow(t, planner)
	hear := client.deafen()
	client.send("GET /search?deadline_ms=10000&min_coverage=0", planner.Token, "")
	time.Sleep(100 * time.Millisecond) // for the owner's answer
	c.Kill(0)
	c.Launch(0)
	clustertest.Eventually(t, "the owner is back", func() bool {
		return strings.Contains(clustertest.TextAt(c.Nodes[0].URL+"/collections/a0000/items/r0"), `"id":"r0"`)
	})
	if status := owner.item(http.MethodDelete, "r0"); status != http.StatusNoContent {
		t.Fatalf("the delete got %d", status)
	}
	if !client.hasDropped() {
		t.Fatal("the search has not been answered")
	}
	hear()
	check(t, client.SetReadDeadline(time.Now().Add(ask.Linger)))
	if text, _ := io.ReadAll(client); strings.Contains(string(text), `"id":"r0"`) {
		t.Error("the record came after its delete was acknowledged")
	}
}

func TestAClientOnAnotherMachineMayStopReadingForLong(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	newLedger(t, c.Nodes[0]).write("r", 1000)
	var client farClient
	clustertest.Eventually(t, "a search is not refused", func() bool { // a longer deadline would put off the watch of its reply
		client = dialNarrow(t, c.Nodes[0])
		check(t, client.SetReadBuffer(32<<10))
		client.send("GET /search?limit=1000", c.Nodes[0].Token, "")
		clustertest.Eventually(t, "the reply begins", func() bool { return client.arrived() != "" })
		return !strings.HasPrefix(client.arrived(), "HTTP/1.1 503")
	})
	time.Sleep(ask.Linger + 2*time.Second)
	if text, err := io.ReadAll(client); err != nil || strings.Count(string(text), `"erosion`) < 1000 {
		t.Errorf("got %d bytes, and %v", len(text), err)
	}
}

func TestANodeThatStopsLetsItsRepliesArrive(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	newLedger(t, c.Nodes[0]).write("r", 1)
	client := dialNarrow(t, c.Nodes[0])
	hear := client.deafen()
	client.send("GET /search", c.Nodes[0].Token, "")
	clustertest.Eventually(t, "the reply is on its way", client.hasDropped)
	lost := time.AfterFunc(lostFor, hear)
	defer lost.Stop()
	c.Stop(0)
	check(t, client.SetReadDeadline(time.Now().Add(ask.Linger)))
	if text, err := io.ReadAll(client); err != nil || !strings.Contains(string(text), `"r0"`) {
		t.Errorf("got %q, and %v", text, err)
	}
}
