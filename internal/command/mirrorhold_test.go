package command

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// The first write is a little under the 1 MiB that a mirror always holds back, and its entry in the log a little over.
func TestWritesThatWaitForTheMirrorsRoomKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	n := c.Nodes[0]
	newLedger(t, n).write("r", 1)
	time.Sleep(4 * time.Second) // replies are held just after a start
	send := func(method, path, body string) (reply func() (int, string)) {
		host := strings.TrimPrefix(n.URL, "http://")
		conn, err := net.Dial("tcp", host)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = fmt.Fprintf(conn, "%s /collections/%s/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", method, n.Archive, path, host, n.Token, len(body), body)
		check(t, err)
		return func() (int, string) {
			r, err := http.ReadResponse(bufio.NewReader(conn), nil)
			check(t, err)
			defer r.Body.Close()
			text, err := io.ReadAll(r.Body)
			check(t, err)
			return r.StatusCode, string(text)
		}
	}
	version := func(title string, padding int) string {
		return fmt.Sprintf(`{"type":"Feature","id":"r0","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q,"pad":%q}}`, title, strings.Repeat("y ", padding))
	}
	earlier := send("PUT", "items/r0", version("earlier", 515_000))
	time.Sleep(30 * time.Millisecond)
	clustertest.Eventually(t, "the later write is acknowledged", func() bool { // a busy node may be unable to tell which came first
		status, _ := send("PUT", "items/r0", version("later", 0))()
		return status == http.StatusOK
	})
	earlierStatus, why := earlier()
	if _, record := send("GET", "items/r0", "")(); !strings.Contains(record, `"later"`) || strings.Contains(why, "set room aside") {
		t.Errorf("the earlier write got %d %.200s, and the record is %.200s", earlierStatus, why, record)
	}
}
