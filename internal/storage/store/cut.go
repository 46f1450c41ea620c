package store

import (
	"cmp"
	"errors"
	"io"
	"sync/atomic"

	"tidewater/internal/storage/index"
)

// A full segment is made of the records that arrived together, which may be of any time and place. A search must then
// look in every one, so its cost grows with the archive. A cut rewrites some full segments that overlap as about the
// same number that do not (index.Cut). Its outputs are cut again when there are enough of their like, so a search looks in
// about log(segments) of them for each place and time. Only speed depends on cuts, so they come after all other work.

// cutSteps is the most steps that write the pieces of one cut. Each reads all postings of the inputs, and may have a core of its own.
const cutSteps = 8

// cutter chooses cuts and carries them out, one at a time.
type cutter struct {
	limits   *limits
	spare    *Spare
	folder   *folder
	turn     turn
	current  *current
	long     *longMerges
	rewriter *rewriter
	wake     func()
	closed   func() bool

	cutting *cutting                 // nil unless one has begun; guarded by the turn
	uncut   atomic.Pointer[cutState] // the last in which no cut was due
	narrow  atomic.Bool              // a wide cut has put too many terms in one piece
}

// cutting is a cut that has begun. Each call of Maintain may write some of its pieces. It is guarded by the turn.
type cutting struct {
	*claim
	plan *index.Cut // nil until it has been made

	next, running int // the first piece not begun, and how many steps are running
	pieces        []*segment
	err           error
}

// step does one step of a cut, and reports whether it did. It begins none of fewer than least segments.
func (ct *cutter) step(least int) (bool, error) {
	ct.turn.lock()
	c := ct.cutting
	switch free := ct.long.placeFreeLocked(); {
	case free && c == nil:
		ct.turn.unlock()
		return ct.begin(least)
	case !free || c.plan == nil || c.err != nil || c.next == len(c.pieces):
		ct.turn.unlock()
		return false, nil
	}
	first := c.next
	written := make([]*segment, min((len(c.pieces)+cutSteps-1)/cutSteps, len(c.pieces)-first))
	c.next, c.running = first+len(written), c.running+1
	stop, done := ct.long.beginLocked()
	ct.turn.unlock()

	defer done()
	err := ct.folder.writeSegments(c.basis, written, func(outputs []io.Writer, like *index.Segment) error {
		return c.plan.Deal(first, outputs, like, stop)
	})
	ct.turn.lock()
	copy(c.pieces[first:], written)
	ct.turn.unlock()
	return ct.endStep(c, err)
}

// endStep ends one of the running steps of a cut, and the cut too if no other is running or will be.
func (ct *cutter) endStep(c *cutting, err error) (bool, error) {
	ct.turn.lock()
	c.running, c.err = c.running-1, cmp.Or(c.err, err)
	last := c.running == 0 && (c.err != nil || c.next == len(c.pieces))
	if last {
		ct.cutting = nil
	}
	ct.turn.unlock()
	if !last {
		return true, nil
	}
	defer c.release()
	if errors.Is(c.err, index.ErrTooLarge) && !ct.narrow.Swap(true) {
		c.err = ErrStopped
		ct.wake()
	}
	var moved [][]uint32
	if c.err == nil {
		moved = c.plan.Moved
	}
	return ct.rewriter.outcome(c.claim, ct.rewriter.end(c.claim, c.err, moved, c.pieces...))
}

// abandon gives up any cut that has begun, and frees its share of the disk as soon as no piece is being written.
func (ct *cutter) abandon() {
	ct.turn.lock()
	c := ct.cutting
	if c != nil {
		c.running++
	}
	ct.turn.unlock()
	if c != nil {
		_, _ = ct.endStep(c, ErrStopped) // its only error is that one
	}
}

// begin plans a cut if one is due, and reports whether it did.
func (ct *cutter) begin(least int) (bool, error) {
	chosen, regions := ct.pick(least)
	if len(chosen) == 0 {
		return false, nil
	}
	ct.turn.lock()
	now, parts := ct.current.Load(), []int(nil)
	for _, seg := range chosen {
		if part := now.partOf(seg.Segment); part >= 0 && !seg.merging && !now.unpurged(part) && !now.fenced(part) && now.origins[part].exposing == 0 {
			parts = append(parts, part)
		}
	}
	if ct.cutting != nil || len(parts) < len(chosen) {
		ct.turn.unlock()
		return false, nil
	}
	c := &cutting{claim: ct.rewriter.claimLocked(parts), running: 1}
	ct.cutting = c
	ct.turn.unlock()

	plan, err := index.NewCut(c.inputs, regions, ct.limits.pieceDocs(c.inputs), ct.closed)
	ct.turn.lock()
	if err == nil {
		c.plan, c.pieces = plan, make([]*segment, plan.Pieces())
	}
	ct.turn.unlock()
	return ct.endStep(c, err)
}

// pieceDocs returns the most records in a piece of a cut: those of a full segment, or fewer if they are large.
func (l limits) pieceDocs(inputs []index.Part) int {
	var records, size int
	for _, part := range inputs {
		records, size = records+live(part), size+l.size(part)
	}
	return max(l.segment*records/max(size, 1), 1)
}
