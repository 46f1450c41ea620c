package link

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/testing/mutate"
)

func TestCrossedDialsLoseNothingInAnyOrder(t *testing.T) {
	const n = 4
	crossed := uint64(0)
	for seed := range uint64(100) {
		w := newWorld(t, n, seed)
		w.jitter = 3 * w.oneWay
		var all []*machine
		for id := range n {
			all = append(all, w.start(id))
		}
		for _, m := range all {
			for to := range wire.MachineID(n) {
				m.Send(to, wire.ForGossip, nil)
			}
		}
		w.run(time.Minute)
		for _, m := range all {
			s := m.Stats()
			if crossed += s.Crossed; len(m.inbox) != n-1 || s.Connected != n-1 || s.Handshakes > 0 || len(m.downs) > 0 || len(w.events) > 0 {
				t.Fatalf("seed %d: %d messages, %d breaks, %d timers, and %+v", seed, len(m.inbox), len(m.downs), len(w.events), s)
			}
		}
	}
	if crossed == 0 {
		t.Error("no dials crossed")
	}
}

func TestADialThatIsDeclinedInFavourOfOneThatFailsIsMadeAgain(t *testing.T) {
	w := newWorld(t, 2, 1)
	lower, higher := w.start(0), w.start(1)
	lower.warmer.stop()
	rival := &Dial{link: lower.linkTo(1), greeted: true, stopLocked: func() {}}
	rival.link.dial = rival // which hangs
	higher.Send(0, wire.ForGossip, nil)
	w.until("it is declined twice", func() bool { return lower.Stats().Crossed == 2 })
	rival.greeted = false
	if lower.next(); len(higher.downs) > 0 || higher.dials != 3 {
		t.Errorf("%d breaks in %d dials", len(higher.downs), higher.dials)
	}
}

func TestACopyThatDefersLeavesTheLinkToItsOriginal(t *testing.T) {
	w := newWorld(t, 2, 1)
	member := w.start(0)
	copied := w.start(1, func(m *Core) { m.cfg.Defers = func() bool { return true } })
	w.until("the copy has the link", func() bool { return copied.Path(0).State == wire.Up })
	original := w.start(1, func(m *Core) { m.reach.state.Store(uint32(OutboundOnly)) })
	delete(w.machines, original.addr) // so neither can be dialled
	w.until("the original has the link", func() bool { return original.Path(0).State == wire.Up })
	w.run(10 * time.Second) // for it to say that it cannot be dialled
	original.downs = nil
	if w.run(time.Minute); len(original.downs) > 0 || member.Path(1).State != wire.Up {
		t.Fatalf("the original lost its link %d times", len(original.downs))
	}
	original.stop()
	w.until("the copy has the link again", func() bool { return copied.Path(0).State == wire.Up })
}

func TestADeadMachineDrawsFewDialsAndIsFoundWhenItReturns(t *testing.T) {
	w := newWorld(t, 2, 1)
	survivor, victim := w.pair()
	victim.stop()
	before := survivor.dials
	w.run(time.Minute)
	if idle := survivor.dials - before; idle < 60 || idle > 125 || survivor.DownFor(1) < 59*time.Second {
		t.Errorf("%d dials in an idle minute, and down for %v", idle, survivor.DownFor(1))
	}
	before = survivor.dials
	for range 1000 {
		survivor.Send(1, wire.ForGossip, nil)
		w.run(time.Millisecond)
	}
	if busy := survivor.dials - before; busy < 8 || busy > 12 {
		t.Errorf("%d dials in a second of messages", busy)
	}
	w.start(1).warmer.stop() // so that it does not dial
	if w.run(time.Second + 10*w.oneWay); survivor.Path(1).State != wire.Up {
		t.Errorf("the link is %+v", survivor.Path(1))
	}
}

func TestAHandshakeThatStallsIsGivenUp(t *testing.T) {
	w := newWorld(t, 2, 1)
	paused := w.start(1)
	paused.warmer.stop()
	paused.paused = true
	node := w.start(0)
	node.Send(1, wire.ForGossip, nil)
	if w.run(HandshakeTimeout - time.Second); len(node.downs) > 0 || paused.Stats().Handshakes != 1 {
		t.Fatalf("before the timeout there are %d breaks, and %+v", len(node.downs), paused.Stats())
	}
	w.until("the dial fails", func() bool { return len(node.downs) > 0 })
	if w.run(10 * w.oneWay); w.now > HandshakeTimeout+time.Second || node.Stats().QueuedBytes+int64(paused.Stats().Handshakes) > 0 {
		t.Errorf("at %v: %+v and %+v", w.now, node.Stats(), paused.Stats())
	}
}

func TestAClosedCoreLeavesNothingRunning(t *testing.T) {
	for after := range time.Duration(12) {
		w := newWorld(t, 3, 1) // of which one never starts
		first, second := w.start(0), w.start(1)
		first.Part(&w.Roster.Members[1], nil, func(uint64, error) {})
		w.run(after * w.oneWay)
		first.stop()
		second.stop()
		downs := len(first.downs)
		if w.run(10 * w.oneWay); len(w.events) > 0 || len(first.downs) > downs {
			t.Errorf("closed after %d steps, there are %d timers, and %d more breaks", after, len(w.events), len(first.downs)-downs)
		}
	}
}

