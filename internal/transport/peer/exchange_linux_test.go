package peer

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
)

// exchange sends an ask and answers it.
func exchange(t *testing.T, asker, owner *testNode, ask, answer []byte) {
	t.Helper()
	asker.ask(owner.Self(), ask)
	got := next(t, owner.inbox)
	if !bytes.Equal(got.body, ask) {
		t.Fatal("the ask did not arrive")
	}
	if !owner.answer(got, answer) || !bytes.Equal(next(t, asker.inbox).body, answer) {
		t.Fatal("the answer did not arrive")
	}
}

// prove asks until an exchange has gone by datagram without a chase.
func prove(t *testing.T, asker, owner *testNode) {
	t.Helper()
	eventually(t, "an ask is a datagram", func() bool {
		before := asker.Stats()
		exchange(t, asker, owner, []byte("ask"), []byte("answer"))
		after := asker.Stats()
		return after.Exchanged > before.Exchanged && after.Chased == before.Chased && after.Lost == before.Lost
	})
}

func provenPair(t *testing.T, adjust ...func(*Mesh)) (asker, owner *testNode) {
	t.Helper()
	eventually(t, "both have a UDP port", func() bool { // freeAddr reserves only TCP's
		a := newAlliance(t, 2)
		asker, owner = startTwo(t, a, adjust...)
		return asker.port != nil && owner.port != nil
	})
	asker.reaches(t, owner)
	prove(t, asker, owner)
	return asker, owner
}

// segmentsOfEthernet makes the connections that a mesh dials, and so their datagrams, as narrow as most real ones.
func segmentsOfEthernet(m *Mesh) {
	m.dialer.TCP.Control = func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { setOption(fd, syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460) })
	}
}

// divert passes one node's datagrams to meddle, which forwards what it likes to another.
func divert(t *testing.T, from, to *testNode, meddle func(datagram []byte, forward func([]byte))) {
	t.Helper()
	relay, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = relay.Close() })
	go func() {
		for b := make([]byte, 1<<16); ; {
			n, err := relay.Read(b)
			if err != nil {
				return
			}
			meddle(bytes.Clone(b[:n]), func(d []byte) { _, _ = relay.WriteTo(d, to.port.conn.LocalAddr()) })
		}
	}()
	from.detour.to.Store(new(relay.LocalAddr().(*net.UDPAddr).AddrPort()))
}

func TestAsksAndAnswersOfEverySizeArriveOnce(t *testing.T) {
	asker, owner := provenPair(t)
	for _, size := range []int{0, 1, 1400, 5000, 16 << 10, 48<<10 - 5, 48<<10 - 4, 48 << 10, 1 << 20} {
		body := bytes.Repeat([]byte{byte(size)}, size)
		exchange(t, asker, owner, body, nil)
		exchange(t, asker, owner, nil, body)
	}
	if len(asker.inbox)+len(owner.inbox)+len(asker.downs) > 0 {
		t.Errorf("%d and %d more messages", len(asker.inbox), len(owner.inbox))
	}
}

func TestDatagramsLeaveFromTheAddressOfTheConnection(t *testing.T) {
	for _, listen := range []string{"127.0.0.9", "0.0.0.0"} {
		_, port, _ := net.SplitHostPort(freeAddr(t))
		p, err := openPort(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(listen + ":" + port)))
		if err != nil {
			t.Fatal(err)
		}
		peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		_ = peer.SetDeadline(time.Now().Add(patience))
		sent := p.Send(netip.MustParseAddr("127.0.0.9"), peer.LocalAddr().(*net.UDPAddr).AddrPort(), [][]byte{{1}, {2}})
		if _, from, err := peer.ReadFromUDP(make([]byte, 8)); sent != 2 || err != nil || from.String() != "127.0.0.9:"+port {
			t.Errorf("listening on %s, sent %d from %v: %v", listen, sent, from, err)
		}
		p.close()
		_ = peer.Close()
	}
}

func TestAPeerWithoutDatagramsIsNeverWaitedFor(t *testing.T) {
	addrs := []string{freeAddr(t), freeAddr(t)}
	if taken, err := net.ListenPacket("udp", addrs[1]); err == nil { // otherwise something else has it
		defer taken.Close()
	}
	a := rostertest.NewAt(addrs, 1)
	node, blocked := startTwo(t, a)
	for range 100 {
		exchange(t, node, blocked, []byte("ask"), nil)
		exchange(t, blocked, node, []byte("ask"), nil)
	}
	if node.Stats().Exchanged+blocked.Stats().Exchanged > 0 {
		t.Error("a request went as a datagram")
	}
}

// Both nodes ask and answer, through a path that loses, repeats, delays, damages and reflects datagrams.
func TestEveryMessageArrivesOnceOnAnyPath(t *testing.T) {
	t.Parallel()
	first, second := provenPair(t, segmentsOfEthernet)
	const asks, minPatience = 1500, 150 * time.Millisecond // the least wait before a chase
	var running sync.WaitGroup
	for i, pair := range [][2]*testNode{{first, second}, {second, first}} {
		node, peer := pair[0], pair[1]
		fate := rand.New(rand.NewPCG(uint64(i), 1))
		divert(t, node, peer, func(d []byte, forward func([]byte)) {
			switch fate.IntN(150) {
			case 0:
			case 1:
				d[fate.IntN(len(d))] ^= 1 << fate.IntN(8)
				forward(d)
			case 2:
				time.AfterFunc(time.Duration(fate.Int64N(int64(2*minPatience))), func() { forward(d) })
			case 3, 4, 5, 6:
				forward(d)
				time.AfterFunc(time.Duration(fate.Int64N(int64(minPatience))), func() { forward(d) })
			case 7, 8:
				forward(d)
				binary.LittleEndian.PutUint32(d, uint32(peer.Self()))
				_, _ = peer.port.conn.WriteTo(d, node.port.conn.LocalAddr())
			default:
				forward(d)
			}
		})
		turns := make(chan struct{}, 8)
		running.Go(func() {
			sizes := rand.New(rand.NewPCG(uint64(i), 2))
			for n := range uint32(asks) {
				turns <- struct{}{}
				node.ask(peer.Self(), bytes.Repeat(binary.LittleEndian.AppendUint32(nil, n), 1+sizes.IntN(1<<sizes.IntN(13))))
				time.Sleep(time.Millisecond)
			}
		})
		running.Go(func() {
			var came [wire.Answer + 1][asks]bool
			for range 2 * asks {
				got := next(t, node.inbox)
				n := binary.LittleEndian.Uint32(got.body)
				if came[got.kind][n] || !bytes.Equal(got.body, bytes.Repeat(got.body[:4], len(got.body)/4)) {
					t.Errorf("message %d of kind %d came twice or changed", n, got.kind)
				}
				if came[got.kind][n] = true; got.kind == wire.Ask {
					node.answer(got, append(got.body, got.body...))
				} else {
					<-turns
				}
			}
		})
	}
	running.Wait()
	s := first.Stats()
	if t.Logf("%+v", s); s.Lost == 0 || len(first.downs)+len(first.inbox)+len(second.inbox) > 0 {
		t.Errorf("%d lost, %d breaks, %d more messages", s.Lost, len(first.downs), len(first.inbox)+len(second.inbox))
	}
}
