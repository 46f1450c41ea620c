package command

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// The delete waits out the hold of the read before it, which is longer than the deadlines of the reads behind it.
func TestReadsThatArePipelinedBehindADeleteAreAnswered(t *testing.T) {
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
	_, err = io.WriteString(conn, request("GET", "a?deadline_ms=3000")+request("DELETE", "a")+request("GET", "b")+request("GET", "a"))
	check(t, err)
	var statuses []int
	for replies := bufio.NewReader(conn); len(statuses) < 4; {
		reply, err := http.ReadResponse(replies, nil)
		check(t, err)
		check(t, reply.Body.Close())
		statuses = append(statuses, reply.StatusCode)
	}
	if fmt.Sprint(statuses) != "[200 204 200 404]" {
		t.Errorf("got %v", statuses)
	}
}
