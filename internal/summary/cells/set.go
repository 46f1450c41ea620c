package cells

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/base/radix"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

const (
	// leafBits gives the finest square that has a cell of its own: 16 units, or an eighth of a degree.
	leafBits = 4
	// maxSquares bounds a set. Past it, the grid loses a level.
	maxSquares = 8 * MaxBase
	// unplaced is the square of the records without a footprint.
	unplaced = math.MaxUint64
)

// Set has a cell for each occupied square of the grid. A box goes to the square that holds its centre
// and is about its own size, so an ocean-sized footprint widens only its own cell. The zero Set is empty.
type Set struct {
	squares []square
	sorted  int // how many of squares are in order and distinct
	coarser int // levels given up
}

type square struct {
	id uint64 // its corner's position in Z order, then its level in the low byte
	cell
}

// Room returns how many cells the set has memory for.
func (s *Set) Room() int { return cap(s.squares) }

// Add covers a box during a span.
func (s *Set) Add(box geo.Box, span record.Span) { s.addCell(newCell(box, span)) }

// AddUnplaced covers a record that has no footprint.
func (s *Set) AddUnplaced(span record.Span) {
	c := newCell(geo.Box{}, span)
	c.y0, c.y1 = nowhere, nowhere
	s.addCell(c)
}

// AddList covers all that l does.
func (s *Set) AddList(l List) {
	for encoded := range slices.Chunk(l, Size) {
		s.addCell(readCell(encoded))
	}
}

// Merge covers all that o does.
func (s *Set) Merge(o *Set) {
	s.coarser = max(s.coarser, o.coarser)
	if s.sorted < len(s.squares) || o.sorted < len(o.squares) || 8*o.sorted < s.sorted {
		for _, q := range o.squares {
			s.add(q)
		}
		return
	}
	// Two lists of like length are merged in order, which leaves Normalize nothing to move.
	a, b := s.squares, o.squares
	both := make([]square, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].id < a[0].id {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	s.squares = append(append(both, a...), b...)
	s.Normalize()
}

func (s *Set) addCell(c cell) {
	id := uint64(unplaced)
	if c.placed() {
		x, y := (uint64(c.x0)+uint64(c.x1))/2, (uint64(c.y0)+uint64(c.y1))/2
		id = raise((spread(y)<<1|spread(x))<<8, max(leafBits+s.coarser, bits.Len16(c.extent())-1))
	}
	s.add(square{id, c})
}

func (s *Set) add(q square) {
	if last := len(s.squares) - 1; last >= 0 && s.squares[last].id == q.id { // records come mostly in order of place
		s.squares[last].cell = s.squares[last].union(q.cell)
		return
	}
	if s.squares = append(s.squares, q); len(s.squares) > 2*s.sorted+1024 {
		s.Normalize()
	}
}

// raise returns the square of at least the given level that holds square id.
func raise(id uint64, level int) uint64 {
	if int(id&0xff) >= level {
		return id
	}
	return id>>(8+2*level)<<(8+2*level) | uint64(level)
}

// spread puts a zero bit before each of the low 16 bits of v.
func spread(v uint64) uint64 {
	v = (v | v<<8) & 0x00ff00ff
	v = (v | v<<4) & 0x0f0f0f0f
	v = (v | v<<2) & 0x33333333
	return (v | v<<1) & 0x55555555
}

// Normalize leaves one cell for each square. After it the set may be read concurrently.
func (s *Set) Normalize() {
	for ; ; s.coarser++ {
		for i := range s.squares {
			s.squares[i].id = raise(s.squares[i].id, leafBits+s.coarser)
		}
		if !slices.IsSortedFunc(s.squares, func(a, b square) int { return cmp.Compare(a.id, b.id) }) {
			radix.Sort(s.squares, func(q square) uint64 { return q.id }, nil)
		}
		kept := s.squares[:0]
		for _, q := range s.squares {
			if last := len(kept) - 1; last >= 0 && kept[last].id == q.id {
				kept[last].cell = kept[last].union(q.cell)
			} else {
				kept = append(kept, q)
			}
		}
		if s.squares, s.sorted = kept, len(kept); len(kept) <= maxSquares {
			return
		}
	}
}

// Append encodes a normalized set.
//
//	levels given up | count | (square, less the one before | cell (16))...
func (s *Set) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.coarser)), uint64(len(s.squares)))
	last := uint64(0)
	for _, q := range s.squares {
		dst, last = q.append(binary.AppendUvarint(dst, q.id-last)), q.id
	}
	return dst
}

// ReadSet reads what Append wrote.
func ReadSet(r *wire.Reader) Set {
	s := Set{coarser: r.Int(16), squares: make([]square, r.Count(1+Size))}
	last := uint64(0)
	for i := range s.squares {
		last += r.Uvarint()
		if encoded := r.Take(Size); encoded != nil {
			s.squares[i] = square{last, readCell(encoded)}
		}
	}
	s.sorted = len(s.squares)
	return s
}
