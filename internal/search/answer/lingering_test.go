package answer

import (
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

func (b *bench) receive(from wire.MachineID, req ask.Request) {
	if err := b.Receive(b.now, wire.ReturnAddress{Machine: from}, req.Append(nil)); err != nil {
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
	if wait, all := b.delete("held"), b.Held(b.now, b.store.Seq(), AnyID); wait < ask.Linger+ask.DefaultDeadline || all != wait {
		t.Errorf("before the release: wait %v, and %v for any id", wait, all)
	}
	b.receive(1, ask.Request{ID: 7, Op: ask.OpCancel})
	if wait := b.Held(b.now, b.store.Seq(), "held"); wait < ask.DefaultDeadline || wait > time.Second {
		t.Errorf("after it: wait %v", wait)
	}
}

func TestRecordsThatFindNoRoomToLingerAreHeldForAllOfThatTime(t *testing.T) {
	var h handouts
	asks := uint64(2 * maxLingering / askIDs)
	for id := range asks {
		h.hand([]uint64{id}, 0, 0, &job{ID: id, Deadline: time.Second, Work: ask.Request{Linger: true}})
	}
	if until, _ := h.end([]uint64{asks - 1}, 0, 0); h.lingering.size > maxLingering || until < ask.Linger+time.Second {
		t.Errorf("%d are kept, and the last is held until %v", h.lingering.size, until)
	}
	h.hand([]uint64{0}, 1, time.Minute, &job{Deadline: time.Minute, Work: ask.Request{Linger: true}})
	if h.lingering.size != 1+askIDs || h.lingering.crowded.Load() {
		t.Errorf("%d are kept after a minute", h.lingering.size)
	}
}

// linger has a planner ask for one record, and lets the hold of that ask run out.
func (b *bench) linger(from wire.MachineID, id uint64, released ask.Released, record string) {
	search := ask.Search{Bodies: 1, Page: firstPage, Query: query.AnyID(record).Append(nil)}
	b.receive(from, ask.Request{ID: id, Op: ask.OpSearch, Budget: ask.DefaultDeadline, Linger: true, Released: released, Payload: search.Append(nil)})
	b.Serve()
	b.now = b.now.Add(time.Second)
}

func TestAnAskReleasesOnlyTheEarlierOnesOfItsOwnProcess(t *testing.T) {
	for name, c := range map[string]struct {
		from     wire.MachineID
		released ask.Released
		held     bool
	}{
		"its own":             {1, ask.Released{Planner: 5, Below: 11}, false},
		"not that far":        {1, ask.Released{Planner: 5, Below: 10}, true},
		"another process":     {1, ask.Released{Planner: 6, Below: 11}, true},
		"an earlier release":  {1, ask.Released{}, true},
		"another member":      {2, ask.Released{Planner: 5, Below: 11}, true},
		"the member's mirror": {wire.NodeID(1).Machine(1), ask.Released{Planner: 5, Below: 11}, true},
	} {
		b := newBench(t, "held")
		b.linger(1, 10, ask.Released{Planner: 5}, "held")
		b.linger(c.from, 20, c.released, "absent")
		if wait := b.delete("held"); wait > 0 != c.held {
			t.Errorf("after an ask of %s: wait %v", name, wait)
		}
	}
}

func TestADeleteRecallsItsRecordUntilThePlannerReleasesIt(t *testing.T) {
	b, process := newBench(t, "held", "other"), ask.Released{Planner: 5}
	b.linger(1, 10, process, "held")
	b.linger(1, 10, process, "held") // sent again after a link broke
	b.linger(1, 11, process, "other")
	b.linger(2, 10, process, "other")
	b.linger(3, 10, ask.Released{}, "held") // a planner that cannot be recalled
	want := []recall{{planner{1, 5}, []uint64{10, 10}}}
	if b.delete("held"); b.Held(b.now, b.store.Seq(), "held") == 0 || !reflect.DeepEqual(b.recalls, want) {
		t.Fatalf("the recalls are %v, want %v", b.recalls, want)
	}
	b.receive(3, ask.Request{ID: 10, Op: ask.OpCancel})
	if b.now = b.now.Add(recallAgain); b.Held(b.now, b.store.Seq(), "held") == 0 || len(b.recalls) != 2 {
		t.Fatalf("after the first was lost, the recalls are %v", b.recalls)
	}
	b.receive(1, ask.Request{Op: ask.OpCancel, Released: process, Asks: []uint64{12, 10}})
	if held, other := b.Held(b.now, b.store.Seq(), "held"), b.delete("other"); held != 0 || other == 0 {
		t.Errorf("after its release the record is held for %v, and another for %v", held, other)
	}
}

func TestACrowdedOwnerWantsEveryAskReleased(t *testing.T) {
	b := newBench(t, "held")
	b.linger(1, 1, ask.Released{Planner: 5}, "held")
	b.handouts.hand(make([]uint64, crowdedAt), 1, b.now.Mono, &job{From: 2, Deadline: b.now.Mono, Work: ask.Request{Linger: true}})
	b.linger(1, 2, ask.Released{Planner: 5}, "held")
	if !b.replies[0].Recalls || b.replies[1].Recalls {
		t.Errorf("the replies are %+v", b.replies)
	}
}
