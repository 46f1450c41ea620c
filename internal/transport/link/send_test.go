package link

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/base/wire"
)

func TestAReplyAnswersItsOwnRequestAndNoOther(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	asker.ask(1, []byte("slow"))
	asker.ask(1, []byte("quick"))
	slow, quick := owner.next(), owner.next()
	owner.Send(0, wire.ForRelease, nil) // no reply at all
	owner.answer(quick, nil)
	w.run(10 * w.oneWay)
	if open := asker.linkTo(1).conn.session.open; len(open) != 1 || string(open[0].body) != "slow" || len(asker.inbox) != 2 {
		t.Fatalf("%d requests are open, and %d messages came", len(open), len(asker.inbox))
	}
	owner.answer(slow, nil)
	if w.run(time.Second); asker.Stats().Chased > 0 || len(asker.inbox) != 3 {
		t.Errorf("%d messages came, and %+v", len(asker.inbox), asker.Stats())
	}
}

func TestAReplyToARequestOfAnEarlierConnectionTakesTheStream(t *testing.T) {
	w := newWorld(t, 2, 1)
	asker, owner := w.pair()
	asker.ask(1, nil)
	earlier := owner.next()
	asker.linkTo(1).conn.breakLocked(errReplaced)
	w.run(time.Second)
	asker.ask(1, nil)
	if later := owner.next(); later.from.Exchange&maxNumber != earlier.from.Exchange&maxNumber {
		t.Fatalf("the two have numbers %x and %x", earlier.from.Exchange, later.from.Exchange)
	}
	owner.answer(earlier, nil)
	if asker.next(); asker.awaited.Load() != 1 {
		t.Error("it ended the later request")
	}
}

func TestARequestThatIsAbandonedOrLateIsDroppedUnlessItHasBegun(t *testing.T) {
	for name, c := range map[string]struct {
		cold  bool
		lacks wire.Offers
		want  []byte
	}{
		"while the link is dialled":        {true, 0, []byte{3, 4}},
		"behind a full socket":             {false, wire.OffersLongLane, []byte{0, 3, 4}},
		"in the long lane, even if it has": {false, 0, []byte{3, 4}},
	} {
		w := newWorld(t, 2, 1)
		w.oneWay = 100 * time.Millisecond
		asker, owner := w.start(0), w.start(1)
		if !c.cold {
			w.run(5 * time.Second)
			asker.linkTo(1).conn.peer.offers &^= c.lacks
		}
		var sent []wire.Request
		for id, within := range []time.Duration{w.oneWay, 0, w.oneWay, time.Minute, 0} {
			body := make([]byte, 4*w.window)
			body[0], sent = byte(id), append(sent, wire.Request{To: 1, Purpose: wire.ForAsk, ID: uint64(id), Within: within})
			asker.Request(sent[id], body)
		}
		asker.Abandon(sent[0])
		asker.Abandon(sent[1])
		asker.Abandon(wire.Request{To: 1, Purpose: wire.ForProbe, ID: 3})
		w.run(30 * time.Second)
		var got []byte
		for _, d := range owner.inbox {
			got = append(got, d.body[0])
		}
		if !cmp.Equal(got, c.want) || asker.Stats().QueuedBytes != 0 || len(asker.downs) > 0 {
			t.Errorf("%s: requests %v came, and %+v", name, got, asker.Stats())
		}
	}
}

func TestEveryByteThatIsSentIsCountedByItsPurpose(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.oneWay = dearTrip / 2
	asker, owner := w.pair()
	exchange(asker, owner, make([]byte, 100), make([]byte, 5000))
	asker.Send(1, wire.ForLayer, make([]byte, 1<<20))
	owner.next()
	asker.meddle = dropAll
	exchange(asker, owner, nil, nil)
	w.run(time.Second)
	messages, bytes := map[string]uint64{}, uint64(0)
	for _, sent := range append(asker.Stats().Sent, owner.Stats().Sent...) {
		messages[sent.Purpose] += sent.Messages
		bytes += sent.Bytes
	}
	delete(messages, "handshake") // dials may cross
	delete(messages, "trial")     // which soundings add to
	want := map[string]uint64{"ask": 2, "ask_reply": 2, "layer": 1, "chase": 2, "retry": 1, "parity": 1}
	if diff := cmp.Diff(want, messages); diff != "" || bytes != w.bytes {
		t.Errorf("%d bytes were counted of %d\n%s", bytes, w.bytes, diff)
	}
}
