package link

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// exchange sends an ask and answers it.
func exchange(asker, owner *machine, ask, answer []byte) {
	asker.Helper()
	asker.ask(owner.self, ask)
	got := owner.next()
	if !bytes.Equal(got.body, ask) {
		asker.Fatal("the ask did not arrive")
	}
	if !owner.answer(got, answer) || !bytes.Equal(asker.next().body, answer) {
		asker.Fatal("the answer did not arrive")
	}
}

// prove asks until an exchange has gone by datagram without a chase.
func prove(asker, owner *machine) {
	asker.Helper()
	for range 100 {
		before := asker.Stats()
		exchange(asker, owner, []byte("ask"), []byte("answer"))
		if after := asker.Stats(); after.Exchanged > before.Exchanged && after.Chased == before.Chased && after.Lost == before.Lost {
			return
		}
		asker.run(firstTrialWait)
	}
	asker.Fatal("no ask went by datagram")
}

// farPair returns two machines that are 100 ms apart.
func farPair(t *testing.T) (w *world, asker, owner *machine) {
	w = newWorld(t, 2, 1)
	w.oneWay = 50 * time.Millisecond
	asker, owner = w.pair()
	return w, asker, owner
}

// drops returns a meddler that loses the datagrams at some places, counted from zero.
func drops(places ...int) func([]byte, func([]byte)) {
	n := -1
	return func(d []byte, forward func([]byte)) {
		if n++; !slices.Contains(places, n) {
			forward(d)
		}
	}
}

func (m *machine) askWithin(d time.Duration) wire.Request {
	r := wire.Request{To: 1, Purpose: wire.ForAsk, ID: 7, Within: d}
	m.Request(r, []byte("ask"))
	return r
}

func (m *machine) sentFor(u use) int { return int(m.sent[u].bytes.Load()) }

func counting(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(i % 251)
	}
	return b
}

func TestAsksAndAnswersOfEverySizeArriveOnce(t *testing.T) {
	for _, oneWay := range []time.Duration{time.Millisecond, farTrip} {
		w := newWorld(t, 2, 1)
		w.oneWay = oneWay
		asker, owner := w.pair()
		for _, size := range []int{0, 1, 1400, 5000, maxPiece, maxRequest, maxRequest + 1, maxReply, maxReply + 1, 1 << 20} {
			exchange(asker, owner, counting(size), nil)
			exchange(asker, owner, nil, counting(size))
		}
		if w.run(time.Second); len(asker.inbox)+len(owner.inbox)+len(asker.downs) > 0 || asker.awaited.Load() != 0 || len(w.events) > 0 || asker.Stats().Retried > 0 {
			t.Errorf("%d and %d more messages, %d timers, and %+v", len(asker.inbox), len(owner.inbox), len(w.events), asker.Stats())
		}
	}
}

func TestAnOrdinaryExchangeIsTwoDatagramsAndNoOtherEvent(t *testing.T) {
	w, asker, owner := farPair(t)
	owner.cfg.Handle = func(from wire.ReturnAddress, _ wire.Kind, body []byte) { owner.Reply(from, wire.ForAsk, body) }
	const asks = 100
	events, before := 0, w.datagrams
	for i := range 2 * asks { // they overlap
		if i < asks {
			asker.askWithin(750 * time.Millisecond)
		}
		for end := w.now + 20*time.Millisecond; w.step(end); {
			events++
		}
	}
	if len(asker.inbox) != asks || w.datagrams-before != 2*asks || events != 2*asks {
		t.Errorf("%d answers took %d datagrams and %d events", len(asker.inbox), w.datagrams-before, events)
	}
}

func TestALostRequestOrReplyCostsOneMoreRoundTrip(t *testing.T) {
	for loser := range 2 {
		w, asker, owner := farPair(t)
		[]*machine{asker, owner}[loser].meddle = drops(0)
		began := w.now
		asker.askWithin(750 * time.Millisecond)
		owner.answer(owner.next(), nil)
		asker.next()
		if s := asker.Stats(); w.now-began > 4*w.oneWay+2*replySlack || s.Retried != 1 || s.Lost != 1 || s.Chased > 0 || asker.Path(1).RTT != 2*w.oneWay {
			t.Errorf("it took %v, with %+v and %+v", w.now-began, s, asker.Path(1))
		}
	}
}

