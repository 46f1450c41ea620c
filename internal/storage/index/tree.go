package index

import (
	"math"
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// The tree is implicit: level 0 has an envelope of each leaf, and each level above
// has one of every eight below, up to a single root. An envelope is a cache line:
//
//	| west, south, east, north f32 | first, last sort i64 | start, end i64 | traits u8 | hint, first 3 bytes | leaders u32 × 2 | rest of hint |
const (
	fanBits       = 3
	envelopeBytes = cacheLine
	maxLevels     = (docBits-leafBits)/fanBits + 2
)

// Traits say that some doc under an envelope...
const (
	hasShape = 1 << iota // has a footprint
	hasNull              // has none
	hasSpan              // has a span other than its sort time
	hasStray             // has a span that does not hold its sort time
)

// envelope bounds a run of docs.
type envelope struct {
	box     geo.Box // of the footprints, if hasShape
	sorts   record.Span
	spans   record.Span
	leaders leaders // not updated by add
	traits  byte    // 0 only for an envelope of no docs
}

// widestEnvelope bounds any docs.
var widestEnvelope = envelope{
	box:   geo.Box{West: -180, South: -90, East: 180, North: 90},
	sorts: record.AllTime, spans: record.AllTime, traits: hasShape | hasNull | hasSpan | hasStray,
}

func envelopeOf(r *row) envelope {
	s := envelope{sorts: record.Span{Start: r.sort, End: r.sort}, spans: r.span, traits: hasNull}
	if len(r.shape) > 0 {
		s.box, s.traits = r.shape.Bounds(), hasShape
	}
	switch r.reach() {
	case instant:
	case strayReach:
		s.traits |= hasSpan | hasStray
	default:
		s.traits |= hasSpan
	}
	return s
}

func (s *envelope) add(o *envelope) {
	switch {
	case s.traits == 0:
		*s = *o
		return
	case s.traits&hasShape == 0:
		s.box = o.box
	case o.traits&hasShape != 0:
		s.box = s.box.Union(o.box)
	}
	s.sorts, s.spans = s.sorts.Union(o.sorts), s.spans.Union(o.spans)
	s.traits |= o.traits
}

func (s *envelope) append(dst []byte) []byte {
	for _, edge := range [...]float32{roundDown(s.box.West), roundDown(s.box.South), -roundDown(-s.box.East), -roundDown(-s.box.North)} {
		dst = le.AppendUint32(dst, math.Float32bits(edge))
	}
	for _, t := range [...]record.Time{s.sorts.Start, s.sorts.End, s.spans.Start, s.spans.End} {
		dst = le.AppendUint64(dst, uint64(t))
	}
	l := &s.leaders
	dst = append(append(dst, s.traits), l.hint[:3]...)
	return append(le.AppendUint32(le.AppendUint32(dst, l.docs[0]), l.docs[1]), l.hint[3:]...)
}

func roundDown(v float64) float32 {
	f := float32(v)
	if float64(f) > v {
		return math.Nextafter32(f, -math.MaxFloat32)
	}
	return f
}

// levels is the shape of the tree over some number of docs.
type levels struct {
	top   int
	start [maxLevels]uint32 // envelopes before each level
}

func levelsOver(docs uint32) (l levels) {
	for n := leaves(docs); n > 1; n = (n + 1<<fanBits - 1) >> fanBits {
		l.top++
		l.start[l.top] = l.start[l.top-1] + n
	}
	return l
}

// writeTree writes all levels of the tree. level holds the envelopes of the leaves, and is overwritten.
// It also returns the lowest level that has no more envelopes than a node has children.
func writeTree(out *pageWriter, level []envelope, leaders [][]leaders) (_ extent, top []envelope) {
	out.align()
	start := out.offset()
	for ; len(level) > 0; leaders = leaders[1:] {
		if top == nil && len(level) <= 1<<fanBits {
			top = slices.Clone(level)
		}
		above := level[:0]
		for i, s := range level {
			s.leaders = leaders[0][i]
			out.buf = s.append(out.buf)
			out.spill()
			if i%(1<<fanBits) != 0 {
				above[len(above)-1].add(&s)
			} else if len(level) > 1 {
				above = append(above, s)
			}
		}
		level = above
	}
	return extent{start, out.offset() - start}, top
}

func (s *Segment) envelopeAt(level int, i uint32) uint64 {
	return s.layout.Tree.At + uint64(s.levels.start[level]+i)*envelopeBytes
}

// envelope reads the i'th envelope of a level.
func (s *reader) envelope(level int, i uint32, into *envelope) {
	into.read((*[envelopeBytes]byte)(s.pages.read(&s.pages.tree[level], s.envelopeAt(level, i), envelopeBytes)))
}

func (s *envelope) read(b *[envelopeBytes]byte) {
	edge := func(at int) float64 { return float64(math.Float32frombits(le.Uint32(b[at:]))) }
	time := func(at int) record.Time { return record.Time(le.Uint64(b[at:])) }
	s.box = geo.Box{West: edge(0), South: edge(4), East: edge(8), North: edge(12)}
	s.sorts = record.Span{Start: time(16), End: time(24)}
	s.spans = record.Span{Start: time(32), End: time(40)}
	s.traits, s.leaders = b[48], leaders{
		docs: [...]uint32{le.Uint32(b[52:]), le.Uint32(b[56:])},
		hint: idHint{b[49], b[50], b[51], b[60], b[61], b[62], b[63]},
	}
}
