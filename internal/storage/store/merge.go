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
	s.claimLocked(snap, chosen, true)
	s.unlock()
	if len(chosen) == 0 {
		return false, nil
	}
	err := s.rewrite(snap, chosen, snap.mergerFor(chosen))
	if errors.Is(err, vfs.ErrCorrupt) && snap.findDamage(chosen) {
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

// claimLocked keeps the chosen segments from other merges, or gives them back.
func (s *Store) claimLocked(snap *Snapshot, chosen []candidate, claimed bool) {
	for _, c := range chosen {
		snap.origins[c.part].segment.merging = claimed
	}
	if totalSize(chosen) > s.longMerge() {
		s.long = claimed
	}
}

// rewrite replaces claimed segments with one, and ends the claim. Only the final swap holds the turn.
func (s *Store) rewrite(snap *Snapshot, chosen []candidate, write merger) error {
	inputs := make([]index.Part, len(chosen))
	for i, c := range chosen {
		inputs[i] = snap.parts[c.part]
	}
	var seg *segment
	var moved [][]uint32
	var err error
	if total(chosen) > 0 {
		seg, err = s.writeSegment(snap, func(w io.Writer, like *index.Segment) (err error) {
			moved, err = write(w, inputs, like, s.closed.Load)
			return err
		})
	}
	if seg != nil {
		defer seg.release()
	}

	s.lock()
	s.claimLocked(snap, chosen, false)
	if err == nil {
		err = s.swapLocked(s.draft(), inputs, moved, seg)
	}
	s.unlock()
	if err != nil {
		return err
	}
	s.counters.merges.Add(1)
	s.counters.mergedRecords.Add(uint64(total(chosen)))
	return s.save()
}

// swapLocked publishes the draft with seg, or nothing if it is nil, in place of
// inputs. What was deleted from them since seg was begun is deleted from seg.
// It changes nothing unless seg then has as many records as they do.
func (s *Store) swapLocked(next *Snapshot, inputs []index.Part, moved [][]uint32, seg *segment) error {
	var replaced []string
	var newest uint64
	var late []uint32
	for i, input := range inputs {
		at := next.partOf(input.Source)
		if deleted := next.parts[at].Deleted; deleted.Len() > input.Deleted.Len() {
			for doc := range deleted.All() {
				if to := moved[i][doc]; to != index.Dropped {
					late = append(late, to)
				}
			}
		}
		newest = max(newest, next.origins[at].newest)
		if old := next.origins[at].segment; old != nil {
			replaced = append(append(replaced, old.spillFiles()...), fileName(old.file, segmentSuffix))
		}
		next.parts, next.origins = slices.Delete(next.parts, at, at+1), slices.Delete(next.origins, at, at+1)
	}
	if seg != nil {
		next.addSegment(seg, newest)
		next.kill(0, late...)
	}
	if before, after := s.current.Load().Records(), next.Records(); after != before {
		if seg != nil {
			s.retireLocked(fileName(seg.file, segmentSuffix))
		}
		return fmt.Errorf("a new segment would leave %d of %d records, and was not used", after, before)
	}
	s.retireLocked(replaced...)
	s.publish(next)
	return nil
}
