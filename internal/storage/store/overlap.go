package store

import (
	"cmp"
	"slices"
)

const (
	// cutSegments is the most segments in one cut. The disk holds them twice until it ends.
	cutSegments = 6
	// cutDepth is how many times over they must cover their stretch of the order, on average.
	cutDepth = 3
)

// cover is the part of the order of all docs that a segment covers, counted in marks of all full segments.
type cover struct {
	*segment
	from, to int
}

// pickCut returns the segments that a cut would do most for, if any are worth it and the disk has room.
func (s *Store) pickCut() []*segment {
	snap := s.Snapshot()
	defer snap.Release()
	var full []cover
	var files uint64 // their sum, which changes with them since numbers only grow
	for i, seg := range snap.shelf.segments {
		if snap.listed(i) && !snap.unpurged(i) && !seg.suspect.Load() && s.limits.full(s.limits.size(snap.parts[i])) {
			full, files = append(full, cover{segment: seg}), files+seg.file
		}
	}
	if len(full) < cutDepth || s.uncut.Load() == files {
		return nil
	}
	var marks []uint64
	full = slices.DeleteFunc(full, func(f cover) bool { return len(f.Marks()) == 0 })
	for _, f := range full {
		marks = append(marks, f.Marks()...)
	}
	slices.Sort(marks)
	for i := range full {
		own := full[i].Marks()
		full[i].from, _ = slices.BinarySearch(marks, own[0])
		full[i].to, _ = slices.BinarySearch(marks, own[len(own)-1])
	}
	room := s.cfg.FS.Room()
	chosen, lacksRoom := deepest(full, room/3*2)
	if len(chosen) == 0 && !lacksRoom {
		s.uncut.Store(files)
	}
	return chosen
}

// deepest returns the group of segments that overlap most deeply, if they reach cutDepth. It tries each with those
// most like it. lacksRoom says that some group was passed over for taking more than room bytes.
func deepest(all []cover, room int64) (chosen []*segment, lacksRoom bool) {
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
			if fullness += s.Fullness(); fullness > 1 {
				break
			}
			group, bytes = append(group, s.segment), bytes+s.Size()
			from, to, covered = min(from, s.from), max(to, s.to), covered+s.to-s.from
			switch depth := float64(covered) / float64(to-from+1); {
			case depth <= best:
			case bytes > room:
				lacksRoom = true
			default:
				best, chosen = depth, group
			}
		}
	}
	return chosen, lacksRoom
}
