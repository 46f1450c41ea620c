package answer

import (
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
	"tidewater/internal/transport/wire"
)

func (b *bench) receive(from wire.MachineID, req ask.Request) {
	if err := b.Receive(b.now, from, req.Append(nil)); err != nil {
		b.t.Fatal(err)
	}
}

func TestRecordsLingerUntilTheirOwnPlannerReleasesThem(t *testing.T) {
	b := newBench(t, "held", "key only")
	search := ask.Search{Bodies: 1, Page: firstPage, Query: (&query.Query{}).Append(nil)}
	b.receive(1, ask.Request{ID: 7, Op: ask.OpSearch, Budget: ask.DefaultDeadline, Linger: true, Payload: search.Append(nil)})
	b.Serve()
	if wait := b.delete("key only"); wait != 0 {
		t.Errorf("a record that was not sent: wait %v", wait)
	}
	b.receive(2, ask.Request{ID: 7, Op: ask.OpCancel})
	b.receive(1, ask.Request{ID: 8, Op: ask.OpCancel})
	if wait, all := b.delete("held"), b.Held(b.now, AnyID); wait < ask.Linger+ask.DefaultDeadline || all != wait {
		t.Errorf("before the release: wait %v, and %v for any id", wait, all)
	}
	b.receive(1, ask.Request{ID: 7, Op: ask.OpCancel})
	if wait := b.Held(b.now, "held"); wait < ask.DefaultDeadline || wait > time.Second {
		t.Errorf("after it: wait %v", wait)
	}
}

func TestRecordsThatFindNoRoomToLingerAreHeldForAllOfThatTime(t *testing.T) {
	var h handouts
	asks := uint64(2 * maxLingering / askIDs)
	for id := range asks {
		h.hand([]uint64{id}, 0, 0, &job{ID: id, Deadline: time.Second, Work: ask.Request{Linger: true}})
	}
	if until := h.delete([]uint64{asks - 1}, 1, 0); h.lingering.size > maxLingering || until < ask.Linger+time.Second {
		t.Errorf("%d are kept, and the last is held until %v", h.lingering.size, until)
	}
	h.hand([]uint64{0}, 1, time.Minute, &job{Deadline: time.Minute, Work: ask.Request{Linger: true}})
	if len(h.lingering.asks) != 1 {
		t.Errorf("%d asks are kept after a minute", len(h.lingering.asks))
	}
}
