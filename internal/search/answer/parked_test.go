package answer

import (
	"testing"
	"time"

	"tidewater/internal/transport/ask"
)

// parking returns a bench that may show the first of its two writes, until the caller raises that.
func parking(t *testing.T) (b *bench, showable *uint64) {
	b, showable = newBench(t, "shown", "pending"), new(uint64(1))
	b.cfg.Showable, b.cfg.WakeRelease = func() uint64 { return *showable }, func() {}
	return b, showable
}

func TestAReplyWaitsUntilItsWritesMayBeShown(t *testing.T) {
	b, showable := parking(t)
	for _, bodies := range []int{10, 10, 0} { // the second comes from the cache
		b.ask(1, bodies)
		if b.Serve(); len(b.replies) > 0 {
			t.Fatalf("an ask for %d records was answered at once", bodies)
		}
	}
	if wait, pending := b.Release(b.now.Mono); !pending || wait <= 0 || wait > ask.DefaultDeadline || len(b.replies) > 0 || b.Stats.Cached.Load() != 1 {
		t.Fatalf("a wait of %v, %d replies, and %d from the cache", wait, len(b.replies), b.Stats.Cached.Load())
	}
	b.apply(upsert(t, "later"))
	*showable = 2
	if _, pending := b.Release(b.now.Mono); pending || len(b.replies) != 3 || b.parked.bytes != 0 {
		t.Fatalf("%d replies, and %d bytes are still parked", len(b.replies), b.parked.bytes)
	}
	for _, reply := range b.replies {
		if hits, err := ask.ParseHits(reply.Payload, "a", &firstPage); err != nil || len(hits.List) != 2 {
			t.Errorf("%d hits, %v", len(hits.List), err)
		}
	}
}

func TestAParkedReplyIsRefusedAtItsDeadlineOrWithoutRoom(t *testing.T) {
	b, _ := parking(t)
	b.ask(1, 10)
	b.Serve()
	b.Release(b.now.Mono + time.Second)
	b.parked.bytes = maxParkedBytes
	b.ask(1, 10)
	if b.Serve(); len(b.replies) != 2 {
		t.Fatalf("%d replies", len(b.replies))
	}
	for _, reply := range b.replies {
		if reply.Status != ask.Busy || reply.Payload != nil {
			t.Errorf("got %+v", reply)
		}
	}
}
