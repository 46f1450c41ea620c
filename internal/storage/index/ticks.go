package index

import (
	"math/bits"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/record"
)

// Ticks are coarse times of a leaf's docs. Those docs are spread over a whole era, so a limit of time within that era
// cuts through every leaf, and envelopes cannot decide it. Ticks decide most docs from two cache lines, where the
// entries take 22:
//
//	| start u8 × 64 | end u8 × 64 |   of each doc's span, in 256 equal steps that cover the leaf's
const tickBytes = 2 * leafDocs

// tick returns the step, from 0 to 255, of a time that lies within a leaf's span.
func tick(t record.Time, leaf record.Span) byte {
	return byte(uint64(t-leaf.Start) >> max(bits.Len64(uint64(leaf.End-leaf.Start))-8, 0))
}

func appendTicks(dst []byte, docs []record.Span, leaf record.Span) []byte {
	var t [tickBytes]byte
	for i, span := range docs {
		t[i], t[leafDocs+i] = tick(span.Start, leaf), tick(span.End, leaf)
	}
	return append(dst, t[:]...)
}

// ticks is the ticks of one leaf, with the span that they divide.
type ticks struct {
	steps *[tickBytes]byte
	leaf  record.Span
}

func (s *Segment) ticksAt(leaf uint32) uint64 {
	return s.layout.Ticks.At + uint64(leaf)*tickBytes
}

func (s *reader) ticks(leaf uint32, sum *envelope) ticks {
	return ticks{(*[tickBytes]byte)(s.pages.read(&s.pages.ticks, s.ticksAt(leaf), tickBytes)), sum.spans}
}

// spanOf returns a span that holds that of a doc.
func (t ticks) spanOf(doc uint32) record.Span {
	shift := max(bits.Len64(uint64(t.leaf.End-t.leaf.Start))-8, 0)
	start, end := record.Time(t.steps[doc%leafDocs]), record.Time(t.steps[leafDocs+doc%leafDocs])
	return record.Span{Start: t.leaf.Start + start<<shift, End: t.leaf.Start + (end+1)<<shift - 1}
}

// overlap returns the docs that may overlap span, and those that surely do.
func (t ticks) overlap(span record.Span) (maybe, sure uint64) {
	if !span.Overlaps(t.leaf) {
		return 0, 0
	}
	maybe, sure = allDocs, allDocs
	if span.Start > t.leaf.Start {
		below, above := cpu.CompareBytes((*[leafDocs]byte)(t.steps[leafDocs:]), tick(span.Start, t.leaf))
		maybe, sure = ^below, above
	}
	if span.End < t.leaf.End {
		below, above := cpu.CompareBytes((*[leafDocs]byte)(t.steps[:]), tick(span.End, t.leaf))
		maybe, sure = maybe&^above, sure&below
	}
	return maybe, sure
}

// For working on the eight bytes of a word at once.
const eachByte, byteTops = 0x0101010101010101, 0x8080808080808080
