package cells

import (
	"bytes"
	"math"
	"math/bits"
)

const (
	// The world has 23 rows of 45 tiles of 8°, and a tile 8 rows of 8 spots of 1°.
	tileBits    = 10
	spotBits    = 7
	tileColumns = 45
	allTiles    = 23 * tileColumns
	lastX       = 360<<spotBits - 1
	lastY       = 180<<spotBits - 1
	// Tiles far apart share each set of 64 spots.
	spotSets = 64
)

// bitRange has the bits from one to another, both included.
func bitRange(from, to uint16) uint64 { return uint64(2)<<to - uint64(1)<<from }

// eachTile visits the tiles that c touches, each with its set of spots and a bit for each of those that c touches.
func eachTile(c cell, visit func(tile, set uint16, spots uint64)) {
	const side = 1 << (tileBits - spotBits)
	x0, x1, y0, y1 := min(c.x0, lastX)>>spotBits, min(c.x1, lastX)>>spotBits, min(c.y0, lastY)>>spotBits, min(c.y1, lastY)>>spotBits
	for y := y0 / side; y <= y1/side; y++ {
		// A bit at the start of each row of spots.
		rows := 0x0101010101010101 & bitRange(side*(max(y0, y*side)%side), side*(min(y1, y*side+side-1)%side))
		for x := x0 / side; x <= x1/side; x++ {
			visit(tileColumns*y+x, (x+19*y)%spotSets, rows*bitRange(max(x0, x*side)%side, min(x1, x*side+side-1)%side))
		}
	}
}

// sketch is a set of spots, of which many far apart share each bit.
type sketch [4]uint64

func (s *sketch) add(c cell) {
	eachTile(c, func(_, set uint16, spots uint64) { s[set%uint16(len(s))] |= spots })
}

func (s *sketch) meets(o *sketch) bool { return s[0]&o[0]|s[1]&o[1]|s[2]&o[2]|s[3]&o[3] != 0 }

// RasterSize is how many tables share a Raster.
const RasterSize = 64

// Raster is a rough map of several tables, with one bit for each in every word. A
// search for a bay reads a few words of it, and so passes over most tables unseen.
type Raster struct {
	filled uint64
	t0, t1 [RasterSize]int32
	tiles  [allTiles]uint64
	spots  [spotSets][64]uint64
}

// Draw makes table number i of the raster cover t. What it covered so far is old, or nil if that is not known.
func (s *Raster) Draw(i int, old, t *Table) {
	bit := uint64(1) << i
	if old != nil && bytes.Equal(old.Base(), t.Base()) && bytes.HasPrefix(t.log, old.log) {
		if len(t.log) == len(old.log) {
			return
		}
		s.mark(bit, t.log[len(old.log):])
	} else {
		s.erase(bit)
		s.mark(bit, t.Base())
		s.mark(bit, t.log)
	}
	if t.filled {
		s.filled, s.t0[i], s.t1[i] = s.filled|bit, t.t0, t.t1
	}
}

func (s *Raster) erase(bit uint64) {
	if s.filled&bit == 0 {
		return
	}
	s.filled &^= bit
	for i := range s.tiles {
		s.tiles[i] &^= bit
	}
	for set := range s.spots {
		for i := range s.spots[set] {
			s.spots[set][i] &^= bit
		}
	}
}

func (s *Raster) mark(bit uint64, encoded []byte) {
	var touched [spotSets]uint64 // gathered first, so that a thousand oceans do not each cost all their spots
	for ; len(encoded) >= Size; encoded = encoded[Size:] {
		if c := readCell(encoded); c.placed() {
			eachTile(c, func(tile, set uint16, spots uint64) {
				s.tiles[tile] |= bit
				touched[set] |= spots
			})
		}
	}
	for set, spots := range touched {
		for ; spots != 0; spots &= spots - 1 {
			s.spots[set][bits.TrailingZeros64(spots)] |= bit
		}
	}
}

// Filled returns the tables that cover any record.
func (s *Raster) Filled() uint64 { return s.filled }

// There returns the tables that may have a record in the search's region.
func (s *Raster) There(search *Search) (tables uint64) {
	if search.region == nil {
		return s.filled
	}
	for _, c := range search.boxes {
		eachTile(c, func(tile, set uint16, spots uint64) {
			if spots == math.MaxUint64 {
				tables |= s.tiles[tile]
				return
			}
			var marked uint64
			for ; spots != 0; spots &= spots - 1 {
				marked |= s.spots[set][bits.TrailingZeros64(spots)]
			}
			tables |= s.tiles[tile] & marked
		})
	}
	return tables
}

// Then returns those of some filled tables that may have a record in the search's span.
func (s *Raster) Then(search *Search, tables uint64) uint64 {
	for rest := tables; rest != 0; rest &= rest - 1 {
		if i := bits.TrailingZeros64(rest); s.t1[i] < search.t0 || search.t1 < s.t0[i] {
			tables &^= 1 << i
		}
	}
	return tables
}
