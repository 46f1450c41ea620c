package store

import (
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater/internal/storage/index"
)

// turn is the lock on changing the current snapshot, and whatever must change with it. A method whose name ends in Locked
// needs it. It is a channel, so it is taken in order of arrival.
type turn chan struct{}

func (t turn) lock()   { t <- struct{}{} }
func (t turn) unlock() { <-t }

// current is the snapshot that readers get, and the buffer that takes its next records. Anyone may read it.
// To change it, take the turn, make a draft or a revision, and publish that.
type current struct {
	limits *limits
	folder *folder

	snap   atomic.Pointer[Snapshot]
	buffer *index.Buffer // of the last part; guarded by the turn
}

// newCurrent begins with a draft that has no part.
func newCurrent(empty *Snapshot, l *limits, d *folder) *current {
	c := &current{limits: l, folder: d, buffer: index.NewBuffer()}
	empty.addBuffer(c.buffer)
	c.publish(empty)
	return c
}

// Load returns the snapshot without a hold on it. Its segments may then be unmapped, unless the caller has the turn.
func (c *current) Load() *Snapshot { return c.snap.Load() }

func (c *current) seq() uint64 { return c.Load().seq }

// hold returns the snapshot, which the caller releases.
func (c *current) hold() *Snapshot {
	for {
		snap := c.Load()
		if n := snap.refs.Load(); n > 0 && snap.refs.CompareAndSwap(n, n+1) {
			return snap
		}
	}
}

// draft returns a copy of the current snapshot to change and publish, under the turn.
func (c *current) draft() *Snapshot {
	next := c.revision()
	next.origins, next.lineup = slices.Clone(next.origins), nil
	return next
}

// revision is a draft in which only records are added to the buffer or deleted.
func (c *current) revision() *Snapshot {
	cur := c.Load()
	return &Snapshot{
		archive: cur.archive, seq: cur.seq, flushed: cur.flushed, removed: cur.removed, rewritten: cur.rewritten, era: cur.era, purges: cur.purges,
		clock: cur.clock, hidings: cur.hidings, shelvesExpose: cur.shelvesExpose, senders: cur.senders, tokens: cur.tokens,
		runs: cur.runs, past: cur.past, parts: slices.Clone(cur.parts), origins: cur.origins, lineup: cur.lineup, wasteful: cur.wasteful, shelved: cur.shelved, shelves: cur.shelves,
	}
}

func (c *current) publish(next *Snapshot) {
	if next.lineup == nil {
		next.lineup, next.wasteful = newLineup(next, *c.limits), slices.ContainsFunc(next.parts, wasteful)
	}
	next.readers = readersOf(next)
	next.lineup.refs.Add(1)
	next.refs.Store(1)
	if old := c.snap.Swap(next); old != nil {
		old.Release()
	}
}

func (c *current) freezeBufferLocked() {
	next := c.draft()
	c.freezeBuffer(next)
	c.publish(next)
}

// freezeBuffer is freezeBufferLocked for a draft that will be published.
func (c *current) freezeBuffer(next *Snapshot) {
	open := &next.origins[len(next.origins)-1]
	open.newest, open.until = next.seq, next.seq
	c.buffer = index.NewBuffer()
	next.addBuffer(c.buffer)
}

// swapLocked publishes the draft with outputs, of which any may be nil, in place of inputs. moved is as in index.Cut.
// What was deleted from the inputs since the outputs were begun is deleted from those.
// It changes nothing unless they then have as many records as the inputs do.
func (c *current) swapLocked(next *Snapshot, inputs []index.Part, moved [][]uint32, outputs ...*segment) error {
	var replaced []string
	var newest uint64
	var exposing int
	late := make([][]uint32, len(outputs))
	for i, input := range inputs {
		at := next.partOf(input.Source)
		if deleted := next.parts[at].Deleted; deleted.Len() > input.Deleted.Len() {
			index.Follow(late, moved[i], deleted.All())
		}
		newest = max(newest, next.origins[at].newest)
		if next.origins[at].exposing > 1+input.Deleted.Len() { // the outputs have a record that has been hidden since
			exposing = 1
		} else if next.origins[at].exposes() {
			next.hidings++
		}
		if old := next.origins[at].segment; old != nil {
			next.rewritten += uint64(live(input))
			replaced = append(append(replaced, old.spillFiles()...), fileName(old.file, segmentSuffix))
		}
		next.parts, next.origins = slices.Delete(next.parts, at, at+1), slices.Delete(next.origins, at, at+1)
	}
	for i, seg := range outputs {
		if seg != nil {
			next.addSegment(seg, newest)
			next.kill(0, late[i]...)
			next.origins[0].exposing = exposing
		}
	}
	if before, after := c.Load().Records(), next.Records(); after != before {
		c.folder.retireLocked(segmentNames(outputs)...)
		return fmt.Errorf("a new segment would leave %d of %d records, and was not used", after, before)
	}
	c.folder.retireLocked(replaced...)
	c.publish(next)
	return nil
}
