package link

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"tidewater/internal/transport/wire"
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

func TestAsksAndAnswersOfEverySizeArriveOnce(t *testing.T) {
	for _, oneWay := range []time.Duration{time.Millisecond, farTrip} {
		w := newWorld(t, 2, 1)
		w.oneWay = oneWay
		asker, owner := w.pair()
		prove(asker, owner)
		for _, size := range []int{0, 1, 1400, 5000, maxPiece, maxLetter - letterHead, maxLetter - letterHead + 1, maxLetter, 1 << 20} {
			body := bytes.Repeat([]byte{byte(size)}, size)
			exchange(asker, owner, body, nil)
			exchange(asker, owner, nil, body)
		}
		if w.run(time.Second); len(asker.inbox)+len(owner.inbox)+len(asker.downs) > 0 || asker.awaited.Load() != 0 || len(w.events) > 0 {
			t.Errorf("%d and %d more messages, %d still awaited, %d timers", len(asker.inbox), len(owner.inbox), asker.awaited.Load(), len(w.events))
		}
	}
}

func TestALostRequestOrReplyIsMadeGoodAndThePathIsTriedAgain(t *testing.T) {
	for _, losesReplies := range []bool{false, true} {
		asker, owner := newWorld(t, 2, 1).pair()
		loser := asker
		if losesReplies {
			loser = owner
		}
		loser.meddle = dropAll
		for range 50 {
			exchange(asker, owner, []byte("ask"), make([]byte, 5000))
		}
		if s := asker.Stats(); s.Exchanged != 1 || s.Lost != 1 || len(asker.downs) > 0 {
			t.Errorf("losing replies %v: %+v", losesReplies, s)
		}
		loser.meddle = nil
		prove(asker, owner)
	}
}

func TestAReplyThatIsLostForGoodEndsTheConnection(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	owner.meddle = dropAll
	asker.ask(1, nil)
	owner.answer(owner.next(), nil)
	for range 2 {
		owner.replies.keep(owner.replies.young.began+keepReplies, nil, 0, letter{})
	}
	w.until("both ends report the link down", func() bool { return len(asker.downs) > 0 && len(owner.downs) > 0 })
}

func TestAPausedPeerTakesFewDatagramsAndLosesNothing(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	owner.paused = true
	const asks = 500
	for i := range uint32(asks) {
		asker.ask(1, binary.LittleEndian.AppendUint32(nil, i))
	}
	w.until("all are chased", func() bool { return asker.awaited.Load() == 0 })
	owner.resume()
	came := map[string]bool{}
	for range asks {
		came[string(owner.next().body)] = true
	}
	if w.run(time.Second); asker.Stats().Exchanged != windowSize || len(came) != asks || len(owner.inbox) > 0 {
		t.Errorf("%d datagrams, %d different asks, and %d more", asker.Stats().Exchanged, len(came), len(owner.inbox))
	}
	prove(asker, owner)
}

func TestAnAskerThatIsBehindWaitsALittleLongerBeforeItChases(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	asker.ask(1, nil)
	asker.paused = true
	owner.answer(owner.next(), nil)
	w.run(minPatience + replySlack/2)
	asker.resume()
	if w.run(time.Second); len(asker.inbox) != 1 || asker.Stats().Chased > 0 {
		t.Errorf("%d answers, and %+v", len(asker.inbox), asker.Stats())
	}
}

func TestDatagramsOfAnEarlierConnectionAreRefused(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	var old []byte
	asker.meddle = func(d []byte, _ func([]byte)) { old = d }
	exchange(asker, owner, []byte("once"), nil)
	asker.meddle = nil
	asker.linkTo(1).conn.breakLocked(errReplaced)
	w.until("the link is up again", func() bool {
		return len(owner.downs) > 0 && asker.Path(1).State == wire.Up && owner.Path(0).State == wire.Up
	})
	for _, flip := range []byte{0, diallerFlag} {
		d := bytes.Clone(old)
		d[9] ^= flip
		owner.ReceiveDatagram(d, 0)
	}
	if len(owner.inbox) > 0 {
		t.Error("it was delivered again")
	}
}

func TestChasesFindRoomBehindOtherLinksBacklogs(t *testing.T) {
	var b backlog
	long, notes := make([]byte, noteHead+maxLetter), 0
	for ; b.hasRoom(noteKind, len(long), 2*sharedLimit+int64(b.size())); notes++ {
		b.push(0, message{kind: noteKind, body: long})
	}
	if notes < 2*windowSize || b.size() > 2*noteLimit {
		t.Errorf("%d notes were queued, in %d bytes", notes, b.size())
	}
}

// playLossy has two machines ask and answer each other through a path that loses, repeats, delays and damages datagrams.
func playLossy(t *testing.T, seed uint64) (trace uint64) {
	const asks = 300
	w := newWorld(t, 2, seed)
	w.oneWay = time.Duration(1+w.random.IntN(30)) * time.Millisecond
	first, second := w.pair()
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
		playLossy(t, seed)
	}
}

func TestASeedAlwaysSendsTheSameBytesAtTheSameTimes(t *testing.T) {
	if first, second := playLossy(t, 7), playLossy(t, 7); first != second {
		t.Errorf("traces %x and %x", first, second)
	}
}
