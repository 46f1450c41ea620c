package answer

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/model/idset"
)

func TestOnlyADeleteOfItsOwnRecordsMakesASearchReadAgain(t *testing.T) {
	var h handouts
	var page, others []uint64
	for i := range 100_000 {
		others = append(others, hashID(fmt.Sprint("other", i)))
	}
	for i := range 1000 {
		page = append(page, hashID(fmt.Sprint("found", i)))
	}
	h.delete(idset.Of(others), 11, 0)
	if !h.hand(page, 10, 0, &job{Deadline: time.Second}) {
		t.Error("deletes of other records disturbed a search")
	}
	h.delete(idset.Set{page[500]}, 13, 0)
	h.delete(idset.Set{others[0]}, 12, 0) // batches register out of order
	for _, now := range []time.Duration{0, 2 * longestHold} {
		if h.hand(page, 12, now, &job{Deadline: now + time.Second}) || !h.hand(page, 13, now, &job{Deadline: now + time.Second}) {
			t.Errorf("at %v, just the search from before the delete must read again", now)
		}
	}
	if len(h.deletions) != 0 {
		t.Errorf("%d deletions outlived every search", len(h.deletions))
	}
}
