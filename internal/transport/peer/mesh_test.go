package peer

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestMessagesOfEverySizeArriveWhole(t *testing.T) {
	a := newAlliance(t, 2)
	from, to := startTwo(t, a)
	const maxPayload, burstSize = 1400, 32 << 10 // of a frame and of a write
	random := rand.NewChaCha8([32]byte{1})
	for i, size := range []int{0, 1, maxPayload - 1, maxPayload, maxPayload + 1, 2 * maxPayload, burstSize, 23 * maxPayload, 1 << 20, wire.MaxBody} {
		body, purpose := make([]byte, size), wire.Purpose(i)%wire.Purposes
		kind := purpose.Kind()
		_, _ = random.Read(body)
		if !from.Send(1, purpose, body) {
			t.Fatalf("%d bytes were dropped", size)
		}
		if got := next(t, to.inbox); got.from.Machine != 0 || got.kind != kind || !bytes.Equal(got.body, body) {
			t.Fatalf("sent %d bytes of kind %d, got %d of kind %d", size, kind, len(got.body), got.kind)
		}
	}
	if from.Send(1, wire.ForLayer, make([]byte, wire.MaxBody+1)) || from.ask(0, nil) || from.ask(7, nil) {
		t.Error("Send took a message that is too large, to itself or to a stranger")
	}
	if link := from.Path(1); link.State != wire.Up || link.RTT <= 0 {
		t.Errorf("link = %+v", link)
	}
}

func TestCrossedDialsLoseNothing(t *testing.T) {
	const n = 8
	for range 10 {
		nodes := startAll(t, newAlliance(t, n))
		var senders sync.WaitGroup
		for _, node := range nodes {
			senders.Go(func() {
				for to := range wire.MachineID(n) {
					node.Send(to, wire.ForGossip, nil)
				}
			})
		}
		senders.Wait()
		for _, node := range nodes {
			for range n - 1 {
				next(t, node.inbox)
			}
		}
		for _, node := range nodes {
			if s := node.Stats(); s.Connected != n-1 || len(node.downs) > 0 {
				t.Fatalf("%d connections to %d peers, and %d broke", s.Connected, n-1, len(node.downs))
			}
		}
		for _, node := range nodes {
			node.stop()
		}
	}
}

func TestIdleLinksAreWarmed(t *testing.T) {
	a := newAlliance(t, 4)
	first := start(t, a, 0)
	start(t, a, 1)
	start(t, a, 2)
	eventually(t, "two links are up and the absent member's is down", func() bool {
		s := first.Stats()
		return s.Up == 2 && s.Down == 1
	})
}

func TestDeadPeerIsReportedAndComesBack(t *testing.T) {
	a := newAlliance(t, 2)
	survivor, victim := startTwo(t, a)
	survivor.reaches(t, victim)
	// The last message and the end of the stream arrive in one wake-up.
	survivor.paused.Lock()
	victim.Send(0, wire.ForGossip, nil)
	eventually(t, "the handler is entered", func() bool { return survivor.Stats().Received[wire.Gossip] == 1 })
	victim.Send(0, wire.ForGossip, nil)
	victim.stop()
	survivor.paused.Unlock()
	if id := next(t, survivor.downs); id != 1 || survivor.Path(1).State != wire.Down || len(survivor.inbox) != 2 {
		t.Fatalf("LinkDown(%d) with the link %+v and %d messages", id, survivor.Path(1), len(survivor.inbox))
	}
	eventually(t, "redials are limited", func() bool { return !survivor.ask(1, nil) })
	victim = start(t, a, 1)
	survivor.await(t, 1, wire.Up)
	survivor.reaches(t, victim)
}

func TestRestartedPeerReplacesASilentConnection(t *testing.T) {
	a := newAlliance(t, 2)
	node, old := startTwo(t, a)
	node.reaches(t, old)
	// The old process keeps its socket open and never reads again, like a machine without power.
	old.paused.Lock()
	defer old.paused.Unlock()
	node.Send(1, wire.ForGossip, nil)
	eventually(t, "the old process hangs", func() bool { return old.Stats().Received[wire.Gossip] == 1 })
	restarted := startAt(t, a, 1, freeAddr(t))
	restarted.reaches(t, node)
	node.reaches(t, restarted)
	next(t, node.downs)
}

