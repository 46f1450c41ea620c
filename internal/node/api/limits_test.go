package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
)

// begin sends the head of a request on a connection of its own.
func (f *fixture) begin(request, headers string) net.Conn {
	f.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = conn.Close() })
	f.transmit(conn, request+" HTTP/1.1\r\nHost: localhost\r\n"+headers+"\r\n\r\n")
	return conn
}

func (f *fixture) transmit(conn net.Conn, text string) {
	f.t.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) status(conn net.Conn) int {
	f.t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		f.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

const authorised = "Authorization: Bearer secret\r\n"

func chunked(text string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(text), text) }

func TestARefusalReachesClientsThatReadFirstAndThoseThatReadLast(t *testing.T) {
	f := start(t)
	body := strings.Repeat("x", 2*maxSearchSize)
	for _, c := range []struct {
		request, headers string
		want             int
	}{{"POST /search", "", 413}, {"PUT" + items + "/r1", authorised, 413}, {bulk, "", 401}} {
		for _, sent := range []string{"", body} {
			conn := f.begin(c.request, c.headers+fmt.Sprint("Content-Length: ", len(body)))
			if f.transmit(conn, sent); f.status(conn) != c.want {
				t.Errorf("%s after %d bytes: want %d", c.request, len(sent), c.want)
			}
		}
	}
}

func TestALongListIsRefusedBeforeItIsRead(t *testing.T) {
	read := 0
	_, err := readList(gjson.Parse("["+strings.Repeat("1,", 10*query.MaxList)+"1]"), func(gjson.Result) (string, error) {
		read++
		return "", nil
	})
	if err == nil || read != query.MaxList {
		t.Errorf("read %d entries: %v", read, err)
	}
}

func TestAnUploadThatIsCutShortWritesNothing(t *testing.T) {
	f := start(t)
	for _, text := range []string{lines(3), lines(smallUpload / 100), lines(heldUpload / 100)} {
		for headers, sent := range map[string]string{
			"Transfer-Encoding: chunked": chunked(text), fmt.Sprint("Content-Length: ", len(text)+1): text,
		} {
			conn := f.begin(bulk, authorised+headers)
			f.transmit(conn, sent)
			if err := conn.(*net.TCPConn).CloseWrite(); err != nil || f.status(conn) != 400 {
				t.Errorf("%s, %d bytes: not refused: %v", headers, len(text), err)
			}
		}
	}
	f.want(f.call(200, "GET /search", ""), "features", "[]")
	conn := f.begin(bulk, authorised+"Transfer-Encoding: chunked")
	f.transmit(conn, chunked(lines(smallUpload/100))+chunked(""))
	f.status(conn)
	f.want(f.call(200, "GET /search?count=true", ""), "numberMatched", fmt.Sprint(smallUpload/100))
}
