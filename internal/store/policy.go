package store

import (
	"cmp"
	"slices"

	"tidewater/internal/index"
)

const (
	// growth is how many times larger than its largest input a merge's output must
	// be, so a record is rewritten about log(archive) / log(growth) times.
	growth = 6
	// tidyGrowth takes its place once writes have paused. Each segment costs every
	// search a few cache misses, and small ones take half as much disk again.
	tidyGrowth = 4.0 / 3
	// A segment is rewritten alone once one record in wasteShare is deleted.
	wasteShare = 3
	// crowd is the number of segments waiting for a merge at which writers lend a hand.
	crowd = 32
)

// candidate is a segment that a merge may take.
type candidate struct {
	part, live int
	wasteful   bool
}

// candidatesLocked returns the listed segments that no merge has, smallest first.
// A damaged one is left out until all its records are deleted, when no merge need read it.
func (snap *Snapshot) candidatesLocked() []candidate {
	var idle []candidate
	for i, part := range snap.parts {
		if seg := snap.origins[i].segment; snap.listed(i) && !seg.merging && (!seg.damaged() || live(part) == 0) {
			idle = append(idle, candidate{i, live(part), wasteful(part)})
		}
	}
	slices.SortStableFunc(idle, func(a, b candidate) int { return cmp.Compare(a.live, b.live) })
	return idle
}

func wasteful(part index.Part) bool {
	_, isSegment := part.Source.(*index.Segment)
	return isSegment && part.Deleted.Len()*wasteShare >= part.Source.Len()
}

func total(chosen []candidate) (sum int) {
	for _, c := range chosen {
		sum += c.live
	}
	return sum
}

// longMerge is the size above which merges take turns, so that a second caller
// of Maintain is always free for flushes soon.
func (s *Store) longMerge() int { return s.limits.segment / 16 }

func (s *Store) pickDue(idle []candidate, factor float64) []candidate {
	most := s.limits.segment
	if s.long {
		most = s.longMerge()
	}
	if chosen := s.limits.tier(idle, most, factor); len(chosen) > 0 {
		return chosen
	}
	for i, c := range idle {
		if c.wasteful && c.live <= most {
			return idle[i : i+1]
		}
	}
	return nil
}

// tier returns the longest run of smallest segments, of at most most records, that
// is worth merging: it grows by factor, or doubles and reaches its final size. A
// full segment stays as it is for good, so none is made with much room to spare.
func (l limits) tier(idle []candidate, most int, factor float64) (chosen []candidate) {
	var records, weight int
	for i, c := range idle {
		if records += c.live; records > most {
			break
		}
		size := max(c.live, l.tiny)
		weight += size
		if !l.full(records) && float64(weight) >= factor*float64(size) ||
			records > l.segment/8*7 && float64(weight) >= min(factor, 2)*float64(size) {
			chosen = idle[:i+1]
		}
	}
	return chosen
}

// full reports whether a segment is too large to be merged with its like.
func (l limits) full(records int) bool { return records > l.segment/2 }

// crowded is a quick test, with no lock, of whether pickSmallest may find work.
func (s *Store) crowded(snap *Snapshot) bool {
	n := 0
	for _, part := range snap.parts {
		if !s.limits.full(live(part)) {
			n++
		}
	}
	return n > crowd
}

// pickSmallest chooses the cheapest merge that thins out a crowd.
func (s *Store) pickSmallest(idle []candidate) []candidate {
	if len(idle) < crowd || s.limits.full(idle[crowd-1].live) {
		return nil
	}
	chosen := idle[:2*growth]
	for total(chosen) > s.limits.segment {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}