func TestARequestWithNoTimeForARetryGetsASecondChance(t *testing.T) {
	for loser := range 2 {
		w, asker, owner := farPair(t)
		[]*machine{asker, owner}[loser].meddle = drops(0)
		end := w.now + 3*w.oneWay
		asker.askWithin(3 * w.oneWay)
		owner.answer(owner.next(), nil)
		if asker.next(); w.now > end {
			t.Errorf("it was %v late", w.now-end)
		}
	}
}

func TestOnlyTheMissingPiecesAreSentAgain(t *testing.T) {
	_, asker, owner := farPair(t)
	owner.meddle = drops(3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14) // more than the parities restore
	exchange(asker, owner, nil, counting(40_000))
	if again := owner.sentFor(forRetry); again == 0 || again > 12*1448 || asker.Stats().Chased > 0 {
		t.Errorf("%d bytes were sent again, and %+v", again, asker.Stats())
	}
}

func TestEachLetterArrivesOnceWithoutWaitingForTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		meddle       func([]byte, func([]byte))
		size, atOnce int
	}{"two lost": {drops(0, 5), wire.MaxLetter, 18}, "all lost": {dropAll, wire.MaxLetter, 0}, "short": {nil, 1, 20}, "too long": {nil, 2000, 20}} {
		w, asker, owner := farPair(t)
		var body []byte
		for i := range byte(20) {
			body = wire.AppendBytes(body, bytes.Repeat([]byte{i}, c.size))
		}
		asker.askWithin(5 * time.Second)
		from := owner.next().from
		owner.meddle = c.meddle
		owner.Reply(from.InLetters(), wire.ForProbe, body)
		w.run(w.oneWay)
		atOnce, came := len(asker.inbox), map[string]bool{}
		w.run(2 * time.Second)
		for _, d := range asker.inbox {
			came[string(d.body)] = true
		}
		if atOnce != c.atOnce || len(asker.inbox) != 20 || len(came) != 20 || asker.awaited.Load() != 0 {
			t.Errorf("%s: %d came at once, and %d in all, of which %d differ", name, atOnce, len(asker.inbox), len(came))
		}
	}
}

func TestARequestIsNotTriedOnceItIsGivenUpAndItsReplyIsStillTaken(t *testing.T) {
	w, asker, owner := farPair(t)
	asker.Abandon(asker.askWithin(750 * time.Millisecond))
	got := owner.next()
	w.run(time.Second)
	owner.meddle = func(d []byte, forward func([]byte)) { forward(d); forward(d) }
	owner.answer(got, nil)
	if w.run(time.Second); asker.Stats().Retried > 0 || len(asker.inbox) != 1 || asker.awaited.Load() != 0 {
		t.Errorf("%d answers, and %+v", len(asker.inbox), asker.Stats())
	}
}

func TestAPathThatStopsCarryingDatagramsIsLeftAndTriedAgain(t *testing.T) {
	for loser := range 2 {
		_, asker, owner := farPair(t)
		[]*machine{asker, owner}[loser].meddle = dropAll
		for range 50 {
			exchange(asker, owner, []byte("ask"), make([]byte, 5000))
		}
		if s := asker.Stats(); s.Exchanged != 1 || s.Lost != 1 || len(asker.downs) > 0 {
			t.Errorf("%+v", s)
		}
		asker.meddle, owner.meddle = nil, nil
		prove(asker, owner)
	}
}

func TestRetriesAddLittleToTheWorkOfABusyPeer(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	owner.cfg.Handle = func(from wire.ReturnAddress, _ wire.Kind, _ []byte) {
		w.AfterFunc(700*time.Millisecond, func() { owner.Reply(from, wire.ForAsk, nil) })
	}
	const asks = 10_000
	for range asks {
		asker.askWithin(750 * time.Millisecond)
		w.run(5 * time.Millisecond)
	}
	w.run(time.Second)
	if s := asker.Stats(); len(asker.inbox) != asks || s.Retried+s.Chased > savedRetries+asks/retryCost || asker.Path(0).Rate != 0 {
		t.Errorf("%d answers, and %+v", len(asker.inbox), s)
	}
}

func TestAReplyThatIsLostForGoodEndsTheConnection(t *testing.T) {
	w, asker, owner := farPair(t)
	owner.meddle = dropAll
	asker.ask(1, nil)
	owner.answer(owner.next(), nil)
	for range 2 {
		owner.replies.keep(keptReply{sent: owner.replies.young.began + keepReplies}, nil)
	}
	w.until("both ends report the link down", func() bool { return len(asker.downs) > 0 && len(owner.downs) > 0 })
}

