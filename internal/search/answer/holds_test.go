package answer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func (h *holds) size() (n int) {
	for i := range h {
		n += h[i].used
	}
	return n
}

// An export hands out 80,000 records a second, each for the longest deadline.
func TestAnExportHoldsNoRecordButItsOwn(t *testing.T) {
	var h holds
	random, twin, now := rand.New(rand.NewPCG(1, 1)), map[uint64]time.Duration{}, time.Hour
	for i := range 2_000_000 {
		id := random.Uint64()
		now += time.Second / 80_000
		if h.add(id, now, now+longestHold); i%1000 == 0 {
			twin[id] = now + longestHold
			h.add(id, now, now+time.Second)
			if end := h.end(random.Uint64()); end > now {
				t.Fatalf("after %d records, another is held for %v", i, end-now)
			}
		}
	}
	for id, until := range twin {
		if until > now && h.end(id) != until {
			t.Fatalf("a record is held until %v, not %v", h.end(id), until)
		}
	}
	for id := range uint64(holdShards) {
		h.add(id, now+longestHold, now+2*longestHold)
	}
	if h.size() != holdShards {
		t.Errorf("%d holds outlived their searches", h.size()-holdShards)
	}
}

func TestRecordsPastTheBoundAreStillHeld(t *testing.T) {
	var h holds
	const ids = 3 * maxHolds / holdShards
	for i := range uint64(ids) {
		h.add(i*holdShards, 0, time.Second+time.Duration(i))
	}
	for i := range uint64(ids) {
		if h.end(i*holdShards) < time.Second+time.Duration(i) {
			t.Fatalf("record %d is let go early", i)
		}
	}
	if h.size() > maxHolds/holdShards {
		t.Errorf("one shard has %d", h.size())
	}
}
