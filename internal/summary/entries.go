package summary

import (
	"cmp"
	"io"
	"math/bits"
	"slices"

	"tidewater/internal/record"
)

// Entry is a key with the time of the newest record that has it, rounded up to a second.
// The time is zero if the key's kind has none.
type Entry struct {
	Key  Key
	Time record.Time
}

// Settle returns entries in order of key, with the latest time of each. It may reuse their memory.
func Settle(entries []Entry) []Entry {
	sorted := sortEntries(entries)
	kept := sorted[:0]
	for _, e := range sorted {
		if last := len(kept) - 1; last >= 0 && kept[last].Key == e.Key {
			kept[last].Time = max(kept[last].Time, e.Time)
		} else {
			kept = append(kept, e)
		}
	}
	return kept
}

// sortEntries deals the entries into buckets of a few by their first bits, which are uniform, and sorts each.
func sortEntries(entries []Entry) []Entry {
	shift := 64 - max(bits.Len(uint(len(entries)))-1, 1)
	starts := make([]int32, 1<<(64-shift)+1)
	for _, e := range entries {
		starts[e.Key>>shift]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted := make([]Entry, len(entries))
	for _, e := range entries {
		starts[e.Key>>shift]--
		sorted[starts[e.Key>>shift]] = e
	}
	for i, end := range starts[1:] {
		if end-starts[i] > 1 {
			slices.SortFunc(sorted[starts[i]:end], func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
		}
	}
	return sorted
}

// run is entries in order of key, either in memory or in a segment.
type run struct {
	entries []Entry
	stored  *io.SectionReader
}

// cursor reads a run. Its next entry is block[0].
type cursor struct {
	block  []Entry
	blocks *blockReader // nil for a run in memory
}

// refill reports whether the cursor has a next entry.
func (c *cursor) refill() (bool, error) {
	if len(c.block) > 0 || c.blocks == nil {
		return len(c.block) > 0, nil
	}
	var err error
	c.block, err = c.blocks.next()
	return len(c.block) > 0, err
}

// Keys yields each key once, in order, until yield returns false. What it has yielded counts only if it returns no error.
func (s *Summary) Keys(yield func(Entry) bool) error {
	var heap []cursor // by next key
	for _, r := range s.runs {
		c := cursor{block: r.entries}
		if r.stored != nil {
			c.blocks = newBlockReader(r.stored)
		}
		if ok, err := c.refill(); err != nil {
			return err
		} else if ok {
			heap = append(heap, c)
		}
	}
	slices.SortFunc(heap, func(a, b cursor) int { return cmp.Compare(a.block[0].Key, b.block[0].Key) })
	floors := s.visits.floors()
	for len(heap) > 0 {
		e := heap[0].block[0]
		for len(heap) > 0 && heap[0].block[0].Key == e.Key {
			e.Time, heap[0].block = max(e.Time, heap[0].block[0].Time), heap[0].block[1:]
			if ok, err := heap[0].refill(); err != nil {
				return err
			} else if !ok {
				heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
			}
			siftDown(heap)
		}
		switch kind := e.Key.Kind(); {
		case kind == Placed && !floors.keys(e.Key.Place(), e.Time), kind == ID && s.Gaps&AnyID != 0:
		case !yield(e):
			return nil
		}
	}
	return nil
}

// siftDown restores the heap after its first cursor has moved on.
func siftDown(heap []cursor) {
	for at, kid := 0, 1; kid < len(heap); at, kid = kid, 2*kid+1 {
		if kid+1 < len(heap) && heap[kid+1].block[0].Key < heap[kid].block[0].Key {
			kid++
		}
		if heap[at].block[0].Key <= heap[kid].block[0].Key {
			return
		}
		heap[at], heap[kid] = heap[kid], heap[at]
	}
}
