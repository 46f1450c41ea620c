package answer

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/idset"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

func TestAnOwnerVouchesOnlyForRecordsThatItKnowsWereNotDeleted(t *testing.T) {
	b := newBench(t, "replaced", "deleted")
	b.cfg.HearsOfAllDeletes = true
	b.Answerer = New(b.cfg)
	want := func(vouches bool, id string, undeleted time.Duration, why string) {
		t.Helper()
		search := ask.Search{Bodies: 1, Page: firstPage, Undeleted: undeleted, Query: query.AnyID(id).Append(nil)}
		req := ask.Request{Op: ask.OpSearch, Budget: ask.DefaultDeadline, Payload: search.Append(nil)}
		if err := b.Receive(b.now, wire.ReturnAddress{Machine: 1}, req.Append(nil)); err != nil {
			t.Fatal(err)
		}
		b.Serve()
		if hits, err := ask.ParseHits(b.replies[len(b.replies)-1].Payload, "a", &firstPage); err != nil || (len(hits.List) == 1) != vouches {
			t.Errorf("%s: %d hits, and %v", why, len(hits.List), err)
		}
	}
	b.now = b.now.Add(time.Minute)
	b.delete("deleted")
	b.apply(upsert(t, "deleted"))
	b.apply(upsert(t, "replaced"))
	b.now = b.now.Add(time.Minute)
	want(true, "replaced", 90*time.Second, "a record that was replaced")
	want(false, "deleted", 90*time.Second, "one that was deleted and written again")
	want(true, "deleted", 30*time.Second, "the time since")
	want(false, "replaced", time.Hour, "a time before the process began")

	many := make(idset.Set, 2*generation)
	for i := range many {
		many[i] = uint64(i)
	}
	b.lately.note(many, b.now.Mono)
	want(false, "deleted", 90*time.Second, "a delete that is forgotten")
	b.now, b.cfg.HearsOfAllDeletes = b.now.Add(time.Minute), false
	want(false, "replaced", time.Second, "at a mirror")
}
