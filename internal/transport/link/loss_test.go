package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// seasonedPair returns two distant machines that have exchanged enough to know whether their path loses anything.
func seasonedPair(t *testing.T, meddle func([]byte, func([]byte))) (w *world, asker, owner *machine) {
	w, asker, owner = farPair(t)
	asker.meddle, owner.meddle = meddle, meddle
	owner.cfg.Handle = func(from wire.ReturnAddress, _ wire.Kind, body []byte) { owner.Reply(from, wire.ForAsk, body) }
	for range trustFrom + 100 {
		asker.askWithin(750 * time.Millisecond)
		w.run(5 * time.Millisecond)
	}
	w.run(time.Second)
	asker.meddle, owner.meddle, asker.inbox = nil, nil, nil
	return w, asker, owner
}

// waste returns the bytes that a stall of the owner causes, beside an ask and a long reply.
func waste(w *world, asker, owner *machine, stall, within time.Duration) int {
	spare := func() (sum int) {
		for _, u := range []use{forRetry, forChase, forParity} {
			sum += asker.sentFor(u) + owner.sentFor(u)
		}
		return sum
	}
	before := spare()
	owner.cfg.Handle = func(from wire.ReturnAddress, _ wire.Kind, _ []byte) { owner.Reply(from, wire.ForAsk, counting(3000)) }
	owner.paused = true
	asker.askWithin(within)
	w.run(w.oneWay + stall)
	owner.resume()
	if w.run(time.Second); len(asker.inbox) != 1 {
		w.Fatalf("%d answers", len(asker.inbox))
	}
	asker.inbox = nil
	return spare() - before
}

func TestStallsCauseRepeatsOnlyOnAPathThatLoses(t *testing.T) {
	const ms = time.Millisecond
	var overtaken func()
	n := 0
	reorders := func(d []byte, forward func([]byte)) {
		if n++; n == 100 {
			overtaken = func() { forward(d) }
		} else if forward(d); n == 110 {
			overtaken()
		}
	}
	for name, c := range map[string]struct {
		meddle func([]byte, func([]byte))
		loses  bool
	}{"sound": {}, "reordering": {meddle: reorders}, "lossy": {drops(100, 1001, 1500, 2001), true}} {
		w, asker, owner := seasonedPair(t, c.meddle)
		for _, times := range [][2]time.Duration{{200 * ms, 750 * ms}, {40 * ms, 150 * ms}} {
			if bytes := waste(w, asker, owner, times[0], times[1]); bytes > 0 != c.loses {
				t.Errorf("on a %s path, a stall of %v within %v cost %d bytes", name, times[0], times[1], bytes)
			}
		}
	}
}

func TestTheFirstLossOnAPathIsMadeGoodAndTheNextSooner(t *testing.T) {
	for loser := range 2 {
		w, asker, owner := seasonedPair(t, nil)
		for _, slack := range []time.Duration{stallSlack, 2 * replySlack} {
			[]*machine{asker, owner}[loser].meddle = drops(0)
			began := w.now
			asker.askWithin(750 * time.Millisecond)
			if asker.next(); w.now-began > 4*w.oneWay+slack {
				t.Errorf("it took %v", w.now-began)
			}
		}
	}
}

func TestAFewLossyPathsLeaveTheOthersLossless(t *testing.T) {
	w := newWorld(t, 6, 1)
	m := w.start(0)
	for id := 1; id < 6; id++ {
		w.start(id)
	}
	w.run(5 * time.Second)
	// receive has datagrams come from a peer, with a gap before each if it is lossy.
	receive := func(from wire.MachineID, datagrams int, lossy bool) {
		s := m.linkTo(from).conn.session
		for range datagrams {
			s.countLocked(11+2*bit(lossy), 10, w.now)
		}
	}
	lossless := func() bool { return m.linkTo(1).conn.session.losslessLocked(w.now) }
	receive(1, mostCredit, false)
	if receive(2, 100, true); !lossless() {
		t.Error("one bad path counts against all")
	}
	receive(3, 1, true)
	if receive(4, 1, true); lossless() {
		t.Error("losses on path after path do not")
	}
	if receive(1, lossCost, false); !lossless() {
		t.Error("they are never forgotten")
	}
}