func TestPausedPeerBlocksNobodyAndGossipPassesBulk(t *testing.T) {
	a := newAlliance(t, 3)
	node, paused, other := startThree(t, a)
	node.reaches(t, paused)
	paused.paused.Lock()
	bulk := 0
	for chunk := make([]byte, 100<<10); node.Send(1, wire.ForLayer, chunk); bulk++ {
	}
	queued := node.Stats().QueuedBytes
	took := node.Reply(wire.ReturnAddress{Machine: 1}, wire.ForAsk, nil) && node.Send(1, wire.ForGossip, nil)
	node.reaches(t, other)
	paused.paused.Unlock()
	if !took || queued > 4<<20 {
		t.Fatalf("with %d bytes of bulk queued, other lanes took a message: %v", queued, took)
	}
	var last delivery
	for range bulk + 2 {
		last = next(t, paused.inbox)
	}
	if last.kind != wire.Bulk {
		t.Errorf("kind %d arrived after all the bulk", last.kind)
	}
}

func TestRosterChanges(t *testing.T) {
	a := newAlliance(t, 3)
	node, mover, leaver := startThree(t, a)
	leaver.reaches(t, node)
	mover.reaches(t, node)

	a.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})
	node.SetRoster(a.Roster)
	eventually(t, "the removed key is refused", func() bool {
		leaver.ask(0, nil)
		return leaver.Stats().FailedDials > 1 && node.Stats().Refused > 0
	})
	if len(node.inbox) > 0 || node.ask(2, nil) {
		t.Error("a removed member is still linked")
	}
	leaver.stop()

	mover.stop()
	a.Step(roster.Step{Action: roster.Move, Archive: "a0001", Addr: freeAddr(t)})
	a.Admit(freeAddr(t))
	mover, newcomer := start(t, a, 1), start(t, a, 3)
	node.SetRoster(a.Roster)
	node.reaches(t, mover)
	node.reaches(t, newcomer)
}

func TestOnlyTheRightKeyIsTrusted(t *testing.T) {
	a := newAlliance(t, 3)
	node := start(t, a, 0)
	impostor := startAt(t, a, 2, a.Roster.Members[1].Addr())
	node.ask(1, []byte("for member 1"))
	for next(t, node.downs) != 1 {
	}
	foreign := rostertest.NewAt([]string{a.Roster.Members[0].Addr(), freeAddr(t)}, 2)
	stranger := start(t, foreign, 1)
	stranger.ask(0, nil)
	next(t, stranger.downs)
	if len(impostor.inbox)+len(node.inbox) > 0 {
		t.Error("a message reached the wrong key")
	}
}

func TestDialsLeaveFromTheListenAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	startAt(t, rostertest.NewAt([]string{"127.0.0.9:1", ln.Addr().String()}, 1), 0, "127.0.0.9:0")
	tcp, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	if host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String()); host != "127.0.0.9" {
		t.Errorf("dialled from %s", host)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	a := newAlliance(b, 2)
	asker, owner := start(b, a, 0), start(b, a, 1)
	ask, answer := make([]byte, 300), make([]byte, 600)
	b.ReportAllocs()
	for b.Loop() {
		asker.ask(1, ask)
		owner.answer(<-owner.inbox, answer)
		<-asker.inbox
	}
}

func TestAReleaseFromBeforeVersionsIsKnownAsUnsupported(t *testing.T) {
	a := newAlliance(t, 2)
	ours := start(t, a, 0)
	start(t, a, 1, func(m *Mesh) { m.tls.NextProtos = m.tls.NextProtos[1:] })
	eventually(t, "the verdict", func() bool {
		link := ours.Path(1)
		return link.State != wire.Up && link.Unsupported
	})
}
