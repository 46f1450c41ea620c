package index

import (
	"math/bits"

	"tidewater/internal/model/record"
)

// Ticks are coarse times of a leaf's docs. Those docs are spread over a whole era, so a limit of time within that era
// cuts through every leaf, and envelopes cannot decide it. Ticks decide most docs from two cache lines, where the
// entries take 22:
//
//	| start u8 × 64 | end u8 × 64 |   of each doc's span, in 256 equal steps that cover the leaf's
const tickBytes = 2 * leafDocs

// tick returns the step, from 0 to 255, of a time that lies within a leaf's span.
func tick(t record.Time, leaf record.Span) uint64 {
	return uint64(t-leaf.Start) >> max(bits.Len64(uint64(leaf.End-leaf.Start))-8, 0)
}

func appendTicks(dst []byte, docs []record.Span, leaf record.Span) []byte {
	var t [tickBytes]byte
	for i, span := range docs {
		t[i], t[leafDocs+i] = byte(tick(span.Start, leaf)), byte(tick(span.End, leaf))
	}
	return append(dst, t[:]...)
}

// ticks is the ticks of one leaf, with the span that they divide.
type ticks struct {
	steps *[tickBytes]byte
	leaf  record.Span
}

func (s *Segment) ticksAt(leaf uint32) uint64 {
	return s.layout.Ticks.At + uint64(leaf)*tickBytes<<bit(s.layout.packed())
}

func (s *reader) ticks(leaf uint32, sum *envelope) ticks {
	return ticks{(*[tickBytes]byte)(s.pages.read(&s.pages.ticks, s.ticksAt(leaf), tickBytes)), sum.spans}
}

// overlap returns the docs that may overlap span, and those that surely do.
func (t ticks) overlap(span record.Span) (maybe, sure uint64) {
	if !span.Overlaps(t.leaf) {
		return 0, 0
	}
	maybe, sure = allDocs, allDocs
	if span.Start > t.leaf.Start {
		below, above := compareSteps((*[leafDocs]byte)(t.steps[leafDocs:]), tick(span.Start, t.leaf))
		maybe, sure = ^below, above
	}
	if span.End < t.leaf.End {
		below, above := compareSteps((*[leafDocs]byte)(t.steps[:]), tick(span.End, t.leaf))
		maybe, sure = maybe&^above, sure&below
	}
	return maybe, sure
}

// compareSteps returns the docs whose step is below the given one, and those above it.
func compareSteps(steps *[leafDocs]byte, step uint64) (below, above uint64) {
	bound := step * eachByte
	for i := leafDocs - 8; i >= 0; i -= 8 {
		v := le.Uint64(steps[i:])
		below, above = below<<8|bytesBelow(v, bound), above<<8|bytesBelow(bound, v)
	}
	return below, above
}

// For working on the eight bytes of a word at once.
const eachByte, byteTops = 0x0101010101010101, 0x8080808080808080

// bytesBelow has a bit for each byte of a that is less than the same byte of b.
func bytesBelow(a, b uint64) uint64 {
	lowBitsBelow := ^((a | byteTops) - b&^byteTops)
	return (b&^a | lowBitsBelow&^(a^b)) & byteTops >> 7 * 0x0102040810204080 >> 56
}
