package summary

import (
	"io"

	"tidewater/internal/model/record"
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
func (r *Run) Keys(yield func(Entry) bool) error { return mergeRuns([]Run{*r}, eachEntry(yield)) }

// blockFunc takes some entries in order of key, and the bytes that have their uses. It must not keep or
// change either. It reports whether it wants more. Passing entries in blocks saves several calls for each.
type blockFunc func(block []packed, uses []byte) bool

func eachEntry(yield func(Entry) bool) blockFunc {
	return func(block []packed, uses []byte) bool {
		for _, p := range block {
			if !yield(p.unpack(uses)) {
				return false
			}
		}
		return true
	}
}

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
	_ = mergeRuns(runs, eachEntry(all.Add)) // only reading a segment can fail
	return all
}

// Keys yields each key once, in order, until yield returns false. What it has yielded counts only if it returns no error.
func (s *Summary) Keys(yield func(Entry) bool) error { return s.blocks(eachEntry(yield)) }

// blocks is Keys for a block at a time.
func (s *Summary) blocks(take blockFunc) error {
	floors, anyID := s.visits.floors(), s.Gaps&AnyID != 0
	if len(floors) == 0 && !anyID {
		return mergeRuns(s.runs, take)
	}
	var kept []packed
	return mergeRuns(s.runs, func(block []packed, uses []byte) bool {
		kept = kept[:0]
		for _, p := range block {
			if kind := p.key.Kind(); (kind != Placed || floors.keys(p.key.Place(), record.Time(p.value))) && (kind != ID || !anyID) {
				kept = append(kept, p)
			}
		}
		return take(kept, uses)
	})
}
