package api

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/memory"
)

// asleep returns a listener that nobody accepts from yet, as in a paused node.
func asleep(t *testing.T) *backlog {
	t.Helper()
	b, err := listenWithBacklog("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = b.Close() })
	return b
}

func wake(t *testing.T, b *backlog, handler http.Handler) {
	srv := newHTTPServer(afterItsSender(handler), memory.NewBudget(transitBudget), slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = srv.Close() })
	go func() { _ = srv.Serve(b) }()
}

// join returns a connection once it stands in the kernel's queue.
func join(t *testing.T, b *backlog) *net.TCPConn {
	t.Helper()
	before := inspect(b).queued
	conn, err := net.DialTCP("tcp", nil, b.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	for inspect(b).queued == before {
		time.Sleep(time.Millisecond)
	}
	return conn
}

func wantNext(t *testing.T, b *backlog, want net.Conn) {
	t.Helper()
	got, err := b.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer got.Close()
	if got.RemoteAddr().String() != want.LocalAddr().String() {
		t.Errorf("got %v, want %v", got.RemoteAddr(), want.LocalAddr())
	}
}

// lie lets the connections that have joined grow stale. The kernel's clock cannot be faked.
func lie() { time.Sleep(staleAfter + 3*kernelTick) }

func TestAfterAPauseFreshConnectionsGoFirstAndNoneIsLost(t *testing.T) {
	t.Parallel()
	b := asleep(t)
	oldest, reset, newest := join(t, b), join(t, b), join(t, b)
	lie()
	_ = reset.SetLinger(0)
	_ = reset.Close()
	first, second := join(t, b), join(t, b)
	if err := b.take(); err != nil {
		t.Fatal(err)
	}
	b.due = time.Now().Add(time.Hour)
	wantNext(t, b, first)
	wantNext(t, b, second)
	wantNext(t, b, join(t, b))
	_ = b.Close()
	b.due = time.Now()
	for _, conn := range []net.Conn{newest, reset, oldest} {
		wantNext(t, b, conn)
	}
	if _, err := b.Accept(); err == nil {
		t.Error("a closed listener with nobody waiting gave a connection")
	}
}

func TestStaleConnectionsKeepTheirPaceBesideAStreamOfNewOnes(t *testing.T) {
	t.Parallel()
	const stale = 5
	b := asleep(t)
	for range stale {
		join(t, b)
	}
	lie()
	began := time.Now()
	for turn := 0; turn == 0 || len(b.stale) > 0; turn++ {
		join(t, b)
		conn, err := b.Accept()
		if err != nil || turn > stale {
			t.Fatalf("%d are left after turn %d: %v", len(b.stale), turn, err)
		}
		_ = conn.Close()
		time.Sleep(releaseEvery)
	}
	if took := time.Since(began); took < (stale-1)*releaseEvery {
		t.Errorf("all were served in %v", took)
	}
}

func TestAWakingNodeIsReadyOnceItHasServedItsBacklog(t *testing.T) {
	t.Parallel()
	const stale = 50
	b := asleep(t)
	for range stale {
		join(t, b)
	}
	lie()
	began := time.Now()
	wake(t, b, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { awaitBacklog(r) }))
	reply, err := http.Get("http://" + b.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = reply.Body.Close()
	if took := time.Since(began); took < (stale-1)*releaseEvery || b.cleared.Load() != nil {
		t.Errorf("it was ready after %v", took)
	}
}

func TestAFullBacklogNeedsNoLargerTableOfDescriptors(t *testing.T) {
	asleep(t)
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, _ := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if size < min(limit.Cur, 2*maxWaiting) {
		t.Errorf("the table has %d places", size)
	}
}

func sendWrite(t *testing.T, f *fixture, b *backlog, title string) *net.TCPConn {
	t.Helper()
	conn, body := join(t, b), titled(1, title)
	f.transmit(conn, fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", bulk, f.cfg.WriteToken, len(body), body))
	return conn
}

// The node wakes to two writes, and reads the older only once the newer is acknowledged.
func TestAWriteThatLayInItsSocketCannotUndoALaterOne(t *testing.T) {
	for name, giveUp := range map[string]func(*net.TCPConn){
		"with no sign": func(*net.TCPConn) { time.Sleep(glance + 3*kernelTick) }, // the kernel's clock cannot be faked
		"at once": func(conn *net.TCPConn) {
			_ = conn.CloseWrite()
			awaitState(t, conn, unix.BPF_TCP_FIN_WAIT2)
		},
	} {
		f, b := start(t), asleep(t)
		older := sendWrite(t, f, b, "older")
		giveUp(older)
		newer, handler, acknowledged := sendWrite(t, f, b, "newer"), f.handler(), make(chan struct{})
		wake(t, b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.RemoteAddr == older.LocalAddr().String() {
				<-acknowledged
			}
			handler.ServeHTTP(w, r)
		}))
		first := f.status(newer)
		close(acknowledged)
		if second := f.status(older); first != 200 || second != 503 {
			t.Errorf("giving up %s: got %d and %d", name, first, second)
		}
		f.want(f.call(200, "GET"+items+"/r1", ""), "properties.title", `"newer n1"`)
	}
}

func TestAClientThatOnlyStopsSendingIsServed(t *testing.T) {
	f, b := start(t), asleep(t)
	conn := sendWrite(t, f, b, "only")
	_ = conn.CloseWrite()
	awaitState(t, conn, unix.BPF_TCP_FIN_WAIT2)
	time.Sleep(shortWait)
	wake(t, b, f.handler())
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
