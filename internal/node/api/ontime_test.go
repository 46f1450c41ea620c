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
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/node"
	"tidewater/internal/search/planner"
)

// stalledNode stands still at one place until the test ends. Its searches ask two archives first.
type stalledNode struct {
	*fakeNode
	at      string
	release <-chan struct{}
}

func (n stalledNode) pass(place string) {
	if place == n.at {
		<-n.release
	}
}

func (n stalledNode) Search(ctx context.Context, req planner.Request) planner.Result {
	if req.Asked != nil {
		req.Asked.Add(2)
	}
	n.pass("the planner")
	result := n.fakeNode.Search(ctx, req)
	result.Coverage.Asked = 2
	return result
}

func (n stalledNode) Members() []node.Member {
	n.pass("the view")
	return n.fakeNode.Members()
}

// stalledAt returns a way to connect to a node that has a record with a picture, and what ends its stall.
func stalledAt(t *testing.T, place string, secure bool) (dial func() net.Conn, release func(), _ *fixture) {
	f, released := start(t), make(chan struct{})
	f.call(http.StatusCreated, "POST /collections/a0000/items", `{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"kelp"},`+
		`"assets":{"thumbnail":{"href":"data:image/jpeg;tidewater=thumbnail;base64,/9j/2Q=="}}}`)
	srv := unstarted(t, Handler(f.cfg, stalledNode{f.fakeNode, place, released}, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
	if secure {
		srv.StartTLS()
	} else {
		srv.Start()
	}
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	f.url = srv.URL
	return func() net.Conn {
		conn, err := net.Dial("tcp", srv.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		if secure {
			return tls.Client(conn, &tls.Config{RootCAs: srv.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"})
		}
		return conn
	}, release, f
}

func sendRequest(conn net.Conn, request, body string) {
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s", request, len(body), body)
}

func readReply(t *testing.T, in *bufio.Reader) (http.Response, gjson.Result) {
	t.Helper()
	reply, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || !gjson.ValidBytes(body) {
		t.Fatalf("%s: %v", body, err)
	}
	return *reply, gjson.ParseBytes(body)
}

// No stall ends before its reply has come, so no limit of time is needed.
func TestAReplyLeavesWhateverItsHandlerWaitsFor(t *testing.T) {
	for _, c := range []struct {
		place, request, body string
		missing              int // or 0 for a reply that has no coverage, or that of the fake
	}{
		{"the planner", "GET /search?deadline_ms=300", "", 5},
		{"the planner", "POST /search", `{"deadline_ms":300,"collections":["a0001","a0002","a0003"]}`, 3},
		{"the planner", "GET /collections/a0001/items?deadline_ms=300", "", 1},
		{"the planner", "GET /changes?deadline_ms=300", "", 5},
		{"the planner", "GET /aggregate?deadline_ms=300&min_coverage=0", "", 5},
		{"the planner", "GET /collections/a0000/items/r?deadline_ms=300", "", 0},
		{"the planner", "GET /collections/a0000/thumbnails/r?deadline_ms=300", "", 0},
		{"the planner", "GET /suggest?q=kelp&deadline_ms=300", "", 0},
		{"the view", "GET /search?deadline_ms=300&sortby=-depth", "", 0},
		{"the view", "GET /search?deadline_ms=300", "", 0},
		{"the view", "GET /collections/a0000/items/r?deadline_ms=300", "", 0},
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(c.place, c.request, secure), func(t *testing.T) {
				t.Parallel()
				dial, release, _ := stalledAt(t, c.place, secure)
				conn := dial()
				began, in := time.Now(), bufio.NewReader(conn)
				sendRequest(conn, "GET /conformance", "")
				sendRequest(conn, c.request, c.body)
				if first, _ := readReply(t, in); first.StatusCode != http.StatusOK {
					t.Fatal(first.Status)
				}
				reply, body := readReply(t, in)
				if reply.StatusCode != http.StatusServiceUnavailable || time.Since(began) < 300*time.Millisecond || strings.Contains(body.Raw, "kelp") ||
					reply.Header.Get("Retry-After") == "" || reply.Header.Get("Server-Timing") == "" || reply.Header.Get(hasTokenHeader) == "" {
					t.Errorf("after %v: %s %v %s", time.Since(began), reply.Status, reply.Header, body.Raw)
				}
				want := fmt.Sprintf(`["refused",%d,%d,0,%[1]d]`, c.missing, min(c.missing, 2))
				if got := body.Get("coverage.[status,eligible,asked,answered,missing.#]").Raw; c.missing > 0 && got != want {
					t.Errorf("the coverage is %s, want %s", got, want)
				}
				release()
				if rest, _ := io.ReadAll(in); len(rest) > 0 {
					t.Errorf("%q follows", rest)
				}
			})
		}
	}
}

func TestAWriteBehindARefusedSearchIsNotMade(t *testing.T) {
	for _, secure := range []bool{false, true} {
		dial, release, f := stalledAt(t, "the planner", secure)
		conn := dial()
		sendRequest(conn, "GET /search?deadline_ms=1", "")
		sendRequest(conn, "DELETE /collections/a0000/items/r", "")
		in := bufio.NewReader(conn)
		if reply, _ := readReply(t, in); !reply.Close {
			t.Error("the refusal does not say that the connection ends")
		}
		release()
		for next := dial(); ; time.Sleep(time.Millisecond) { // until the handler has ended
			sendRequest(next, "GET /metrics", "")
			reply, err := http.ReadResponse(bufio.NewReader(next), nil)
			if err != nil {
				t.Fatal(err)
			}
			text, _ := io.ReadAll(reply.Body)
			if _ = reply.Body.Close(); strings.Contains(string(text), "standby_replies_total 1") {
				break
			}
		}
		time.Sleep(50 * time.Millisecond)
		if f.mu.Lock(); f.records["r"] == nil {
			t.Errorf("TLS %t: the record was deleted, and nobody was told", secure)
		}
		f.mu.Unlock()
	}
}

// The handler and the alarm race for each connection. Each reply must be one of the two, and whole.
func TestAReplyIsNeverMixedWithItsStandby(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for lag := 40 * time.Millisecond; lag < 60*time.Millisecond; lag += time.Millisecond {
			t.Run(fmt.Sprint(secure, lag), func(t *testing.T) {
				t.Parallel()
				dial, release, _ := stalledAt(t, "the planner", secure)
				conn := dial()
				sendRequest(conn, "GET /search?deadline_ms=1", "")
				time.AfterFunc(lag, release)
				in := bufio.NewReader(conn)
				reply, body := readReply(t, in)
				if has := strings.Contains(body.Raw, "kelp"); has != (reply.StatusCode == http.StatusOK) || !has && body.Get("coverage.status").Str != "refused" {
					t.Errorf("%s: %s", reply.Status, body.Raw)
				}
				if reply.Close {
					if rest, _ := io.ReadAll(in); len(rest) > 0 {
						t.Errorf("%q follows", rest)
					}
				}
			})
		}
	}
}