func TestADatagramIsTakenOnlyOnceAndOnlyOnItsOwnConnection(t *testing.T) {
	w, asker, owner := farPair(t)
	var ping []byte
	asker.meddle = func(d []byte, _ func([]byte)) { ping = d }
	asker.linkTo(1).conn.session.pingLocked(w.now)
	asker.meddle = nil
	pongs := func() int {
		before := w.datagrams
		owner.ReceiveDatagram(bytes.Clone(ping), netip.MustParseAddrPort(addrOf(0)), w.now)
		return w.datagrams - before
	}
	first, second := pongs(), pongs()
	asker.linkTo(1).conn.breakLocked(errReplaced)
	w.run(5 * time.Second)
	if third := pongs(); first != 1 || second+third > 0 || owner.Path(0).State != wire.Up {
		t.Errorf("it was answered %d, %d and %d times", first, second, third)
	}
}

func TestTheKeyChangesWithoutALoss(t *testing.T) {
	_, asker, owner := farPair(t)
	out, in := asker.linkTo(1).conn.session.out, &owner.linkTo(0).conn.session.in
	for epoch := range uint64(6) {
		out.packet = (epoch+1)<<epochBits - 3
		exchange(asker, owner, counting(10_000), nil)
	}
	if out.key.epoch != 6 || len(in.keys) > 3 || asker.Stats().Retried > 0 {
		t.Errorf("in epoch %d the receiver has %d keys, and %+v", out.key.epoch, len(in.keys), asker.Stats())
	}
}

// playLossy has two machines ask and answer each other through a path that loses, repeats, delays and damages datagrams.
func playLossy(t *testing.T, seed uint64, speaks versions) (trace uint64) {
	const asks = 300
	w := newWorld(t, 2, seed)
	w.oneWay = time.Duration(1+w.random.IntN(30)) * time.Millisecond
	first := w.start(0)
	w.speaks = speaks
	second := w.start(1)
	w.run(time.Second + 20*w.oneWay)
	var came [2][wire.Answer + 1][asks]int
	for i, m := range []*machine{first, second} {
		m.meddle = func(d []byte, forward func([]byte)) {
			switch late := time.Duration(w.random.Int64N(int64(2 * minPatience))); w.random.IntN(40) {
			case 0:
			case 1:
				d[w.random.IntN(len(d))] ^= 1 << w.random.IntN(8)
				forward(d)
			case 2, 3:
				forward(d)
				fallthrough
			case 4:
				w.AfterFunc(late, func() { forward(d) })
			default:
				forward(d)
			}
		}
		m.cfg.Handle = func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
			if came[i][kind][binary.LittleEndian.Uint32(body)]++; !bytes.Equal(body, bytes.Repeat(body[:4], len(body)/4)) {
				t.Fatalf("seed %d: a message changed", seed)
			}
			if answer := bytes.Repeat(body, 2); kind == wire.Ask {
				w.AfterFunc(time.Duration(w.random.Int64N(1<<w.random.IntN(29))), func() { m.Reply(from, wire.ForAsk, answer) })
			}
		}
		for n := range uint32(asks) {
			ask := bytes.Repeat(binary.LittleEndian.AppendUint32(nil, n), 1+w.random.IntN(1<<w.random.IntN(13)))
			w.AfterFunc(time.Duration(n)*20*time.Millisecond, func() { m.ask(1-m.self, ask) })
		}
	}
	w.run(time.Minute)
	for i := range came {
		for n := range asks {
			if ask, answer := came[i][wire.Ask][n], came[i][wire.Answer][n]; ask != 1 || answer != 1 {
				t.Fatalf("seed %d: ask %d came %d times, and its answer %d", seed, n, ask, answer)
			}
		}
	}
	if s := first.Stats(); s.Chased == 0 || len(first.downs) > 0 || first.awaited.Load() != 0 || len(w.events) > 0 {
		t.Errorf("seed %d: %d breaks, %d timers left, and %+v", seed, len(first.downs), len(w.events), s)
	}
	return w.trace
}

func TestEveryMessageArrivesOnceOnAnyPath(t *testing.T) {
	for seed := range uint64(20) {
		playLossy(t, seed, spoken)
	}
}

func TestASeedAlwaysSendsTheSameBytesAtTheSameTimes(t *testing.T) {
	if first, second := playLossy(t, 7, spoken), playLossy(t, 7, spoken); first != second {
		t.Errorf("traces %x and %x", first, second)
	}
}