func TestALinkAgreesOnAVersionOrSaysThatThereIsNone(t *testing.T) {
	for speaks, talks := range map[versions]bool{{spoken.oldest, spoken.newest + 2}: true, {spoken.newest + 1, spoken.newest + 2}: false} {
		w := newWorld(t, 2, 1)
		ours, theirs := w.start(0), w.start(1, func(m *Core) { m.speaks = speaks })
		w.run(3 * time.Second)
		for _, link := range []wire.Path{ours.Path(1), theirs.Path(0)} {
			if (link.State == wire.Up) != talks || link.Unsupported == talks {
				t.Errorf("with a peer that speaks %v, the link is %+v", speaks, link)
			}
		}
	}
}

func TestAMemberBeforeTheLastReleaseIsUnsupported(t *testing.T) {
	ours := newWorld(t, 2, 1).start(0)
	for offers, want := range map[wire.Offers]error{wire.Offered: nil, wire.Offered &^ wire.OffersSubstitutes: errUnsupported} {
		c := &Conn{link: ours.linkTo(1)}
		err := c.readGreeting(greeting{process: 1, ticket: 1, offers: offers}.encode(versions{3, 4}))
		if !errors.Is(err, want) || ours.Path(1).Unsupported != (want != nil) {
			t.Errorf("with the offers %b: %v, and the link is %+v", offers, err, ours.Path(1))
		}
	}
}

func TestANodeThatIsFarBehindIsSentEveryStep(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.window = 1
	founder := w.start(0)
	founder.warmer.stop() // or it would make a link after the first step, and leave the rest to gossip
	w.Admit(addrOf(1))
	for size := 0; size <= MaxRecord; {
		size += len(w.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0001"}))
	}
	member := w.start(1)
	w.until("the founder is up to date", func() bool { return founder.cfg.Chain.Current().Number == w.Roster.Number })
	if member.dials != 1 {
		t.Errorf("it took %d dials", member.dials)
	}
}

func TestAStepThatIsForgedOrRepeatedEndsTheCatchingUp(t *testing.T) {
	for _, name := range []string{"forged", "repeated"} {
		w := newWorld(t, 1, 1)
		founder := w.start(0)
		s := &stream{machine: founder, other: &stream{machine: founder, closed: true}}
		if err := founder.Accept(s, founder.peer()); err != nil { // it has no link for its own key
			t.Fatal(err)
		}
		second, third := w.Admit(addrOf(1)), w.Admit(addrOf(2))
		bad := bytes.Clone(second)
		if name == "forged" {
			bad = bytes.Clone(third)
			bad[len(bad)-1]++
		}
		var items []byte
		for _, item := range [][]byte{greeting{process: 1, ticket: 1}.encode(spoken), greeting{process: 3, ticket: refusal}.encode(spoken), second, bad, third} {
			items = appendItem(items, item)
		}
		if err := s.conn.Receive(items); err == nil || founder.cfg.Chain.Current().Number != 2 {
			t.Errorf("%s: %v; the node holds roster %d", name, err, founder.cfg.Chain.Current().Number)
		}
	}
}

func TestAPartingIsTakenOnlyByAMemberThatKnowsOfTheRemoval(t *testing.T) {
	w := newWorld(t, 2, 1)
	member, leaver := w.pair()
	var taken []byte
	member.cfg.Parted = func(_ wire.NodeID, body []byte) { taken = body }
	removal, body := w.Step(roster.Step{Action: roster.Remove, Archive: "a0001"}), bytes.Repeat([]byte("bye"), MaxRecord)
	for _, m := range []*machine{leaver, member} {
		if err := m.cfg.CatchUp(removal); err != nil {
			t.Fatal(err)
		}
		done := false
		leaver.Part(&w.Roster.Members[0], body, func(version uint64, err error) {
			if done = true; (err == nil) != (m == member) || (version == w.Roster.Version()) != (m == member) {
				t.Errorf("version %d, and %v", version, err)
			}
		})
		if w.until("it is done", func() bool { return done }); bytes.Equal(taken, body) != (m == member) {
			t.Errorf("the member took %d bytes", len(taken))
		}
	}
}

func FuzzHandshake(f *testing.F) {
	hello := appendItem(nil, greeting{process: 1, ticket: 1, parting: "bye"}.encode(spoken))
	mutate.Add(f, hello, appendItem(appendItem(nil, greeting{process: 3, ticket: refusal}.encode(spoken)), []byte("step")))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		w := newWorld(t, 2, 1)
		node := w.start(0)
		for _, key := range w.Keys { // a stranger's, and a member's
			s := &stream{machine: node, other: &stream{machine: node, closed: true}}
			_ = node.Accept(s, Peer{Key: rostertest.Public(key)})
			for _, record := range [][]byte{first, second} {
				if err := s.conn.Receive(record); err != nil {
					s.end(err)
					break
				}
			}
		}
		if w.run(HandshakeTimeout + time.Second); node.Stats().Handshakes > 0 || node.cfg.Chain.Current().Number != 1 {
			t.Errorf("%+v", node.Stats())
		}
	})
}
