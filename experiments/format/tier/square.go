package tier

import (
	"encoding/binary"
	"sort"

	"tidewater/internal/model/geo"
	"tidewater/internal/transport/wire"
)

// Square is one square of a map: its level, and then its number in Z order. At level 0 its side is a
// quarter of a degree, and each further level makes that eight times as long.
type Square uint32

const (
	placeGrid  geo.Grid = 5
	sideBits            = 11
	squareBits          = 2 * sideBits
	// levelBits is how many bits of its number a square loses with each level. A tile is the squares that differ only in those.
	levelBits = 6
	levels    = 4
	// firstWide is the first square above level 0, and endOfSquares follows the last.
	firstWide, endOfSquares Square = 1 << squareBits, levels << squareBits
	// maxBoxSquares is the most squares that one box of a footprint is listed under.
	maxBoxSquares = 9
)

func spread(v int) (z uint32) {
	z = uint32(v)
	z = (z | z<<8) & 0x00ff00ff
	z = (z | z<<4) & 0x0f0f0f0f
	z = (z | z<<2) & 0x33333333
	return (z | z<<1) & 0x55555555
}

func zOrder(x, y int) uint32 { return spread(y)<<1 | spread(x) }

// AppendSquares appends the squares that a box touches, at the lowest level at which they are few.
func AppendSquares(dst []Square, box geo.Box) []Square {
	b, level := placeGrid.Block(box), Square(0)
	for ; (b.East-b.West+1)*(b.North-b.South+1) > maxBoxSquares; level++ {
		const shift = levelBits / 2
		b = geo.Block{West: b.West >> shift, South: b.South >> shift, East: b.East >> shift, North: b.North >> shift}
	}
	for y := b.South; y <= b.North; y++ {
		for x := b.West; x <= b.East; x++ {
			dst = append(dst, level<<squareBits|Square(zOrder(x, y)))
		}
	}
	return dst
}

func (s Square) tile() uint32 { return uint32(s) >> levelBits }

// Area covers a search's region with runs of squares of level 0. It holds the first of each run and the one after its last, in order.
type Area []uint32

// maxRuns is the most runs of an Area.
const maxRuns = 48

// AreaOf covers a region as closely as maxRuns allow.
func AreaOf(region *geo.Region) (a Area) {
	var cover func(x, y, size, least int)
	cover = func(x, y, size, least int) {
		box := placeGrid.Box(geo.Block{West: x, South: y, East: x + size - 1, North: y + size - 1})
		if box.Empty() || len(a) > 2*maxRuns {
			return
		}
		switch first, relation := zOrder(x, y), region.Relate(box); {
		case relation == geo.Outside:
		case relation != geo.Inside && size > least:
			for i := range 4 {
				cover(x+i%2*size/2, y+i/2*size/2, size/2, least)
			}
		case len(a) > 0 && a[len(a)-1] == first:
			a[len(a)-1] += uint32(size * size)
		default:
			a = append(a, first, first+uint32(size*size))
		}
	}
	for least := 1; least == 1 || len(a) > 2*maxRuns; least *= 2 {
		a = a[:0]
		cover(0, 0, 1<<sideBits, least)
	}
	return a
}

// Touches reports whether the area touches a square.
func (a Area) Touches(s Square) bool { return a.touchesAny(s, s+1) }

// touchesAny reports whether the area touches any square from one up to another.
func (a Area) touchesAny(from, to Square) bool {
	for ; from < to; from = (from>>squareBits + 1) << squareBits {
		level := from >> squareBits
		base, shift := level<<squareBits, levelBits*level
		first, end := uint64(from-base)<<shift, uint64(min(to-base, firstWide))<<shift
		run := sort.Search(len(a)/2, func(i int) bool { return uint64(a[2*i+1]) > first })
		if run < len(a)/2 && uint64(a[2*run]) < end {
			return true
		}
	}
	return false
}

func (a Area) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(a)/2))
	last := uint32(0)
	for _, edge := range a {
		dst, last = binary.AppendUvarint(dst, uint64(edge-last)), edge
	}
	return dst
}

func readArea(r *wire.Reader) (a Area) {
	last := uint32(0)
	for range 2 * r.Int(maxRuns) {
		last += uint32(r.Int(int(firstWide)))
		a = append(a, last)
	}
	return a
}
