package delivery

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/node/port/socket"
	"tidewater/internal/testing/lossy"
)

// dueIn is a permit whose every write is due after so long.
type dueIn time.Duration

func (d dueIn) Use(send func(time.Time) int) bool {
	send(time.Now().Add(time.Duration(d)))
	return true
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func control(t *testing.T, conn *net.TCPConn, do func(fd int) error) {
	t.Helper()
	raw, err := conn.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { err = do(int(fd)) }))
	must(t, err)
}

// connect returns a writer, and its client at another address.
func connect(t *testing.T) (*Writer, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 99, 0, 1)}, listener.Addr().(*net.TCPAddr))
	must(t, err)
	conn, err := listener.AcceptTCP()
	must(t, err)
	t.Cleanup(func() { _, _ = client.Close(), conn.Close() })
	return new(Group).NewWriter(conn, socket.Inspect(conn)), client
}

// deafen makes a client drop every packet.
func deafen(t *testing.T, client *net.TCPConn) {
	lossy.Filter(t, client, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K})
}

func option(t *testing.T, w *Writer, level, name int) (value int) {
	control(t, w.conn, func(fd int) (err error) {
		value, err = unix.GetsockoptInt(fd, level, name)
		return err
	})
	return value
}

func sendRecord(w *Writer, p Permit) { w.Under(p, func() { _, _ = w.Write([]byte("record")) }) }

func TestTheKernelsLimitsHoldOnlyWhileRecordsAreUnacknowledged(t *testing.T) {
	w, client := connect(t)
	limits := func() (timeout time.Duration, resets bool) {
		return time.Duration(option(t, w, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)) * time.Millisecond, option(t, w, unix.SOL_SOCKET, unix.SO_LINGER) != 0
	}
	sendRecord(w, dueIn(time.Minute))
	w.Await(nil)
	if timeout, resets := limits(); timeout != 0 || resets {
		t.Errorf("with all delivered the timeout is %v, and a close resets: %v", timeout, resets)
	}
	deafen(t, client)
	sendRecord(w, dueIn(time.Minute))
	if timeout, resets := limits(); timeout < time.Minute/2 || timeout > time.Minute-resetAhead || !resets {
		t.Errorf("with a record on its way the timeout is %v, and a close resets: %v", timeout, resets)
	}
}

func TestAWaitEndsNoSoonerThanItsRecordsAreDueAndLeavesNothingToSend(t *testing.T) {
	t.Parallel()
	w, client := connect(t)
	deafen(t, client)
	began := time.Now()
	sendRecord(w, dueIn(time.Second))
	w.Await(nil)
	if _, err := w.sendState(); err == nil || time.Since(began) < time.Second || w.group.inFlight.Load() != 0 {
		t.Errorf("after %v the connection gives %v", time.Since(began), err)
	}
}

func TestNoMoreIsSentWhileEarlierRecordsAreSlowToArrive(t *testing.T) {
	w, client := connect(t)
	deafen(t, client)
	sendRecord(w, dueIn(time.Minute))
	w.windowKnown = false // so that only the wait can leave no room
	before, _ := w.sendState()
	w.out.flights[0].sent = time.Now().Add(-2 * longestQueue)
	if after, _ := w.sendState(); before.Room <= 0 || after.Room > 0 {
		t.Errorf("there was room for %d bytes, and then for %d", before.Room, after.Room)
	}
}

func TestAClientThatHasNoRoomIsProbedUntilItHas(t *testing.T) {
	t.Parallel()
	w, client := connect(t)
	must(t, client.SetReadBuffer(64<<10))
	page, sent := make([]byte, 1<<20), make(chan struct{})
	go func() {
		defer close(sent)
		w.Under(dueIn(time.Minute), func() { _, _ = w.Write(page) })
	}()
	for limit := time.Now().Add(10 * time.Second); option(t, w, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE) != 1; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the client is not probed")
		}
	}
	_, err := io.CopyN(io.Discard, client, int64(len(page)))
	must(t, err)
	if <-sent; option(t, w, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE) == 1 {
		t.Error("the probes go on after the reply")
	}
}

func TestAFollowEndsOnceItsOwnRecordsAreDelivered(t *testing.T) {
	t.Parallel()
	w, client := connect(t)
	unfollow := func() <-chan time.Time {
		ended := make(chan time.Time, 1)
		w.Unfollow(func() { ended <- time.Now() })
		return ended
	}
	w.Follow()
	sendRecord(w, dueIn(3*time.Second))
	w.Await(nil)
	first := unfollow()

	deafen(t, client)
	w.Follow()
	due := time.Now().Add(3 * time.Second)
	sendRecord(w, dueIn(3*time.Second))
	second := unfollow()
	if ended := <-first; !ended.Before(due) {
		t.Error("the first reply waited for the records of the second")
	}
	if ended := <-second; ended.Before(due) {
		t.Errorf("a reply that never arrived ended %v before it was due", due.Sub(ended))
	}
}

func TestALaterRecordGivesAnEarlierOneNoMoreTime(t *testing.T) {
	for _, between := range []time.Duration{0, 2 * flightSpan} { // in one flight, and in two
		w, client := connect(t)
		deafen(t, client)
		due := time.Now().Add(time.Minute + time.Second)
		sendRecord(w, dueIn(time.Minute))
		time.Sleep(between)
		_, err := w.transmit([]byte("record"), time.Now().Add(time.Hour), 0) // a write would find no room if the sleep lasted a second
		must(t, err)
		if timeout := time.Duration(option(t, w, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)) * time.Millisecond; timeout == 0 || timeout > time.Minute {
			t.Errorf("after %v the kernel resends for %v", between, timeout)
		}
		if late := w.out.flights[0].due.Sub(due); late > time.Minute {
			t.Errorf("after %v the first record is due %v later", between, late)
		}
	}
}
