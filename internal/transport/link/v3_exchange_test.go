package link

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func newOldWorld(t testing.TB, members int, seed uint64) *world {
	w := newWorld(t, members, seed)
	w.speaks = versions{3, 3}
	return w
}

func TestV3AsksAndAnswersOfEverySizeArriveOnce(t *testing.T) {
	for _, oneWay := range []time.Duration{time.Millisecond, farTrip} {
		w := newOldWorld(t, 2, 1)
		w.oneWay = oneWay
		asker, owner := w.pair()
		prove(asker, owner)
		for _, size := range []int{0, 1, 1400, 5000, maxPiece, oldMaxLetter - letterHead, oldMaxLetter - letterHead + 1, oldMaxLetter, 1 << 20} {
			body := bytes.Repeat([]byte{byte(size)}, size)
			exchange(asker, owner, body, nil)
			exchange(asker, owner, nil, body)
		}
		if w.run(time.Second); len(asker.inbox)+len(owner.inbox)+len(asker.downs) > 0 || asker.awaited.Load() != 0 || len(w.events) > 0 {
			t.Errorf("%d and %d more messages, %d still awaited, %d timers", len(asker.inbox), len(owner.inbox), asker.awaited.Load(), len(w.events))
		}
	}
}

func TestV3ALostRequestOrReplyIsMadeGoodAndThePathIsTriedAgain(t *testing.T) {
	for _, losesReplies := range []bool{false, true} {
		asker, owner := newOldWorld(t, 2, 1).pair()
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

func TestV3AReplyThatIsLostForGoodEndsTheConnection(t *testing.T) {
	w := newOldWorld(t, 2, 1)
	asker, owner := w.pair()
	owner.meddle = dropAll
	asker.ask(1, nil)
	owner.answer(owner.next(), nil)
	for range 2 {
		owner.replies.keep(keptReply{sent: owner.replies.young.began + keepReplies}, nil)
	}
	w.until("both ends report the link down", func() bool { return len(asker.downs) > 0 && len(owner.downs) > 0 })
}

func TestV3APausedPeerTakesFewDatagramsAndLosesNothing(t *testing.T) {
	w := newOldWorld(t, 2, 1)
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
	if w.run(time.Second); asker.Stats().Exchanged != oldWindow || len(came) != asks || len(owner.inbox) > 0 {
		t.Errorf("%d datagrams, %d different asks, and %d more", asker.Stats().Exchanged, len(came), len(owner.inbox))
	}
	prove(asker, owner)
}

func TestV3AnAskerThatIsBehindWaitsALittleLongerBeforeItChases(t *testing.T) {
	w := newOldWorld(t, 2, 1)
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

func TestV3DatagramsOfAnEarlierConnectionAreRefused(t *testing.T) {
	w := newOldWorld(t, 2, 1)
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
		owner.ReceiveDatagram(d, netip.MustParseAddrPort(addrOf(0)), w.now)
	}
	if len(owner.inbox) > 0 {
		t.Error("it was delivered again")
	}
}

func TestV3ChasesFindRoomBehindOtherLinksBacklogs(t *testing.T) {
	var b backlog
	long, notes := make([]byte, noteHead+oldMaxLetter), 0
	for ; b.hasRoom(noteKind, len(long), 2*sharedLimit+int64(b.size())); notes++ {
		b.push(0, message{kind: noteKind, body: long})
	}
	if notes < 2*oldWindow || b.size() > 2*ownLimit {
		t.Errorf("%d notes were queued, in %d bytes", notes, b.size())
	}
}

func TestV3EveryMessageArrivesOnceOnAnyPath(t *testing.T) {
	for seed := range uint64(20) {
		playLossy(t, seed, versions{3, 3})
	}
}
