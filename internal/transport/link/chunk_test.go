package link

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/mutate"
)

// trio returns three machines whose links are up.
func trio(t testing.TB) (w *world, a, b, c *machine) {
	w = newWorld(t, 3, 1)
	c = w.start(2)
	a, b = w.pair()
	return w, a, b, c
}

func (m *machine) sessionWith(peer *machine) *session { return m.linkTo(peer.self).conn.session }

// say sends chunks as a datagram, whatever they are.
func (m *machine) say(to *machine, chunks []byte) {
	b := newBatch()
	b.begin()
	b.bytes = append(b.bytes, chunks...)
	b.end()
	m.sessionWith(to).out.send(b, m.world.now)
}

// FuzzChunks plays a member that says whatever it likes, both ways, to a node that has asked it something. The node must go on serving another.
func FuzzChunks(f *testing.F) {
	ask, answer := uint64(wire.Ask), uint64(wire.Answer)
	for _, seed := range [][][]byte{
		{appendChunk(nil, requestChunk, []byte("abcde"), ask, 1, 0, 900, 9, 0), appendChunk(nil, requestChunk, []byte("abcde"), ask, 1, 1, 900, 9, 2), appendChunk(nil, againChunk, []byte{1}, 1, 2)},
		{appendChunk(nil, letterChunk, []byte("a"), answer, 1, 0, 5, 2, 1), appendChunk(nil, replyChunk, []byte("ab"), answer, 1, 0, 5, 4, 1), appendChunk(nil, statusChunk, nil, 1, 0)},
		{appendChunk(nil, pingChunk, nil, 5), appendChunk(nil, pongChunk, nil, 5, 6, 1, 1), appendChunk(nil, loadChunk, nil, 1, 50)},
		{appendChunk(nil, forwardChunk, make([]byte, 30), 2), appendChunk(nil, forwardedChunk, make([]byte, 30))},
		{appendChunk(nil, noticeChunk, (&standing{true, true, 9, []wire.MachineID{2, 0, 9}}).append(nil)), appendChunk(nil, dialMeChunk, nil), appendChunk(nil, dialledChunk, nil, 0)},
		{appendChunk(nil, openChunk, nil, 3, 2, 1, 0), appendChunk(nil, dataChunk, []byte("x"), 3), appendChunk(nil, creditChunk, nil, 3, 1), appendChunk(nil, closeChunk, nil, 3)},
		{appendChunk(nil, openChunk, nil, 2, 2, 1, 1), appendChunk(nil, dataChunk, []byte("x"), 2), appendChunk(nil, creditChunk, nil, 2, 1)},
	} {
		mutate.Add(f, bytes.Join(seed, nil))
	}
	f.Fuzz(func(t *testing.T, chunks []byte) {
		w, bad, node, other := trio(t)
		node.Request(wire.Request{To: bad.self, Purpose: wire.ForAsk, Within: time.Second}, nil)
		bad.say(node, chunks[:min(len(chunks), maxPiece)])
		bad.sessionWith(node).writeLocked(controlKind, forTrial, chunks)
		w.run(5 * w.oneWay)
		for _, got := range node.inbox {
			node.answer(got, make([]byte, 3000))
		}
		w.run(2 * time.Second)
		bad.stop()
		w.run(ConnectTimeout)
		node.inbox = nil
		exchange(other, node, []byte("ask"), []byte("answer"))
		if s := node.Stats(); s.Carried != 0 || s.QueuedBytes != 0 || node.awaited.Load() != 0 || node.hops.Load() != 0 {
			t.Errorf("%+v", s)
		}
	})
}

func FuzzDatagram(f *testing.F) {
	mutate.Add(f, make([]byte, overhead+4))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w := newWorld(t, 2, 1)
		_, node := w.pair()
		before := w.datagrams
		if node.ReceiveDatagram(bytes.Clone(datagram), netip.MustParseAddrPort(addrOf(0)), w.now); len(node.inbox) > 0 || w.datagrams > before {
			t.Error("a datagram that had no key was taken")
		}
	})
}

func TestRepliesGoOnlyToTheAddressOfTheConnection(t *testing.T) {
	w, asker, owner, third := trio(t)
	third.paused = true
	asker.meddle = func(d []byte, _ func([]byte)) {
		w.AfterFunc(0, func() { owner.ReceiveDatagram(d, netip.MustParseAddrPort(addrOf(2)), w.now) })
	}
	if exchange(asker, owner, nil, counting(50_000)); len(third.unread) > 0 {
		t.Errorf("%d datagrams went where the request seemed to come from", len(third.unread))
	}
}

func TestARelayEndsACircuitThatSendsBeyondItsCredit(t *testing.T) {
	w, caller, callee, relay := trio(t)
	var circuit *Circuit
	caller.Call(callee.self, OtherService, func(c *Circuit, _ error) { circuit = c })
	w.until("the circuit opens", func() bool { return circuit != nil })
	for range 10 * circuitWindow / maxData {
		circuit.session.writeLeg(circuit.id, forCircuit, dataChunk, make([]byte, maxData))
	}
	w.run(time.Second)
	if _, err := circuit.Unsent(); err == nil || relay.sentFor(forRelay) > circuitWindow+maxData || relay.Stats().Carried != 0 || len(callee.downs) > 0 {
		t.Errorf("the circuit has %v, and the relay %+v", err, relay.Stats())
	}
}
