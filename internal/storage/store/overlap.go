package store

import (
	"cmp"
	"slices"

	"tidewater/internal/storage/index"
)

const (
	// cutSegments is the most segments in one cut. The disk holds them twice until it ends.
	cutSegments = 6
	// cutDepth is how many times over they must cover their stretch of the order, on average.
	cutDepth = 2.5
)

// cover is the part of the order of all docs that a segment covers, counted in marks of all full segments.
type cover struct {
	*segment
	from, to int
}

// cutState is what the choice of a cut depends on.
type cutState struct {
	files uint64 // the sum of the numbers of the full segments, which changes with them since numbers only grow
	room  int64  // for how many of them
}

// pickCut returns the segments that a cut would do most for, if any are worth it and the disk has room.
func (s *Store) pickCut() ([]*segment, *index.Regions) {
	snap := s.Snapshot()
	defer snap.Release()
	var full []cover
	var files uint64
	for i, seg := range snap.shelf.segments {
		if snap.listed(i) && !snap.unpurged(i) && !seg.suspect.Load() && s.limits.full(s.limits.size(snap.parts[i])) {
			full, files = append(full, cover{segment: seg}), files+seg.file
		}
	}
	if float64(len(full)) <= cutDepth {
		return nil, nil
	}
	room := s.cfg.FS.Room() / 3 * 2
	state := &cutState{files, min(room/snap.shelf.largest, cutSegments)}
	if last := s.uncut.Load(); last != nil && *last == *state {
		return nil, nil
	}
	regions := s.regions(snap)
	full = measureCovers(full, regions)
	chosen := deepest(full, room)
	if len(chosen) == 0 {
		s.uncut.Store(state)
	}
	return chosen, regions
}

// regions divides the map by where the archive's records are. A segment whose bounds cannot be read has no say.
func (s *Store) regions(snap *Snapshot) *index.Regions {
	var all []*index.Bounds
	for _, seg := range snap.shelf.segments {
		if b, err := seg.Bounds(); err == nil {
			all = append(all, b)
		}
	}
	return index.RegionsOf(all, s.limits.segment)
}

// measureCovers sets the ends of each cover, and leaves out those whose bounds cannot be read.
func measureCovers(all []cover, regions *index.Regions) (known []cover) {
	var each [][]uint64
	for _, c := range all {
		if b, err := c.Bounds(); err == nil {
			known, each = append(known, c), append(each, regions.Keys(b))
		}
	}
	keys := slices.Concat(each...)
	slices.Sort(keys)
	for i, own := range each {
		known[i].from, _ = slices.BinarySearch(keys, own[0])
		known[i].to, _ = slices.BinarySearch(keys, own[len(own)-1])
	}
	return known
}

// deepest returns the group of segments that overlap most deeply, if they pass cutDepth and take at most room
// bytes. It tries each segment with those most like it.
func deepest(all []cover, room int64) (chosen []*segment) {
	best, like := float64(cutDepth), slices.Clone(all)
	for _, first := range all {
		distance := func(s cover) int {
			return max(s.from-first.from, first.from-s.from) + max(s.to-first.to, first.to-s.to)
		}
		slices.SortFunc(like, func(a, b cover) int { return cmp.Or(distance(a)-distance(b), cmp.Compare(a.file, b.file)) })
		var group []*segment
		var bytes int64
		from, to, covered, fullness := first.from, first.to, 0, 0.0
		for _, s := range like[:min(len(like), cutSegments)] {
			// All their terms and postings might fall in one piece.
			if fullness, bytes = fullness+s.Fullness(), bytes+s.Size(); fullness > 1 || bytes > room {
				break
			}
			group, covered = append(group, s.segment), covered+s.to-s.from
			from, to = min(from, s.from), max(to, s.to)
			if depth := float64(covered) / float64(to-from+1); depth > best {
				best, chosen = depth, group
			}
		}
	}
	return chosen
}
