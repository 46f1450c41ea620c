package index

import (
	"math/bits"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/geo"
)

// Pins are to places what ticks are to times: the sides of each doc's box, in 256 steps of the leaf's. They decide nearly
// all docs of a leaf that the side of a search's box runs through, or that is wider than the search, with no entry read.
// Those of all leaves follow the ticks, from a multiple of 256 bytes, so a leaf's are one chunk:
//
//	| west u8 × 64 | east u8 × 64 | south u8 × 64 | north u8 × 64 |
const pinBytes = 4 * leafDocs

// pin returns the step of a longitude or latitude that lies within a leaf's range. It never falls as v rises.
func pin(v, low, high float64) byte {
	if high <= low {
		return 0
	}
	return byte(min(int((v-low)*(geo.GridSteps/(high-low))), geo.GridSteps-1))
}

// appendPins appends those of a leaf. They mean nothing if some doc has no footprint.
func appendPins(dst []byte, docs []geo.Box, leaf *envelope) []byte {
	var pins [pinBytes]byte
	b := storedBox(leaf.box)
	for i := 0; i < len(docs) && leaf.traits&hasNull == 0; i++ {
		pins[i], pins[leafDocs+i] = pin(docs[i].West, b.West, b.East), pin(docs[i].East, b.West, b.East)
		pins[2*leafDocs+i], pins[3*leafDocs+i] = pin(docs[i].South, b.South, b.North), pin(docs[i].North, b.South, b.North)
	}
	return append(dst, pins[:]...)
}

// storedBox is a box as an envelope keeps it.
func storedBox(b geo.Box) geo.Box {
	return geo.Box{West: float64(roundDown(b.West)), South: float64(roundDown(b.South)), East: -float64(roundDown(-b.East)), North: -float64(roundDown(-b.North))}
}

func (s *Segment) pinsAt(leaf uint32) uint64 {
	return s.layout.Ticks.At + s.layout.Ticks.Len - uint64(leaves(s.layout.Docs)-leaf)*pinBytes
}

func (s *reader) pinsOf(leaf uint32) []byte {
	return s.pages.read(&s.pages.pins, s.pinsAt(leaf), pinBytes)
}

// worthPins reports whether there are pins, and so many candidates in a leaf that those are less to read than their entries.
func (s *reader) worthPins(mask uint64) bool {
	return s.layout.packed() && (bits.OnesCount64(mask) >= tickDocs || s.pages.cold())
}

// pinned is what pins show of how the docs of a leaf lie to a box, or to one of its two ranges.
type pinned struct {
	mayMeet, mayFit uint64
	vertexIn, allIn uint64 // surely
}

// pinned compares the docs of a leaf with b, which the leaf's box must meet.
func (s *reader) pinned(leaf uint32, sum *envelope, b geo.Box) pinned {
	pins := s.pinsOf(leaf)
	x := pinnedAlong(pins, b.West, b.East, sum.box.West, sum.box.East)
	y := pinnedAlong(pins[2*leafDocs:], b.South, b.North, sum.box.South, sum.box.North)
	return pinned{x.mayMeet & y.mayMeet, x.mayFit & y.mayFit, x.vertexIn&y.allIn | x.allIn&y.vertexIn, x.allIn & y.allIn}
}

// pinnedAlong compares the two ends of each doc with [from, to], where the leaf's range is [low, high].
func pinnedAlong(pins []byte, from, to, low, high float64) pinned {
	starts, ends := (*[leafDocs]byte)(pins), (*[leafDocs]byte)(pins[leafDocs:])
	var apart, beyond uint64
	startIn, endIn := uint64(allDocs), uint64(allDocs)
	if from > low {
		step := pin(from, low, high)
		beyond, startIn = cpu.CompareBytes(starts, step)
		apart, endIn = cpu.CompareBytes(ends, step)
	}
	if to < high {
		step := pin(to, low, high)
		startBefore, startAfter := cpu.CompareBytes(starts, step)
		endBefore, endAfter := cpu.CompareBytes(ends, step)
		apart, beyond, startIn, endIn = apart|startAfter, beyond|endAfter, startIn&startBefore, endIn&endBefore
	}
	return pinned{^apart, ^beyond, startIn | endIn, startIn & endIn}
}

// screenPins drops the docs of a leaf that pins rule out. If the search's area is a box, it also counts those that
// pins show to be in it, but for the open ones, of which more is in doubt.
func (s *searcher) screenPins(p *pendingLeaf, open uint64) {
	pins := s.segment.pinned(p.leaf, &p.sum, s.bounds)
	maybe, sure := pins.mayMeet, pins.vertexIn
	if s.query.Within != nil {
		sure = pins.allIn
	}
	if s.query.Intersects == nil {
		maybe = pins.mayFit
	}
	s.remember(p.leaf, ^maybe, 0)
	if p.mask &= maybe; s.boxed {
		s.takeInside(p, sure, open)
	}
}

// takeInside counts the docs of a leaf that are surely in the search's area, but for the open ones.
func (s *searcher) takeInside(p *pendingLeaf, sure, open uint64) {
	switch p.placed = sure; {
	case p.mask&^sure == 0:
		p.doubts &^= doubtArea
	case !s.plan.root.hasPhrase:
		s.countLive(p.leaf, p.mask&sure&^open)
		p.mask &^= sure &^ open
	}
}

// screenOutline is relate and screenPins for a leaf that is in doubt against the outline of one region.
func (s *searcher) screenOutline(p *pendingLeaf, open uint64) {
	region := &s.intersects
	if p.doubts&doubtWithin != 0 {
		region = &s.within
	}
	var inside, outside uint64
	switch s.lens.Follow(region, p.sum.box); s.lens.Relate(p.sum.box) {
	case geo.Inside:
		inside = allDocs
	case geo.Outside:
		outside = allDocs
	default:
		s.poll.spend(1 + bits.OnesCount64(p.mask)/4)
		inside, outside = s.lens.RelateGrid(p.sum.box, (*geo.GridBoxes)(s.segment.pinsOf(p.leaf)), p.mask)
	}
	s.remember(p.leaf, inside|outside, inside)
	p.mask &^= outside
	s.takeInside(p, inside, open)
}
