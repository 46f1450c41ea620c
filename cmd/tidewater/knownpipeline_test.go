package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/testing/cluster/clustertest"
)

// A delete waits out the hold of the read before it, and the deadline of the read behind it runs from its arrival. This is expected to fail.
func TestKnownRefusalOfAReadThatIsPipelinedBehindADelete(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	o.expect(0, "2 added", "import", o.file("log", "id,date\na,2020\nb,2020\n"))
	host := strings.TrimPrefix(o.node.URL, "http://")
	conn, err := net.Dial("tcp", host)
	check(t, err)
	defer conn.Close()
	request := func(method, path string) string {
		return fmt.Sprintf("%s /collections/%s/items/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", method, o.archive, path, host, o.node.Token)
	}
	_, err = io.WriteString(conn, request("GET", "a?deadline_ms=3000")+request("DELETE", "a")+request("GET", "b"))
	check(t, err)
	var statuses []int
	for replies := bufio.NewReader(conn); len(statuses) < 3; {
		reply, err := http.ReadResponse(replies, nil)
		check(t, err)
		check(t, reply.Body.Close())
		statuses = append(statuses, reply.StatusCode)
	}
	if fmt.Sprint(statuses) != "[200 204 503]" {
		t.Fatalf("this known bug no longer shows, or its set-up broke: %v", statuses)
	}
	t.Log("fails as expected: a sound node refused the last read")
}
