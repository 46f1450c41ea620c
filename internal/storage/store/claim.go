package store

import (
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// claim is the inputs of a merge or a cut, which no other may take until it ends. It holds no snapshot: that would
// keep on the disk every segment that others replace meanwhile.
type claim struct {
	inputs   []index.Part
	segments []*segment // of the inputs
	exposing bool       // one of them is
	basis
}

// claimLocked claims some parts of the current snapshot. The caller calls end, and then release.
func (r *rewriter) claimLocked(parts []int) *claim {
	snap := r.current.Load()
	c := &claim{basis: snap.basis()}
	for _, part := range parts {
		seg := snap.origins[part].segment
		c.exposing = c.exposing || snap.origins[part].exposing > 0
		seg.merging, c.inputs, c.segments = true, append(c.inputs, snap.written(part)), append(c.segments, seg)
	}
	c.eachHeld((*segment).retain)
	return c
}

func (c *claim) release() { c.eachHeld((*segment).release) }

func (c *claim) eachHeld(do func(*segment)) {
	for _, seg := range append(slices.Clip(c.segments), c.like) {
		if seg != nil {
			do(seg)
		}
	}
}

// end replaces the inputs of a claim with outputs, as swapLocked does, and releases those. If writing them has failed
// with err, it removes them and leaves the inputs to others.
func (r *rewriter) end(c *claim, err error, moved [][]uint32, outputs ...*segment) error {
	for _, seg := range outputs {
		if seg != nil {
			defer seg.release()
		}
	}
	if err != nil {
		r.folder.discard(segmentNames(outputs)...)
	}
	r.turn.lock()
	for _, seg := range c.segments {
		seg.merging = false
	}
	if err == nil {
		err = r.current.swapLocked(r.current.draft(), c.inputs, moved, outputs...)
	}
	r.turn.unlock()
	if err != nil {
		return err
	}
	r.merges.Add(1)
	return r.save()
}

// outcome reports whether a claim that ended with err has been rewritten, or has a damaged input, which no later
// merge then takes. It reads the inputs whole, since a page that the disk cannot read fails no checksum.
func (r *rewriter) outcome(c *claim, err error) (more bool, _ error) {
	if !errors.Is(err, vfs.ErrCorrupt) {
		return err == nil, err
	}
	for i, seg := range c.segments {
		if live(c.inputs[i]) > 0 && (seg.suspect.Load() || errors.Is(seg.verify(), vfs.ErrCorrupt)) {
			seg.suspect.Store(true)
			r.wake()
			more, err = true, nil
		}
	}
	return more, err
}
