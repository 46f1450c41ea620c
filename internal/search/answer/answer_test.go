package answer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// bench is an Answerer over a real store, on which each reading of the clock takes a millisecond.
type bench struct {
	*Answerer
	t       *testing.T
	now     clock.Instant
	onClock func()
	disk    *vfs.Mem
	store   *store.Store
	current bool
	replies []ask.Reply
	to      []wire.MachineID
	recalls []recall
}

func newBench(t *testing.T, ids ...string) *bench {
	disk := vfs.NewMem()
	st, err := store.Open(store.Config{FS: disk, Archive: "a", Wake: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{t: t, disk: disk, store: st, current: true, now: clock.Instant{Mono: time.Hour}}
	b.Answerer = New(Config{
		Store: st, Net: wire.Over(b), Cores: 1, Admission: admission.New(admission.Nobody, func() int { return 1 }), Wake: func() {}, Failed: func(error) {}, Roster: func() uint64 { return 1 },
		Lag:     func() time.Duration { return 0 },
		Current: func(*ask.Request) bool { return b.current },
		Clock: func() clock.Instant {
			if b.onClock != nil {
				b.onClock()
			}
			b.now = b.now.Add(time.Millisecond)
			return b.now
		},
	})
	for _, id := range ids {
		b.apply(upsert(t, id))
	}
	return b
}

func upsert(t *testing.T, id string) store.Op {
	r, err := record.Parse([]byte(`{"type":"Feature","id":"` + id + `","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`))
	if err != nil {
		t.Fatal(err)
	}
	return store.Op{Kind: store.Upsert, ID: id, Record: r}
}

func (b *bench) apply(op store.Op) uint64 {
	seq, err := b.store.Apply([]store.Op{op})
	if err != nil {
		b.t.Fatal(err)
	}
	return seq
}

func (b *bench) delete(id string) time.Duration {
	return b.Deleted(b.now, b.apply(store.Op{Kind: store.Delete, ID: id}), id)
}

func (b *bench) Path(wire.MachineID) wire.Path { return wire.Path{} }

func (b *bench) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	if kind == wire.Ask {
		req, err := ask.ParseRequest(body)
		b.recalls = append(b.recalls, recall{planner{to, req.Released.Planner}, req.Asks})
		return err == nil
	}
	reply, err := ask.ParseReply(slices.Clone(body))
	b.replies, b.to = append(b.replies, reply), append(b.to, to)
	return err == nil
}

var firstPage = query.Page{Limit: 10}

func (b *bench) ask(from wire.MachineID, bodies int) {
	search := ask.Search{Bodies: bodies, Page: firstPage, Query: (&query.Query{}).Append(nil)}
	req := ask.Request{Op: ask.OpSearch, Budget: 750 * time.Millisecond, Payload: search.Append(nil)}
	if err := b.Receive(b.now, wire.ReturnAddress{Machine: from}, req.Append(nil)); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) search(bodies int) (ids []string) {
	b.ask(1, bodies)
	b.Serve()
	hits, err := ask.ParseHits(b.replies[len(b.replies)-1].Payload, "a", &firstPage)
	if err != nil {
		b.t.Fatal(err)
	}
	for _, hit := range hits.List {
		ids = append(ids, string(hit.ID))
	}
	return ids
}

func TestDeleteWaitsOnlyForSearchesThatHoldItsRecord(t *testing.T) {
	b := newBench(t, "held", "key only", "later")
	b.search(1)
	if wait := b.delete("held"); wait < 750*time.Millisecond+ask.Grace || wait > time.Second {
		t.Errorf("a record in a search's hands: wait %v", wait)
	}
	if wait := b.Deleted(b.now, b.store.Seq(), "held"); wait < 750*time.Millisecond {
		t.Errorf("a retry: wait %v", wait)
	}
	if wait := b.delete("key only"); wait != 0 {
		t.Errorf("a record that was not sent: wait %v", wait)
	}
	b.search(1)
	b.now = b.now.Add(time.Second)
	if wait := b.delete("later"); wait != 0 {
		t.Errorf("after the search's deadline: wait %v", wait)
	}
	if b.Inherit(b.now); b.Deleted(b.now, 0, "any") < ask.MaxDeadline {
		t.Error("after a start, a delete did not wait for the longest deadline")
	}
}

func TestSearchThatLosesTheRaceWithADeleteReadsAgain(t *testing.T) {
	for at := 1; at <= 2; at++ {
		b := newBench(t, "a", "b")
		readings := 0
		b.onClock = func() {
			if readings++; readings == at && b.delete("a") != 0 {
				t.Error("the delete waited, so the race did not happen")
			}
		}
		if ids := b.search(10); !slices.Equal(ids, []string{"b"}) {
			t.Errorf("delete at reading %d: returned %v", at, ids)
		}
	}
}

func TestCachedRepliesEndWithAWriteAndStillHoldDeletes(t *testing.T) {
	b := newBench(t, "a", "b")
	b.search(10)
	b.now = b.now.Add(time.Minute)
	if b.search(10); b.Stats.Cached.Load() != 1 {
		t.Error("an identical ask was searched again")
	}
	if b.delete("a") == 0 {
		t.Error("a cached reply did not hold back the delete")
	}
	if ids := b.search(10); !slices.Equal(ids, []string{"b"}) {
		t.Errorf("after the delete: %v", ids)
	}
}

func TestRecoveringNodeDoesNotAnswer(t *testing.T) {
	b := newBench(t, "a")
	b.current = false
	b.ask(1, 1)
	if b.Serve(); b.replies[0].Status != ask.Recovering || len(b.replies[0].Payload) > 0 {
		t.Errorf("%+v", b.replies[0])
	}
}

func TestAnAskOfALaterReleaseIsUnsupported(t *testing.T) {
	later := wire.AppendUint(nil, 99*wire.Field|wire.Required, 1)
	searchOf := func(q []byte) []byte { return (&ask.Search{Page: firstPage, Query: q}).Append(nil) }
	all := query.All().Append(nil)
	for name, c := range map[string]struct {
		op            ask.Op
		payload, tail []byte
	}{
		"an operation":           {op: ask.OpRecall + 1},
		"a field of the request": {ask.OpSearch, searchOf(all), later},
		"a field of the search":  {op: ask.OpSearch, payload: append(searchOf(all), later...)},
		"a condition":            {op: ask.OpSearch, payload: searchOf(slices.Concat(later, all))},
		"a condition in stats":   {op: ask.OpStats, payload: slices.Concat(later, all)},
	} {
		b := newBench(t, "a")
		req := ask.Request{ID: 7, Op: c.op, Budget: time.Second, Payload: c.payload}
		err := b.Receive(b.now, wire.ReturnAddress{Machine: 1}, append(req.Append(nil), c.tail...))
		if b.Serve(); err != nil || len(b.replies) != 1 || b.replies[0].ID != 7 || b.replies[0].Status != ask.Unsupported {
			t.Errorf("%s: %v, %+v", name, err, b.replies)
		}
	}
}

func TestGreedyPlannerDelaysOnlyItself(t *testing.T) {
	b := newBench(t, "a")
	for range 50 {
		b.search(1)
	}
	b.replies, b.to = nil, nil
	for range 1000 {
		b.ask(1, 1)
	}
	shed := len(b.replies)
	if shed < 500 || b.replies[0].Status != ask.Busy {
		t.Errorf("%d of 1,000 asks were turned away at once, though each takes 2 ms of their 750", shed)
	}
	b.ask(2, 1)
	for b.Serve() {
	}
	if at := slices.Index(b.to, 2); at > shed+1 || b.replies[at].Status != ask.OK || len(b.replies) != 1001 {
		t.Errorf("the other planner was served at turn %d, and %d asks had a reply", at-shed, len(b.replies))
	}
}

func TestDamageToAPageInUseIsFoundWithinAMinute(t *testing.T) {
	b := newBench(t)
	var ops []store.Op
	for i := range 3000 { // enough to go straight into a segment
		ops = append(ops, upsert(t, fmt.Sprint("record", i)))
	}
	if _, err := b.store.Apply(ops); err != nil {
		t.Fatal(err)
	}
	first := b.search(0)[0]
	for _, name := range b.disk.Names() {
		file, err := b.disk.Map(name)
		if err != nil {
			t.Fatal(err)
		}
		// A segment stores what its ids share once, apart from their numbers.
		if at := bytes.Index(file.Bytes(), []byte("record")); at >= 0 && strings.HasSuffix(name, ".seg") {
			file.Bytes()[at] ^= 1
		}
	}
	for bodies := range 6 { // which differ, so that no reply is cached
		b.now = b.now.Add(10 * time.Second)
		b.ask(1, 1+bodies)
		b.Serve()
	}
	if got := b.search(7)[0]; got != first || b.store.Stats().Damaged != 1 {
		t.Errorf("%s came back as %s, with %d segments known to be damaged", first, got, b.store.Stats().Damaged)
	}
}

func TestRewrittenAndDeletedRecordsDoNotCountInStatistics(t *testing.T) {
	b := newBench(t)
	for _, id := range []string{"kept", "kept", "gone", "kept"} {
		r, err := record.Parse([]byte(`{"type":"Feature","id":"` + id + `","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"oil spill"}}`))
		if err != nil {
			t.Fatal(err)
		}
		b.apply(store.Op{Kind: store.Upsert, ID: id, Record: r})
	}
	b.delete("gone")
	oil := query.Query{Op: query.Word, Words: []string{"oil"}}
	req := ask.Request{Op: ask.OpStats, Budget: time.Second, Payload: oil.Append(nil)}
	if err := b.Receive(b.now, wire.ReturnAddress{Machine: 1}, req.Append(nil)); err != nil {
		t.Fatal(err)
	}
	b.Serve()
	if got, err := ask.ParseStats(b.replies[0].Payload, 1); err != nil || got.Records != 1 || got.Words != 2 || got.Holding[0] != 1 {
		t.Errorf("%+v, %v", got, err)
	}
}

// Planners take all that follows a reply's date for its way to them.
func TestAReplyIsDatedAfterItsWork(t *testing.T) {
	b := newBench(t, "a")
	var worked int64
	b.cfg.Current = func(*ask.Request) bool {
		b.now = b.now.Add(100 * time.Millisecond)
		worked = b.now.Wall
		return true
	}
	if b.search(10); b.replies[0].Date < worked {
		t.Errorf("it is dated %d, and the work went on until %d", b.replies[0].Date, worked)
	}
}
