package summary

import (
	"cmp"
	"io"
	"math/bits"
	"slices"
)

// Run is entries in order of key, either in memory or in a segment. The zero Run is empty, and in memory.
type Run struct {
	entries []packed
	uses    []byte
	stored  *io.SectionReader
}

// Add copies an entry to the end of a run in memory. It always returns true, so that it can be yielded to.
func (r *Run) Add(e Entry) bool {
	p := packed{e.Key, int64(e.Time)}
	if e.Key.Kind() == Term {
		p.value, r.uses = locate(len(r.uses), len(r.uses)+len(e.Uses)), append(r.uses, e.Uses...)
	}
	r.entries = append(r.entries, p)
	return true
}

// Len returns the entries of a run in memory.
func (r *Run) Len() int { return len(r.entries) }

// Keys is as for a Summary.
func (r *Run) Keys(yield func(Entry) bool) error { return mergeRuns([]Run{*r}, yield) }

// Join returns one run with the entries of some that are in memory.
func Join(runs ...Run) Run {
	if len(runs) == 1 {
		return runs[0]
	}
	var entries, uses int
	for _, r := range runs {
		entries, uses = entries+len(r.entries), uses+len(r.uses)
	}
	all := Run{entries: make([]packed, 0, entries), uses: make([]byte, 0, uses)}
	_ = mergeRuns(runs, all.Add) // only reading a segment can fail
	return all
}

// cursor reads a run. Its next entry is block[0].
type cursor struct {
	block  []packed
	uses   []byte
	blocks *blockReader // nil for a run in memory
}

// refill reports whether the cursor has a next entry.
func (c *cursor) refill() (bool, error) {
	if len(c.block) > 0 || c.blocks == nil {
		return len(c.block) > 0, nil
	}
	var err error
	c.block, c.uses, err = c.blocks.next()
	return len(c.block) > 0, err
}

// Keys yields each key once, in order, until yield returns false. What it has yielded counts only if it returns no error.
func (s *Summary) Keys(yield func(Entry) bool) error {
	floors := s.visits.floors()
	return mergeRuns(s.runs, func(e Entry) bool {
		kind := e.Key.Kind()
		return kind == Placed && !floors.keys(e.Key.Place(), e.Time) || kind == ID && s.Gaps&AnyID != 0 || yield(e)
	})
}

func mergeRuns(runs []Run, yield func(Entry) bool) error {
	cursors, heap := make([]cursor, 0, len(runs)), make([]head, 0, len(runs))
	for _, r := range runs {
		c := cursor{block: r.entries, uses: r.uses}
		if r.stored != nil {
			c.blocks = newBlockReader(r.stored)
		}
		if ok, err := c.refill(); err != nil {
			return err
		} else if ok {
			heap, cursors = append(heap, head{c.block[0].key, len(cursors)}), append(cursors, c)
		}
	}
	slices.SortFunc(heap, func(a, b head) int { return cmp.Compare(a.key, b.key) })
	var usage Usage
	var merged []byte
	for len(heap) > 0 {
		var e Entry
		found := 0
		for key := heap[0].key; len(heap) > 0 && heap[0].key == key; found++ {
			c := &cursors[heap[0].cursor]
			switch next := c.block[0].unpack(c.uses); {
			case found == 0:
				e = next
			case key.Kind() != Term:
				e.Time = max(e.Time, next.Time)
			case found == 1:
				usage.Set(e.Uses)
				fallthrough
			default:
				usage.merge(next.Uses)
			}
			if c.block = c.block[1:]; len(c.block) == 0 {
				if _, err := c.refill(); err != nil {
					return err
				}
			}
			if len(c.block) > 0 {
				siftDown(heap, head{c.block[0].key, heap[0].cursor})
			} else if last := heap[len(heap)-1]; len(heap) > 1 {
				heap = heap[:len(heap)-1]
				siftDown(heap, last)
			} else {
				heap = nil
			}
		}
		if found > 1 && e.Key.Kind() == Term {
			merged = usage.append(merged[:0])
			e.Uses = merged
		}
		if !yield(e) {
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
