package emulator

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"tidewater/internal/testing/links"
)

const port = 7701

// newPair returns two machines that are 80 ms apart.
func newPair(t *testing.T, change func(m []links.Machine)) *Emulator {
	profile, err := links.Parse("sites")
	if err != nil {
		t.Fatal(err)
	}
	w := profile.World(1, []int{0, 1})
	change(w.Machines)
	e, err := New(w, []int{0, 1})
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip("needs root and /dev/net/tun:", err)
	}
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	e.Begin()
	return e
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open opens a socket on a machine.
func open[S io.Closer](t *testing.T, e *Emulator, machine int, do func() (S, error)) (s S) {
	t.Helper()
	check(t, e.Within(machine, func() (err error) {
		s, err = do()
		return err
	}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func at(machine int) netip.AddrPort { return netip.AddrPortFrom(links.Addr(machine), port) }

func listenTCP() (net.Listener, error) { return net.ListenTCP("tcp4", &net.TCPAddr{Port: port}) }
func listenUDP() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{Port: port}) }

func dial(machine int, patience time.Duration) func() (net.Conn, error) {
	return func() (net.Conn, error) { return net.DialTimeout("tcp", at(machine).String(), patience) }
}

func TestAStreamThroughNATIsWholeAndNoFasterThanItsLine(t *testing.T) {
	const size = 500_000
	e := newPair(t, func(m []links.Machine) {
		m[0].Up, m[0].Buffer, m[0].Loss, m[0].NAT = 1e6, 100*time.Millisecond, .002, links.Symmetric
	})
	listener, began := open(t, e, 1, listenTCP), time.Now()
	near := open(t, e, 0, dial(1, time.Minute))
	go func() {
		_, _ = near.Write(make([]byte, size))
		_ = near.Close()
	}()
	far, err := listener.Accept()
	check(t, err)
	got, err := io.ReadAll(far)
	up, _ := e.Traffic(0)
	if took := time.Since(began); err != nil || len(got) != size || took < 620*time.Millisecond || up.Packets < size/links.MTU {
		t.Errorf("%d bytes in %v: %v, %+v", len(got), took, err, up)
	}
	if seen := far.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); seen.Unmap() == links.Addr(0) {
		t.Error("the NAT left the address as it was")
	}
}

func TestOnlyClientsAndRepliesReachAMachineBehindNAT(t *testing.T) {
	e := newPair(t, func(m []links.Machine) { m[0].NAT = links.Cone })
	open(t, e, 0, listenTCP)
	open(t, e, Clients, dial(0, time.Minute))
	if err := e.Within(1, func() error { _, err := dial(0, 300*time.Millisecond)(); return err }); !os.IsTimeout(err) {
		t.Errorf("another machine's dial gave %v", err)
	}

	inside, outside, buffer := open(t, e, 0, listenUDP), open(t, e, 1, listenUDP), make([]byte, 100)
	send := func(from *net.UDPConn, text string, to netip.AddrPort) {
		_, err := from.WriteToUDPAddrPort([]byte(text), to)
		check(t, err)
	}
	receive := func(c *net.UDPConn, want string) netip.AddrPort {
		check(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
		n, from, err := c.ReadFromUDPAddrPort(buffer)
		if err != nil || string(buffer[:n]) != want {
			t.Fatalf("%q came in place of %q: %v", buffer[:n], want, err)
		}
		return from
	}
	send(outside, "unasked", at(0))
	send(inside, "first", at(1))
	first := receive(outside, "first")
	send(outside, "reply", first)
	receive(inside, "reply")

	e.Renumber(0)
	send(inside, "second", at(1))
	second := receive(outside, "second")
	send(outside, "to the old address", first)
	send(outside, "to the new one", second)
	receive(inside, "to the new one")
}
