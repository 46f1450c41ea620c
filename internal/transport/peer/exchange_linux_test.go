package peer

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/transport/wire"
)

// exchange sends an ask and answers it.
func exchange(t *testing.T, asker, owner *testNode, ask, answer []byte) {
	t.Helper()
	if !asker.Send(owner.self, wire.Ask, ask) || !bytes.Equal(next(t, owner.inbox).body, ask) {
		t.Fatal("the ask did not arrive")
	}
	if !owner.Send(asker.self, wire.Answer, answer) || !bytes.Equal(next(t, asker.inbox).body, answer) {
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

func provenPair(t *testing.T) (asker, owner *testNode) {
	t.Helper()
	eventually(t, "both have a UDP port", func() bool { // freeAddr reserves only TCP's
		a := newAlliance(t, 2)
		asker, owner = start(t, a, 0), start(t, a, 1)
		return asker.port != nil && owner.port != nil
	})
	asker.reaches(t, owner)
	owner.Send(0, wire.Answer, nil)
	next(t, asker.inbox)
	prove(t, asker, owner)
	return asker, owner
}

func (n *testNode) inspect(peer *testNode, look func(*exchanges)) {
	l := n.linkTo(peer.self)
	l.mu.Lock()
	defer l.mu.Unlock()
	look(l.conn.exchangesLocked())
}

// divert passes one node's datagrams for another to meddle, which forwards what it likes.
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
	from.inspect(to, func(x *exchanges) {
		x.route, x.limit = from.port.route(netip.Addr{}, relay.LocalAddr().(*net.UDPAddr).AddrPort()), 1448
	})
}

func dropAll([]byte, func([]byte)) {}

func TestAsksAndAnswersOfEverySizeArriveOnce(t *testing.T) {
	asker, owner := provenPair(t)
	for _, size := range []int{0, 1, 1400, 5000, maxPiece, maxLetter - letterHead, maxLetter - letterHead + 1, maxLetter, 1 << 20} {
		body := bytes.Repeat([]byte{byte(size)}, size)
		exchange(t, asker, owner, body, nil)
		exchange(t, asker, owner, nil, body)
	}
	if len(asker.inbox)+len(owner.inbox)+len(asker.downs) > 0 || asker.awaited.Load() != 0 {
		t.Errorf("%d and %d more messages, %d still awaited", len(asker.inbox), len(owner.inbox), asker.awaited.Load())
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
		r := p.route(netip.MustParseAddr("127.0.0.9"), peer.LocalAddr().(*net.UDPAddr).AddrPort())
		_ = peer.SetDeadline(time.Now().Add(patience))
		sent := p.send(&r, []byte("ab"), 1)
		if _, from, err := peer.ReadFromUDP(make([]byte, 8)); sent != 2 || err != nil || from.String() != "127.0.0.9:"+port {
			t.Errorf("listening on %s, sent %d from %v: %v", listen, sent, from, err)
		}
		p.close()
		_ = peer.Close()
	}
}

func TestALostRequestOrReplyIsMadeGoodAndThePathIsTriedAgain(t *testing.T) {
	for _, losesReplies := range []bool{false, true} {
		asker, owner := provenPair(t)
		from, to := asker, owner
		if losesReplies {
			from, to = owner, asker
		}
		var mended atomic.Bool
		divert(t, from, to, func(d []byte, forward func([]byte)) {
			if mended.Load() {
				forward(d)
			}
		})
		before := asker.Stats().Exchanged
		for range 50 {
			exchange(t, asker, owner, []byte("ask"), make([]byte, 5000))
		}
		if s := asker.Stats(); s.Exchanged-before > 1+s.Chased-s.Lost || len(asker.downs) > 0 {
			t.Errorf("losing replies %v: %+v", losesReplies, s)
		}
		mended.Store(true)
		prove(t, asker, owner)
	}
}

func TestAPeerWithoutDatagramsIsNeverWaitedFor(t *testing.T) {
	addrs := []string{freeAddr(t), freeAddr(t)}
	if taken, err := net.ListenPacket("udp", addrs[1]); err == nil { // otherwise something else has it
		defer taken.Close()
	}
	a := rostertest.NewAt(addrs, 1)
	node, blocked := start(t, a, 0), start(t, a, 1)
	for range 100 {
		exchange(t, node, blocked, []byte("ask"), nil)
		exchange(t, blocked, node, []byte("ask"), nil)
	}
	if node.Stats().Exchanged+blocked.Stats().Exchanged > 0 {
		t.Error("a request went as a datagram")
	}
}

func TestAReplyThatIsLostForGoodEndsTheConnection(t *testing.T) {
	asker, owner := provenPair(t)
	divert(t, owner, asker, dropAll)
	divert(t, asker, owner, func(d []byte, forward func([]byte)) { forward(d) })
	asker.linkTo(1).rtt.Store(int64(time.Hour)) // the test does the chasing
	asker.Send(1, wire.Ask, nil)
	next(t, owner.inbox)
	owner.Send(0, wire.Answer, nil)
	for range 2 {
		owner.replies.keep(owner.replies.young.began+keepReplies, nil, 0, letter{})
	}
	asker.inspect(owner, func(x *exchanges) { x.open[0].timer.Reset(0) })
	next(t, asker.downs)
	next(t, owner.downs)
}

func TestAPausedPeerTakesFewDatagramsAndLosesNothing(t *testing.T) {
	asker, owner := provenPair(t)
	before := asker.Stats().Exchanged
	owner.paused.Lock()
	const asks = 500
	for i := range uint32(asks) {
		asker.Send(1, wire.Ask, binary.LittleEndian.AppendUint32(nil, i))
	}
	eventually(t, "all are chased", func() bool { return asker.awaited.Load() == 0 })
	owner.paused.Unlock()
	came := map[string]bool{}
	for range asks {
		came[string(next(t, owner.inbox).body)] = true
	}
	if sent := asker.Stats().Exchanged - before; sent > windowSize || len(came) != asks {
		t.Errorf("%d datagrams, and %d different asks", sent, len(came))
	}
	prove(t, asker, owner)
}

// Both nodes ask and answer, through a path that loses, repeats, delays, damages and reflects datagrams.
func TestEveryMessageArrivesOnceOnAnyPath(t *testing.T) {
	t.Parallel()
	first, second := provenPair(t)
	const asks = 1500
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
				binary.LittleEndian.PutUint32(d, uint32(peer.self))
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
				node.Send(peer.self, wire.Ask, bytes.Repeat(binary.LittleEndian.AppendUint32(nil, n), 1+sizes.IntN(1<<sizes.IntN(13))))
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
					node.Send(peer.self, wire.Answer, append(got.body, got.body...))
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

func TestDatagramsOfAnEarlierConnectionAreRefused(t *testing.T) {
	asker, owner := provenPair(t)
	recorded := make(chan []byte, 64)
	divert(t, asker, owner, func(d []byte, _ func([]byte)) { recorded <- d })
	exchange(t, asker, owner, []byte("once"), nil)
	l := asker.linkTo(1)
	l.mu.Lock()
	l.breakLocked(l.conn, errReplaced)
	l.mu.Unlock()
	next(t, owner.downs)
	asker.await(t, 1, wire.Up)
	owner.await(t, 0, wire.Up)
	old := next(t, recorded)
	for _, flip := range []byte{0, diallerFlag} {
		d := bytes.Clone(old)
		d[9] ^= flip
		owner.receiveDatagram(d, 0)
	}
	if len(owner.inbox) > 0 {
		t.Error("it was delivered again")
	}
}

func TestChasesFindRoomBehindOtherLinksBacklogs(t *testing.T) {
	var b backlog
	long, notes := make([]byte, noteHead+maxLetter), 0
	for ; b.hasRoom(noteKind, len(long), 2*sharedLimit+int64(b.size())); notes++ {
		b.push(noteKind, long)
	}
	if notes < 2*windowSize || b.size() > 2*noteLimit {
		t.Errorf("%d notes were queued, in %d bytes", notes, b.size())
	}
}
