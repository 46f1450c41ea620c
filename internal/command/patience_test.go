package command

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
)

func TestASearchWaitsForAPausedMemberAsLongAsItsClientDoes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	planning, owner := client.Client{URL: c.Nodes[0].URL}, c.Nodes[1]
	clustertest.Write(t, owner, []byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`))
	c.Settle()
	c.Pause(1)
	page, err := planning.Search(t.Context(), client.Search{Collections: []string{owner.Archive}}) // a planner that wakes late lists its own too
	if check(t, err); len(page.Coverage.Missing) != 1 || page.Coverage.Missing[0].Reason != coverage.TimedOut {
		t.Fatalf("while it is paused: %+v", page.Coverage)
	}

	// This client raises the deadline, and closes its sending half as nc -N does.
	conn, err := net.Dial("tcp", strings.TrimPrefix(planning.URL, "http://"))
	check(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /search?deadline_ms=10000 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	check(t, err)
	check(t, conn.(*net.TCPConn).CloseWrite())
	time.Sleep(300 * time.Millisecond)
	c.Resume(1)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK || !strings.Contains(string(body), `"numberReturned":1`) {
		t.Errorf("%s: %s", reply.Status, body)
	}
}
