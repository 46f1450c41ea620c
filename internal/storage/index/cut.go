package index

import (
	"io"
	"slices"
	"sort"
)

// Cut is a merge with as many outputs as inputs. It puts the docs of some segments in one order (order.go), and divides
// that into equal pieces. So where each input had a little of every era and place, each output has all of a few.
type Cut struct {
	// Moved is what became of each doc of each input, as in Merge, with MaxDocs added for each piece before its own.
	// It is complete once every piece has been written.
	Moved [][]uint32

	parts  []Part
	starts [][]uint32 // for each piece and then for the end, its first doc in each input
}

// NewCut plans a cut of parts, whose sources must be segments. No piece has more docs than the largest of them.
func NewCut(parts []Part) (_ *Cut, err error) {
	defer guard(&err, trapFaults())
	c := &Cut{parts: parts, starts: [][]uint32{make([]uint32, len(parts))}}
	var readers []*reader
	var docs int
	for _, p := range parts {
		moved := make([]uint32, p.Source.Len())
		for doc := range moved {
			moved[doc] = Dropped
		}
		readers, docs, c.Moved = append(readers, p.Source.(*Segment).wary()), docs+len(moved), append(c.Moved, moved)
	}
	for piece := range parts {
		c.starts = append(c.starts, firstDocs(readers, c.starts[piece], docs*(piece+1)/len(parts)))
	}
	return c, nil
}

func (s *reader) placeOf(doc uint32) place {
	rows := s.rowsOf(doc >> leafBits)
	s.shape = rows.footprint(s.shape, doc)
	return placeOf(s.shape, rows.sort(doc))
}

// firstDocs returns how many of the first n docs, in the order of all, each segment has. That is no less than least.
// The numbers add up to n even if a segment is in some other order.
func firstDocs(segments []*reader, least []uint32, n int) []uint32 {
	low, high, before := slices.Clone(least), make([]uint32, len(segments)), make([]uint32, len(segments))
	for i, s := range segments {
		high[i] = s.layout.Docs
	}
	// Each round halves the widest of the ranges in which the answers lie.
	for {
		widest := 0
		for i := range segments {
			if high[i]-low[i] > high[widest]-low[widest] {
				widest = i
			}
		}
		if low[widest] == high[widest] {
			return low
		}
		middle := (low[widest] + high[widest]) / 2
		pivot, sum := segments[widest].placeOf(middle), 0
		for i, s := range segments {
			if before[i] = middle; i != widest {
				before[i] = low[i] + uint32(sort.Search(int(high[i]-low[i]), func(d int) bool {
					order := s.placeOf(low[i] + uint32(d)).compare(pivot)
					return order > 0 || order == 0 && i > widest
				}))
			}
			sum += int(before[i])
		}
		if sum < n {
			copy(low, before)
			low[widest]++
		} else {
			copy(high, before)
		}
	}
}

// piece returns the inputs, with the docs of all other pieces deleted.
func (c *Cut) piece(n int) []Part {
	parts := make([]Part, len(c.parts))
	for i, p := range c.parts {
		docs := uint32(p.Source.Len())
		masks := make([]uint64, leaves(docs))
		for leaf := range uint32(len(masks)) {
			before := func(doc uint32) uint64 { return docsOfLeaf(max(doc, leaf<<leafBits), leaf) }
			masks[leaf] = p.Deleted.mask(leaf) | before(c.starts[n][i]) | before(docs)&^before(c.starts[n+1][i])
		}
		parts[i] = Part{p.Source, BitmapOf(masks)}
	}
	return parts
}

// Empty reports whether a piece has no live docs, and so needs no segment.
func (c *Cut) Empty(piece int) bool {
	for _, p := range c.piece(piece) {
		if p.Deleted.Len() < p.Source.Len() {
			return false
		}
	}
	return true
}

// Write writes one piece as a segment. The other arguments are as for Merge. Several pieces may be written at once.
func (c *Cut) Write(w io.Writer, piece int, like *Segment, stop func() bool) error {
	moved, err := Merge(w, c.piece(piece), like, stop)
	for i := range moved {
		for doc := c.starts[piece][i]; doc < c.starts[piece+1][i]; doc++ {
			if to := moved[i][doc]; to != Dropped {
				c.Moved[i][doc] = uint32(piece)*MaxDocs + to
			}
		}
	}
	return err
}

// marksPerSegment is the length of Segment.Marks.
const marksPerSegment = 32

// Marks returns the keys, in the order of docs, of some docs that are evenly spread over the segment. They ascend, and
// show which part of that order it covers, a few strays aside. A segment that cannot be read has none.
func (s *Segment) Marks() []uint64 {
	if marks := s.marks.Load(); marks != nil {
		return *marks
	}
	var err error
	defer guard(&err, trapFaults())
	r, marks := s.wary(), make([]uint64, min(marksPerSegment, s.layout.Docs))
	for i := range marks {
		marks[i] = r.placeOf(uint32((2*i + 1) * s.Len() / (2 * len(marks)))).cell
	}
	slices.Sort(marks)
	s.marks.Store(&marks)
	return marks
}
