package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/node/port/socket"
	"tidewater/internal/node/writeorder"
)

func TestTheDeadlineRunsWhileASearchLiesInItsSocket(t *testing.T) {
	const deadline = 20 * time.Millisecond
	f := start(t)
	wake := f.pause(f.handler())
	conn := f.begin(fmt.Sprint("GET /search?deadline_ms=", deadline.Milliseconds()), "Accept: */*")
	time.Sleep(deadline + 3*socket.Tick) // the kernel's clock cannot be faked
	wake()
	if status := f.status(conn); status != http.StatusOK {
		t.Fatal(status)
	}
	if asked := f.lastSearch(); asked.Deadline != 0 || asked.Waited < deadline {
		t.Errorf("the planner was given %v, after a wait of %v", asked.Deadline, asked.Waited)
	}
}

func TestOnlyAReplyPastItsDeadlineSaysHowLongTheNodeHadIt(t *testing.T) {
	for deadline, overdue := range map[time.Duration]bool{20 * time.Millisecond: true, 10 * time.Second: false} {
		const pause = 50 * time.Millisecond
		f := start(t)
		wake := f.pause(f.handler())
		conn := f.begin(fmt.Sprint("GET /search?deadline_ms=", deadline.Milliseconds()), "Accept: */*")
		time.Sleep(pause + 3*socket.Tick) // the kernel's clock cannot be faked
		wake()
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
		timing := reply.Header.Get("Server-Timing")
		if took, _ := time.ParseDuration(strings.TrimPrefix(timing, "total;dur=") + "ms"); overdue && took < pause || timing != "" && took < deadline {
			t.Errorf("with a deadline of %v, Server-Timing is %q", deadline, timing)
		}
	}
}

func sendWrite(t *testing.T, f *fixture, title string) *net.TCPConn {
	t.Helper()
	dialled, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialled.Close() })
	conn, body := dialled.(*net.TCPConn), titled(1, title)
	f.transmit(conn, fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", bulk, f.cfg.WriteToken, len(body), body))
	return conn
}

// The node wakes to two writes, and reads the older only once the newer is acknowledged.
func TestAWriteThatLayInItsSocketCannotUndoALaterOne(t *testing.T) {
	for name, giveUp := range map[string]func(*net.TCPConn){
		"with no sign": func(*net.TCPConn) { time.Sleep(writeorder.Glance + 3*socket.Tick) }, // the kernel's clock cannot be faked
		"at once": func(conn *net.TCPConn) {
			_ = conn.CloseWrite()
			awaitState(t, conn, unix.BPF_TCP_FIN_WAIT2)
		},
	} {
		f := start(t)
		var older *net.TCPConn
		handler, acknowledged := f.handler(), make(chan struct{})
		wake := f.pause(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.RemoteAddr == older.LocalAddr().String() {
				<-acknowledged
			}
			handler.ServeHTTP(w, r)
		}))
		older = sendWrite(t, f, "older")
		giveUp(older)
		newer := sendWrite(t, f, "newer")
		wake()
		first := f.status(newer)
		close(acknowledged)
		if second := f.status(older); first != 200 || second != 503 {
			t.Errorf("giving up %s: got %d and %d", name, first, second)
		}
		f.want(f.call(200, "GET"+items+"/r1", ""), "properties.title", `"newer n1"`)
	}
}

func TestAClientThatOnlyStopsSendingIsServed(t *testing.T) {
	f := start(t)
	wake := f.pause(f.handler())
	conn := sendWrite(t, f, "only")
	_ = conn.CloseWrite()
	awaitState(t, conn, unix.BPF_TCP_FIN_WAIT2)
	time.Sleep(2 * writeorder.Glance)
	wake()
	if status := f.status(conn); status != 200 {
		t.Error(status)
	}
}

func awaitState(t *testing.T, conn net.Conn, want uint8) {
	t.Helper()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	for info := new(unix.TCPInfo); err == nil && info.State != want; time.Sleep(time.Millisecond) {
		_ = raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	if err != nil {
		t.Fatal(err)
	}
}
