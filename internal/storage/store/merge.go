package store

import (
	"io"

	"tidewater/internal/storage/index"
)

// merge rewrites as one segment those that pick chooses, and reports whether it did,
// or found one of them damaged, which no later merge then takes.
func (s *Store) merge(pick func(idle []candidate) []candidate) (bool, error) {
	s.turn.lock()
	m := s.beginMergeLocked(pick(s.candidatesLocked(s.current.Load(), func(seg *segment, live int) bool { return !seg.suspect.Load() || live == 0 })))
	s.turn.unlock()
	if m == nil {
		return false, nil
	}
	defer m.release()
	return s.outcome(m.claim, s.rewrite(m, m.merger()))
}

// mergeOne rewrites alone the smallest segment that is wanted, and reports whether it did.
func (s *Store) mergeOne(wanted func(snap *Snapshot, part int) bool) (bool, error) {
	return s.merge(func(idle []candidate) []candidate {
		for i, c := range idle {
			if wanted(s.current.Load(), c.part) && s.mayStartLocked(c) {
				return idle[i : i+1]
			}
		}
		return nil
	})
}

// merger writes the live records of parts as one segment.
type merger func(w io.Writer, parts []index.Part, like *index.Segment, stop func() bool) (moved [][]uint32, err error)

// merging is a merge that has begun.
type merging struct {
	*claim
	records int
	stop    func() bool // for it to poll
	done    func()      // if not nil, ends its count as a long merge
}

// beginMergeLocked claims the chosen segments, or returns nil if there are none.
func (s *Store) beginMergeLocked(chosen []candidate) *merging {
	if len(chosen) == 0 {
		return nil
	}
	parts := make([]int, len(chosen))
	for i, c := range chosen {
		parts[i] = c.part
	}
	m := &merging{claim: s.claimLocked(parts), records: total(chosen), stop: s.closed.Load}
	if totalSize(chosen) > s.longMerge() {
		m.stop, m.done = s.beginLongLocked()
	}
	return m
}

// rewrite replaces the inputs of a merge with one segment, and ends it. Only the final swap holds the turn.
func (s *Store) rewrite(m *merging, write merger) (err error) {
	if m.done != nil {
		defer m.done()
	}
	var seg *segment
	var moved [][]uint32
	if m.records > 0 {
		seg, err = s.folder.writeSegment(m.basis, func(w io.Writer, like *index.Segment) (err error) {
			moved, err = write(w, m.inputs, like, m.stop)
			return err
		})
	}
	return s.end(m.claim, err, moved, seg)
}

// segmentNames returns the names of the files of those segments that are not nil.
func segmentNames(segments []*segment) (names []string) {
	for _, seg := range segments {
		if seg != nil {
			names = append(names, fileName(seg.file, segmentSuffix))
		}
	}
	return names
}
