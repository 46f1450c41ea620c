package recipes

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/node/core"
)

func TestABulkDoesNotWaitForALeadThatHasPassed(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.failOver()
	var bulk strings.Builder
	for i := range core.LongWrite {
		fmt.Fprintf(&bulk, `{"type":"Feature","id":"bulk%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`+"\n", i)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(a.node.MirrorURL, "http://"))
	check(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	exchange := func(text string) int {
		check(t, conn.SetDeadline(time.Now().Add(core.LongWriteWait/2)))
		_, err := io.WriteString(conn, text)
		check(t, err)
		reply, err := http.ReadResponse(replies, nil)
		check(t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
	if status := exchange(fmt.Sprintf("POST /collections/%s/bulk HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		a.node.Archive, a.node.Token, bulk.Len())); status != http.StatusContinue {
		t.Fatalf("the head got a %d", status)
	}
	a.Launch(0)
	a.awaitStatus("its mirror is in step")
	if status := exchange(bulk.String()); status != http.StatusOK && status != http.StatusServiceUnavailable {
		t.Errorf("the bulk got a %d", status)
	}
}
