package store

import (
	"io"
	"slices"
	"sync/atomic"

	"tidewater/internal/storage/index"
)

// rewriter replaces segments by new ones with the same live records: to merge them, to mend one, or to leave out what must go.
// It claims the inputs with the turn, writes without it, swaps them in the current snapshot, and has the catalogue saved.
type rewriter struct {
	limits  *limits
	folder  *folder
	turn    turn
	current *current
	policy  *policy
	long    *longMerges
	save    func() error
	wake    func()
	closed  func() bool

	merges atomic.Uint64 // claims that have been replaced
}

// merge rewrites as one segment those that pick chooses, and reports whether it did,
// or found one of them damaged, which no later merge then takes.
func (r *rewriter) merge(pick func(idle []candidate) []candidate) (bool, error) {
	r.turn.lock()
	m := r.beginMergeLocked(pick(r.policy.candidatesLocked(func(seg *segment, live int) bool { return !seg.suspect.Load() || live == 0 })))
	r.turn.unlock()
	if m == nil {
		return false, nil
	}
	defer m.release()
	return r.outcome(m.claim, r.rewrite(m, m.merger()))
}

// mergeOne rewrites alone the smallest segment that is wanted, and reports whether it did.
func (r *rewriter) mergeOne(wanted func(snap *Snapshot, part int) bool) (bool, error) {
	return r.merge(func(idle []candidate) []candidate {
		for i, c := range idle {
			if wanted(r.current.Load(), c.part) && r.long.mayRewriteLocked(c) {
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
func (r *rewriter) beginMergeLocked(chosen []candidate) *merging {
	if len(chosen) == 0 {
		return nil
	}
	parts := make([]int, len(chosen))
	for i, c := range chosen {
		parts[i] = c.part
	}
	m := &merging{claim: r.claimLocked(parts), records: total(chosen), stop: r.closed}
	if totalSize(chosen) > r.limits.longMerge() {
		m.stop, m.done = r.long.beginLocked()
	}
	return m
}

// rewrite replaces the inputs of a merge with one segment, and ends it. Only the final swap holds the turn.
func (r *rewriter) rewrite(m *merging, write merger) (err error) {
	if m.done != nil {
		defer m.done()
	}
	var seg *segment
	var moved [][]uint32
	if m.records > 0 {
		seg, err = r.folder.writeSegment(m.basis, func(w io.Writer, like *index.Segment) (err error) {
			moved, err = write(w, m.inputs, like, m.stop)
			return err
		})
	}
	return r.end(m.claim, err, moved, seg)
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

// dropEmpty removes the segments whose records are all deleted, which needs no room, and reports whether it did.
func (r *rewriter) dropEmpty() (bool, error) {
	return r.merge(func(idle []candidate) []candidate {
		return slices.DeleteFunc(idle, func(c candidate) bool { return c.live > 0 })
	})
}
