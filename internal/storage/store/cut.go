package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
)

// A full segment is made of the records that arrived together, which may be of any era and place. A search must then
// look in every one, so its cost grows with the archive. A cut rewrites some full segments that overlap as the same
// number that do not (index.Cut). Its outputs are cut again when there are enough of their like, so a search looks in
// about log(segments) of them for each era. Only speed depends on cuts, so they come after all other work.

const (
	// cutSegments is the most segments in one cut. The disk holds them twice until it ends.
	cutSegments = 6
	// cutDepth is how many times over they must cover their stretch of the order, on average.
	cutDepth = 3
)

// cutting is a cut that has begun. Each call of Maintain may write one piece of it. It is guarded by the store's turn.
type cutting struct {
	inputs []index.Part
	held   []*segment // the inputs, which it has claimed and retained
	era    int
	plan   *index.Cut // nil until it has been made

	next, running int // the first piece not begun, and how many steps are running
	pieces        []*segment
	err           error
}

// cut does one step of a cut, and reports whether it did.
func (s *Store) cut() (bool, error) {
	s.lock()
	c := s.cutting
	switch free := s.mayStartLongLocked(); {
	case free && c == nil:
		s.unlock()
		return s.beginCut()
	case !free || c.plan == nil || c.err != nil || c.next == len(c.pieces):
		s.unlock()
		return false, nil
	}
	piece := c.next
	c.next, c.running = c.next+1, c.running+1
	stop, done := s.beginLongLocked()
	s.unlock()

	var seg *segment
	var err error
	if !c.plan.Empty(piece) {
		snap := s.Snapshot()
		seg, err = s.writeSegment(snap, func(w io.Writer, like *index.Segment) error { return c.plan.Write(w, piece, like, stop) })
		snap.Release()
	}

	if seg != nil {
		seg.era = c.era // a purge that began meanwhile must rewrite it
	}
	s.lock()
	done()
	c.pieces[piece] = seg
	s.unlock()
	return s.endStep(c, err)
}

// endStep ends one of the running steps of a cut, and the cut too if no other is running or will be.
func (s *Store) endStep(c *cutting, err error) (bool, error) {
	s.lock()
	c.running, c.err = c.running-1, cmp.Or(c.err, err)
	last := c.running == 0 && (c.err != nil || c.next == len(c.pieces))
	if last {
		s.cutting = nil
	}
	s.unlock()
	if last {
		return s.endCut(c)
	}
	return true, nil
}

// abandonCut gives up any cut that has begun, and frees its share of the disk as soon as no piece is being written.
func (s *Store) abandonCut() {
	s.lock()
	c := s.cutting
	if c != nil {
		c.running++
	}
	s.unlock()
	if c != nil {
		_, _ = s.endStep(c, ErrStopped) // its only error is that one
	}
}

// beginCut plans a cut if one is due, and reports whether it did.
func (s *Store) beginCut() (bool, error) {
	snap := s.Snapshot()
	defer snap.Release()
	chosen := s.pickCut(snap)
	if len(chosen) == 0 {
		return false, nil
	}
	c := &cutting{held: chosen, era: snap.era, pieces: make([]*segment, len(chosen)), running: 1}
	s.lock()
	now := s.current.Load()
	if s.cutting != nil || slices.ContainsFunc(chosen, func(seg *segment) bool { return seg.merging || now.partOf(seg.Segment) < 0 }) {
		s.unlock()
		return false, nil
	}
	for _, seg := range chosen {
		seg.retain()
		seg.merging, c.inputs = true, append(c.inputs, now.parts[now.partOf(seg.Segment)])
	}
	s.cutting = c
	s.unlock()

	plan, err := index.NewCut(c.inputs)
	s.lock()
	c.plan = plan
	s.unlock()
	return s.endStep(c, err)
}

// endCut replaces the inputs with the pieces, or gives the cut up if it has failed. No piece may be running.
func (s *Store) endCut(c *cutting) (more bool, err error) {
	defer c.release()
	if err = c.err; errors.Is(err, vfs.ErrCorrupt) && findDamage(c.held) {
		s.wake()
		more, err = true, nil
	}
	s.lock()
	for _, seg := range c.held {
		seg.merging = false
	}
	if c.err != nil {
		s.unlock()
		s.discard(segmentNames(c.pieces)...)
		return more, err
	}
	err = s.swapLocked(s.draft(), c.inputs, c.plan.Moved, c.pieces...)
	s.unlock()
	if err != nil {
		return false, err
	}
	s.counters.merges.Add(1)
	err = s.save()
	return err == nil, err
}

func (c *cutting) release() {
	for _, seg := range slices.Concat(c.held, c.pieces) {
		if seg != nil {
			seg.release()
		}
	}
}

// cover is the part of the order of all docs that a segment covers, counted in marks of all full segments.
type cover struct {
	*segment
	from, to int
}

// pickCut returns the segments that a cut would do most for, if any are worth it and the disk has room.
func (s *Store) pickCut(snap *Snapshot) []*segment {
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
