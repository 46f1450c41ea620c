package store

import (
	"cmp"
	"errors"
	"io"

	"tidewater/internal/storage/index"
)

// A full segment is made of the records that arrived together, which may be of any time and place. A search must then
// look in every one, so its cost grows with the archive. A cut rewrites some full segments that overlap as about the
// same number that do not (index.Cut). Its outputs are cut again when there are enough of their like, so a search looks in
// about log(segments) of them for each place and time. Only speed depends on cuts, so they come after all other work.

// cutSteps is the most steps that write the pieces of one cut. Each reads all postings of the inputs, and may have a core of its own.
const cutSteps = 8

// cutting is a cut that has begun. Each call of Maintain may write some of its pieces. It is guarded by the store's turn.
type cutting struct {
	*claim
	plan *index.Cut // nil until it has been made

	next, running int // the first piece not begun, and how many steps are running
	pieces        []*segment
	err           error
}

// cut does one step of a cut, and reports whether it did. It begins none of fewer than least segments.
func (s *Store) cut(least int) (bool, error) {
	s.turn.lock()
	c := s.cutting
	switch free := s.longPlaceFreeLocked(); {
	case free && c == nil:
		s.turn.unlock()
		return s.beginCut(least)
	case !free || c.plan == nil || c.err != nil || c.next == len(c.pieces):
		s.turn.unlock()
		return false, nil
	}
	first := c.next
	written := make([]*segment, min((len(c.pieces)+cutSteps-1)/cutSteps, len(c.pieces)-first))
	c.next, c.running = first+len(written), c.running+1
	stop, done := s.beginLongLocked()
	s.turn.unlock()

	defer done()
	err := s.folder.writeSegments(c.basis, written, func(outputs []io.Writer, like *index.Segment) error {
		return c.plan.Deal(first, outputs, like, stop)
	})
	s.turn.lock()
	copy(c.pieces[first:], written)
	s.turn.unlock()
	return s.endStep(c, err)
}

// endStep ends one of the running steps of a cut, and the cut too if no other is running or will be.
func (s *Store) endStep(c *cutting, err error) (bool, error) {
	s.turn.lock()
	c.running, c.err = c.running-1, cmp.Or(c.err, err)
	last := c.running == 0 && (c.err != nil || c.next == len(c.pieces))
	if last {
		s.cutting = nil
	}
	s.turn.unlock()
	if !last {
		return true, nil
	}
	defer c.release()
	if errors.Is(c.err, index.ErrTooLarge) && !s.narrowCuts.Swap(true) {
		c.err = ErrStopped
		s.wake()
	}
	var moved [][]uint32
	if c.err == nil {
		moved = c.plan.Moved
	}
	return s.outcome(c.claim, s.end(c.claim, c.err, moved, c.pieces...))
}

// abandonCut gives up any cut that has begun, and frees its share of the disk as soon as no piece is being written.
func (s *Store) abandonCut() {
	s.turn.lock()
	c := s.cutting
	if c != nil {
		c.running++
	}
	s.turn.unlock()
	if c != nil {
		_, _ = s.endStep(c, ErrStopped) // its only error is that one
	}
}

// beginCut plans a cut if one is due, and reports whether it did.
func (s *Store) beginCut(least int) (bool, error) {
	chosen, regions := s.pickCut(least)
	if len(chosen) == 0 {
		return false, nil
	}
	s.turn.lock()
	now, parts := s.current.Load(), []int(nil)
	for _, seg := range chosen {
		if part := now.partOf(seg.Segment); part >= 0 && !seg.merging && !now.unpurged(part) && !now.fenced(part) && now.origins[part].exposing == 0 {
			parts = append(parts, part)
		}
	}
	if s.cutting != nil || len(parts) < len(chosen) {
		s.turn.unlock()
		return false, nil
	}
	c := &cutting{claim: s.claimLocked(parts), running: 1}
	s.cutting = c
	s.turn.unlock()

	plan, err := index.NewCut(c.inputs, regions, s.limits.pieceDocs(c.inputs), s.closed.Load)
	s.turn.lock()
	if err == nil {
		c.plan, c.pieces = plan, make([]*segment, plan.Pieces())
	}
	s.turn.unlock()
	return s.endStep(c, err)
}

// pieceDocs returns the most records in a piece of a cut: those of a full segment, or fewer if they are large.
func (l limits) pieceDocs(inputs []index.Part) int {
	var records, size int
	for _, part := range inputs {
		records, size = records+live(part), size+l.size(part)
	}
	return max(l.segment*records/max(size, 1), 1)
}
