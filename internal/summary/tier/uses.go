package tier

import (
	"math/bits"

	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A word's uses are its neighbours and its spans. A long list of them is cut into blocks, the latest first. The pivot of a
// block is a mark: all spans of the blocks before it start at lower ones, which are later times.
//
//	block:  in the first, if the tier has them: neighbours | stretches of marks, less 1 | if there are badges and several stretches: whether the last has none
//	        if there are many: the order of their gaps (3) | for each stretch, the latest first: start | badge | length
//	neighbours:  their count, or a code for all or for a whole filter | the gap before each, or that filter

// The codes of neighbours. A count is sent as itself plus firstCountCode.
const (
	allNeighboursCode = iota
	wholeFilterCode
	firstCountCode
)

// neighbourBits returns the size of the tier's filters of neighbours.
func (s *Shape) neighbourBits() int {
	if s.wideNeighbours {
		return 2 * entry.SideBits
	}
	return 64
}

// gapOrder returns the Golomb order that suits the gaps between count bits of a filter.
func gapOrder(size, count int) uint8 {
	return uint8(max(bits.Len(uint(size))-bits.Len(uint(count))-1, 0))
}

func (s *Shape) putNeighbours(w *bitWriter, n entry.Neighbours) {
	if !s.wideNeighbours {
		n = entry.Neighbours{n.Folded()}
	}
	switch size, count := s.neighbourBits(), n.Count(); {
	case count > size*3/4: // so many are not worth their bytes
		w.number(allNeighboursCode, 3)
	case count > size/5:
		w.number(wholeFilterCode, 3)
		for i := range size / 32 {
			w.put(n[i/2]>>(i%2*32), 32)
		}
	default:
		w.number(uint64(firstCountCode+count), 3)
		next, order := 0, gapOrder(size, count)
		for bit := range n.All() {
			w.number(uint64(int(bit)-next), order)
			next = int(bit) + 1
		}
	}
}

func (s *Shape) getNeighbours(r *bitReader) (n entry.Neighbours) {
	switch size, code := s.neighbourBits(), r.number(3); code {
	case allNeighboursCode:
		return entry.AllNeighbours
	case wholeFilterCode:
		for i := range size / 32 {
			n[i/2] |= r.get(32) << (i % 2 * 32)
		}
	default:
		count := int(min(code-firstCountCode, uint64(size)))
		next, order := uint64(0), gapOrder(size, count)
		for range count {
			next += r.number(order) + 1
			n.Add(entry.Neighbour(next - 1))
		}
	}
	if !s.wideNeighbours {
		return entry.Unfold(n[0])
	}
	return n
}

// stretch is a range of marks, ends included.
type stretch struct {
	first, last int64
	badge       int16
}

// takes reports whether r can stand for a stretch that starts no earlier, if it is made as long.
func (r stretch) takes(next stretch) bool {
	return r.badge == next.badge && (r.first == next.first || r.badge == entry.AnyBadge && next.first <= r.last+1)
}

// appendStretches rounds an entry's spans out to stretches of marks. It joins those that no reader could tell apart.
func (s *Shape) appendStretches(stretches []stretch, e *entry.Entry) []stretch {
	for i, span := range e.Spans {
		next := stretch{s.markOf(span.End, s.spanPrecision), s.markOf(span.Start, s.spanPrecision), span.Badge & (1<<s.badgeBits - 1)}
		if s.badgeBits == 0 || e.CoversEarlier(i) {
			next.badge = entry.AnyBadge
		}
		same := len(stretches) - 1
		for same > 0 && stretches[same].badge != next.badge && stretches[same-1].first == next.first {
			same--
		}
		if same >= 0 && stretches[same].takes(next) {
			stretches[same].last = max(stretches[same].last, next.last)
		} else {
			stretches = append(stretches, next)
		}
	}
	return stretches
}

// shorten leaves no more than most stretches, of which the last then has no badge and covers all earlier ones.
func shorten(stretches []stretch, most int) []stretch {
	if len(stretches) <= most {
		return stretches
	}
	rest := &stretches[most-1]
	for _, r := range stretches[most:] {
		rest.last, rest.badge = max(rest.last, r.last), entry.AnyBadge
	}
	return stretches[:most]
}

// after returns the least mark at which the stretch after r can start.
func (s *Shape) after(r stretch) int64 {
	if s.badgeBits > 0 {
		return r.first
	}
	return r.last + 2
}

// ownOrderFrom is the number of gaps from which a block has a Golomb order of its own for them.
const ownOrderFrom = 8

func (s *Shape) putStretches(w *bitWriter, stretches []stretch) {
	if w.number(uint64(len(stretches)-1), 0); s.badgeBits > 0 && len(stretches) > 1 {
		w.flag(stretches[len(stretches)-1].badge == entry.AnyBadge)
	}
	gaps := s.orders[gapCode]
	if more := len(stretches) - 1; more >= ownOrderFrom {
		// The middle half, since misdated records lie at either end.
		mean := 2 * (stretches[more*3/4].first - stretches[more/4].first) / int64(more)
		gaps = uint8(min(bits.Len64(uint64(mean)/2), 7))
		w.put(uint64(gaps), 3)
	}
	for i, r := range stretches {
		if i == 0 {
			putMark(w, r.first, s.orders[firstMarkCode])
		} else {
			w.number(uint64(r.first-s.after(stretches[i-1])), gaps)
		}
		if r.badge != entry.AnyBadge {
			w.put(uint64(r.badge), int(s.badgeBits))
		}
		if w.flag(r.last > r.first) {
			w.number(uint64(r.last-r.first-1), s.orders[lengthCode])
		}
	}
}

// getUses adds a block of uses to f, or skips it if f is nil.
func (s *Shape) getUses(r *bitReader, first bool, f *Finding) {
	if first {
		neighbours := entry.AllNeighbours
		if s.neighbours {
			neighbours = s.getNeighbours(r)
		}
		if f != nil {
			f.Neighbours = f.Neighbours.Union(neighbours)
		}
	}
	more := r.number(0)
	if more >= entry.MaxSpans {
		r.fail()
	}
	endsBare := s.badgeBits > 0 && more > 0 && r.flag()
	gaps := s.orders[gapCode]
	if more >= ownOrderFrom {
		gaps = uint8(r.get(3))
	}
	var next stretch
	for i := uint64(0); i <= more && !r.failed(); i++ {
		if i == 0 {
			next.first = getMark(r, s.orders[firstMarkCode])
		} else {
			next.first = s.after(next) + int64(r.number(gaps))
		}
		if next.badge = entry.AnyBadge; s.badgeBits > 0 && (i < more || !endsBare) {
			next.badge = int16(r.get(int(s.badgeBits)))
		}
		if next.last = next.first; r.flag() {
			next.last += 1 + int64(r.number(s.orders[lengthCode]))
		}
		if f != nil {
			f.Spans = append(f.Spans, entry.Span{Start: s.latestOf(next.last+1, s.spanPrecision) + 1, End: s.latestOf(next.first, s.spanPrecision), Badge: next.badge})
		}
	}
}

// readUses adds to f what a block says that follows a pivot, or 0.
func (s *Shape) readUses(block []byte, pivot cells.Square, f *Finding) {
	r := readBits(block)
	if s.getUses(&r, pivot == 0, f); r.failed() {
		f.anything()
	}
}

// endOfUses is beyond the pivot of every block of uses.
const endOfUses = cells.FirstWide

// earliestBefore returns a time before which no span starts in the blocks that precede a pivot.
func (s *Shape) earliestBefore(pivot cells.Square) int64 {
	if pivot == endOfUses {
		return entry.Never
	}
	return s.latestOf(int64(pivot), s.spanPrecision) + 1
}

// allowUses makes f allow all that a closed part of a list of uses may have. The part lies between two pivots.
func (s *Shape) allowUses(from, to cells.Square, latest int64, f *Finding) {
	if f.Spans = append(f.Spans, entry.Span{Start: s.earliestBefore(to), End: latest, Badge: entry.AnyBadge}); from == 0 {
		f.Neighbours = entry.AllNeighbours
	}
}
