package summary

import (
	"cmp"
	"io"
	"math/bits"
	"slices"

	"tidewater/internal/model/record"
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
	const few = 16
	for i, end := range starts[1:] {
		if end-starts[i] > few {
			slices.SortFunc(sorted[starts[i]:end], func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
		}
	}
	for i, e := range sorted { // an insertion sort, in which no entry has far to go
		for ; i > 0 && sorted[i-1].Key > e.Key; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = e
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
	var cursors []cursor
	var heap []head
	for _, r := range s.runs {
		c := cursor{block: r.entries}
		if r.stored != nil {
			c.blocks = newBlockReader(r.stored)
		}
		if ok, err := c.refill(); err != nil {
			return err
		} else if ok {
			heap, cursors = append(heap, head{c.block[0].Key, len(cursors)}), append(cursors, c)
		}
	}
	slices.SortFunc(heap, func(a, b head) int { return cmp.Compare(a.key, b.key) })
	floors := s.visits.floors()
	for len(heap) > 0 {
		e := cursors[heap[0].cursor].block[0]
		for len(heap) > 0 && heap[0].key == e.Key {
			c := &cursors[heap[0].cursor]
			if e.Time, c.block = max(e.Time, c.block[0].Time), c.block[1:]; len(c.block) == 0 {
				if _, err := c.refill(); err != nil {
					return err
				}
			}
			if len(c.block) > 0 {
				siftDown(heap, head{c.block[0].Key, heap[0].cursor})
			} else if last := heap[len(heap)-1]; len(heap) > 1 {
				heap = heap[:len(heap)-1]
				siftDown(heap, last)
			} else {
				heap = nil
			}
		}
		switch kind := e.Key.Kind(); {
		case kind == Placed && !floors.keys(e.Key.Place(), e.Time), kind == ID && s.Gaps&AnyID != 0:
		case !yield(e):
			return nil
		}
	}
	return nil
}

// head is the next key of a cursor, which it names by its index.
type head struct {
	key    Key
	cursor int
}

// siftDown puts h in place of the first of a heap.
func siftDown(heap []head, h head) {
	at := 0
	for kid := 1; kid < len(heap); at, kid = kid, 2*kid+1 {
		if kid+1 < len(heap) {
			_, less := bits.Sub64(uint64(heap[kid+1].key), uint64(heap[kid].key), 0) // no branch: it goes either way
			kid += int(less)
		}
		if h.key <= heap[kid].key {
			break
		}
		heap[at] = heap[kid]
	}
	heap[at] = h
}
