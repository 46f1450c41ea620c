package link

import (
	"bytes"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// thinPair has no datagrams, and an owner with 1 Mbit/s that has begun an answer of 4 MiB.
func thinPair(t *testing.T, deadline time.Duration, lacks wire.Offers) (w *world, asker, owner *machine) {
	w = newWorld(t, 2, 1)
	w.oneWay = 15 * time.Millisecond
	asker, owner = w.start(0), w.start(1, capped(125_000))
	asker.meddle, owner.meddle = dropAll, dropAll
	w.run(2 * time.Second)
	owner.linkTo(0).conn.peer.offers &^= lacks
	asker.askWithin(deadline)
	owner.answer(owner.next(), counting(4<<20))
	return w, asker, owner
}

func TestShortAnswersPassALongOne(t *testing.T) {
	_, asker, owner := thinPair(t, time.Minute, 0)
	for range 10 {
		if !answered(asker, owner, 5000) {
			t.Fatal("a short answer was late")
		}
	}
	asker.inbox = nil
	if got := asker.next(); got.kind != wire.Answer || !bytes.Equal(got.body, counting(4<<20)) {
		t.Errorf("the long answer came as %d bytes of kind %d", len(got.body), got.kind)
	}
}

func TestALongAnswerIsAbandonedAtItsDeadline(t *testing.T) {
	w, asker, owner := thinPair(t, 8*time.Second, 0)
	if w.run(8100 * time.Millisecond); owner.queued.Load() != 0 || asker.assembling.Load() != 0 || len(asker.inbox) > 0 {
		t.Fatalf("%d bytes still wait, and the asker holds %d", owner.queued.Load(), asker.assembling.Load())
	}
	if exchange(asker, owner, counting(100_000), counting(200_000)); len(asker.downs) > 0 {
		t.Error("the link broke")
	}
}

func TestAPeerWithNoLongLaneIsSentAllOfAnAnswerThatHasBegun(t *testing.T) {
	_, asker, _ := thinPair(t, 8*time.Second, wire.OffersLongLane)
	if got := asker.next(); len(got.body) != 4<<20 || len(asker.downs) > 0 {
		t.Errorf("%d bytes came, and the link broke %d times", len(got.body), len(asker.downs))
	}
}
