package index

import (
	"math/bits"

	"tidewater/internal/model/record"
)

// A tick may be days long, so a search for one instant has many candidates in its own tick, and out of memory each one's
// entry is a read of the disk. The section "fine ticks" divides every tick by 16. It has a byte for each doc:
//
//	| start: 4 bits | end: 4 bits |   of its span, each within its own tick
//
// Only speed depends on it, and small segments have none.
const fineTicksSection, fineTicksVersion, fineBits = "fine ticks", 1, 4

// fineTick returns the step of a time that lies within a leaf's span. Its high bits are the tick.
func fineTick(t record.Time, leaf record.Span) uint {
	shift := max(bits.Len64(uint64(leaf.End-leaf.Start))-8, 0)
	if shift < fineBits {
		return uint(t-leaf.Start) << (fineBits - shift)
	}
	return uint(uint64(t-leaf.Start) >> (shift - fineBits))
}

func appendFineTicks(dst []byte, docs []record.Span, leaf record.Span) []byte {
	for _, span := range docs {
		dst = append(dst, byte(fineTick(span.Start, leaf)<<fineBits|fineTick(span.End, leaf)%(1<<fineBits)))
	}
	return append(dst, make([]byte, leafDocs-len(docs))...)
}

// overlap is that of ticks, but right only for the docs of a mask. Where entries may need the disk, fine ticks decide most
// of those that ticks leave in doubt.
func (s *reader) overlap(leaf uint32, t ticks, mask uint64, span record.Span) (maybe, sure uint64) {
	maybe, sure = t.overlap(span)
	unsure := mask & maybe &^ sure
	if unsure == 0 || s.fineTicks.Len == 0 || !s.pages.cold() {
		return maybe, sure
	}
	fine := s.pages.read(&s.pages.brief, s.fineTicks.At+uint64(leaf)*leafDocs, leafDocs)
	from, to := fineTick(max(span.Start, t.leaf.Start), t.leaf), fineTick(min(span.End, t.leaf.End), t.leaf)
	for ; unsure != 0; unsure &= unsure - 1 {
		i := firstDoc(0, unsure)
		start, end := uint(t.steps[i])<<fineBits|uint(fine[i]>>fineBits), uint(t.steps[leafDocs+i])<<fineBits|uint(fine[i]%(1<<fineBits))
		if end < from || start > to {
			maybe &^= bitOf(i)
		} else if (end > from || span.Start <= t.leaf.Start) && (start < to || span.End >= t.leaf.End) {
			sure |= bitOf(i)
		}
	}
	return maybe, sure
}
