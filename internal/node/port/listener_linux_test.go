package port

import (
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
	"tidewater/internal/node/port/socket"
)

// asleep returns a listener that nobody accepts from yet, as in a paused node.
func asleep(t *testing.T) *Listener {
	t.Helper()
	b, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = b.Close() })
	return b.(*Listener)
}

func wake(t *testing.T, b *Listener, handler http.Handler) {
	srv := NewServer(handler, memory.NewBudget(1<<20), slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = srv.Close() })
	go func() { _ = srv.Serve(b) }()
}

// join returns a connection once it stands in the kernel's queue.
func join(t *testing.T, b *Listener) *net.TCPConn {
	t.Helper()
	before := socket.Inspect(b).Queued
	conn, err := net.DialTCP("tcp", nil, b.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	for socket.Inspect(b).Queued == before {
		time.Sleep(time.Millisecond)
	}
	return conn
}

func wantNext(t *testing.T, b *Listener, want net.Conn) {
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
func lie() { time.Sleep(staleAfter + 3*socket.Tick) }

func TestAfterAPauseFreshConnectionsGoFirstAndNoneIsLost(t *testing.T) {
	t.Parallel()
	b := asleep(t)
	oldest, reset, newest := join(t, b), join(t, b), join(t, b)
	lie()
	_ = reset.SetLinger(0)
	_ = reset.Close()
	first, second := join(t, b), join(t, b)
	if err := b.fill(); err != nil {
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
	wake(t, b, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { AwaitBacklog(r) }))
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

func TestAClientsConnectionSendsALostPacketAgainSoon(t *testing.T) {
	b := asleep(t)
	join(t, b)
	accepted, err := b.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	raw, _ := accepted.(*conn).SyscallConn()
	var micros int
	if _ = raw.Control(func(fd uintptr) { micros, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) }); err != nil {
		t.Skip("this needs Linux 6.15:", err)
	}
	if least := time.Duration(micros) * time.Microsecond; least > resendAfter+socket.Tick {
		t.Errorf("it waits at least %v", least)
	}
}
