package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
)

// merge rewrites as one segment those that pick chooses, and reports whether it did,
// or found one of them damaged, which no later merge then takes.
func (s *Store) merge(pick func(idle []candidate) []candidate) (bool, error) {
	s.lock()
	snap := s.Snapshot()
	defer snap.Release()
	chosen := pick(s.candidatesLocked(snap, func(seg *segment, live int) bool { return !seg.suspect.Load() || live == 0 }))
	claim := s.claimLocked(snap, chosen)
	s.unlock()
	if len(chosen) == 0 {
		return false, nil
	}
	err := s.rewrite(claim, snap.mergerFor(chosen))
	if errors.Is(err, vfs.ErrCorrupt) && findDamage(claim.withRecords()) {
		s.wake()
		err = nil
	}
	return err == nil, err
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

// claim is the inputs of one merge, which no other merge may take until it ends.
type claim struct {
	snap   *Snapshot
	chosen []candidate
	stop   func() bool // for the merge to poll
	done   func()      // if not nil, ends its count as a long merge
}

func (s *Store) claimLocked(snap *Snapshot, chosen []candidate) *claim {
	c := &claim{snap: snap, chosen: chosen, stop: s.closed.Load}
	for _, input := range chosen {
		snap.origins[input.part].segment.merging = true
	}
	if totalSize(chosen) > s.longMerge() {
		c.stop, c.done = s.beginLongLocked()
	}
	return c
}

func (c *claim) endLocked() {
	for _, input := range c.chosen {
		c.snap.origins[input.part].segment.merging = false
	}
	if c.done != nil {
		c.done()
	}
}

// withRecords returns the inputs that have live records.
func (c *claim) withRecords() (segments []*segment) {
	for _, input := range c.chosen {
		if input.live > 0 {
			segments = append(segments, c.snap.origins[input.part].segment)
		}
	}
	return segments
}

// rewrite replaces claimed segments with one, and ends the claim. Only the final swap holds the turn.
func (s *Store) rewrite(claim *claim, write merger) error {
	snap, chosen := claim.snap, claim.chosen
	inputs := make([]index.Part, len(chosen))
	for i, c := range chosen {
		inputs[i] = snap.parts[c.part]
	}
	var seg *segment
	var moved [][]uint32
	var err error
	if total(chosen) > 0 {
		seg, err = s.writeSegment(snap, func(w io.Writer, like *index.Segment) (err error) {
			moved, err = write(w, inputs, like, claim.stop)
			return err
		})
	}
	if seg != nil {
		defer seg.release()
	}

	s.lock()
	claim.endLocked()
	if err == nil {
		err = s.swapLocked(s.draft(), inputs, moved, seg)
	}
	s.unlock()
	if err != nil {
		return err
	}
	s.counters.merges.Add(1)
	return s.save()
}

// swapLocked publishes the draft with outputs, of which any may be nil, in place of inputs. moved is as in index.Cut.
// What was deleted from the inputs since the outputs were begun is deleted from those.
// It changes nothing unless they then have as many records as the inputs do.
func (s *Store) swapLocked(next *Snapshot, inputs []index.Part, moved [][]uint32, outputs ...*segment) error {
	var replaced []string
	var newest uint64
	late := make([][]uint32, len(outputs))
	for i, input := range inputs {
		at := next.partOf(input.Source)
		if deleted := next.parts[at].Deleted; deleted.Len() > input.Deleted.Len() {
			for doc := range deleted.All() {
				if to := moved[i][doc]; to != index.Dropped {
					late[to/index.MaxDocs] = append(late[to/index.MaxDocs], to%index.MaxDocs)
				}
			}
		}
		if next.origins[at].segment != nil { // and not a buffer that is being flushed
			next.rewritten += uint64(live(input))
		}
		newest = max(newest, next.origins[at].newest)
		if old := next.origins[at].segment; old != nil {
			replaced = append(append(replaced, old.spillFiles()...), fileName(old.file, segmentSuffix))
		}
		next.parts, next.origins = slices.Delete(next.parts, at, at+1), slices.Delete(next.origins, at, at+1)
	}
	for i, seg := range outputs {
		if seg != nil {
			next.addSegment(seg, newest)
			next.kill(0, late[i]...)
		}
	}
	if before, after := s.current.Load().Records(), next.Records(); after != before {
		s.retireLocked(segmentNames(outputs)...)
		return fmt.Errorf("a new segment would leave %d of %d records, and was not used", after, before)
	}
	s.retireLocked(replaced...)
	s.publish(next)
	return nil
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
