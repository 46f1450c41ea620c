package cells

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
)

// Square is one square of the map on which words are placed: its level, and then its number in Z order. At level 0 its
// side is a quarter of a degree, and each further level makes that eight times as long.
type Square uint32

const (
	squareGrid geo.Grid = 5
	sideBits            = 11
	squareBits          = 2 * sideBits
	levels              = 4
	// LevelBits is how many bits of its number a square loses with each level. A tile is the squares that differ only in
	// those.
	LevelBits = 6
	// TileBits is the size of a tile's number.
	TileBits = squareBits + 2 - LevelBits
	// FirstWide is the first square above level 0.
	FirstWide Square = 1 << squareBits
	// EndOfSquares follows the last.
	EndOfSquares Square = levels << squareBits
	// FewSquares is the most squares that one box is listed under. The top level has no more in all.
	FewSquares = 9
)

func zOrder(x, y int) uint32 { return uint32(spread(uint64(y))<<1 | spread(uint64(x))) }

// AppendSquares appends the squares that a box touches, at the lowest level at which they are few.
func AppendSquares(dst []Square, box geo.Box) []Square {
	b, level := squareGrid.Block(box), Square(0)
	for ; (b.East-b.West+1)*(b.North-b.South+1) > FewSquares; level++ {
		const shift = LevelBits / 2
		b = geo.Block{West: b.West >> shift, South: b.South >> shift, East: b.East >> shift, North: b.North >> shift}
	}
	for y := b.South; y <= b.North; y++ {
		for x := b.West; x <= b.East; x++ {
			dst = append(dst, level<<squareBits|Square(zOrder(x, y)))
		}
	}
	return dst
}

// Tile returns the number of the tile that has s.
func (s Square) Tile() uint32 { return uint32(s) >> LevelBits }

// Level returns 0 for the smallest squares.
func (s Square) Level() int { return int(s >> squareBits) }

// Wider returns the square of the next level that holds s, or s itself at the top level.
func (s Square) Wider() Square {
	if s.Level() >= levels-1 {
		return s
	}
	return s&^(FirstWide-1) + FirstWide | s%FirstWide>>LevelBits
}

// Area covers a region with ranges of squares of level 0. It holds the first of each range and the one after its last, in order.
type Area []uint32

// maxRanges is the most ranges of an Area.
const maxRanges = 48

// AreaOf covers a region as closely as maxRanges allow.
func AreaOf(region *geo.Region) Area {
	const mostAcross = 32 // of the smallest squares used, which bounds the work
	c := coverer{region: region, bounds: squareGrid.Block(region.Bounds()), least: 1}
	for max(c.bounds.East-c.bounds.West, c.bounds.North-c.bounds.South) > mostAcross*c.least {
		c.least *= 2
	}
	for c.area = make(Area, 0, 16); ; c.least *= 2 {
		if c.cover(0, 0, 1<<sideBits); len(c.area) <= 2*maxRanges {
			return c.area
		}
		c.area = c.area[:0]
	}
}

// coverer descends a quadtree, as far as squares with a side of least.
type coverer struct {
	region *geo.Region
	bounds geo.Block
	least  int
	area   Area
}

func (c *coverer) cover(x, y, size int) {
	switch relation := c.relate(geo.Block{West: x, South: y, East: x + size - 1, North: y + size - 1}); {
	case relation == geo.Outside || len(c.area) > 2*maxRanges:
	case relation != geo.Inside && size > c.least:
		for i := range 4 {
			c.cover(x+i%2*size/2, y+i/2*size/2, size/2)
		}
	case len(c.area) > 0 && c.area[len(c.area)-1] == zOrder(x, y):
		c.area[len(c.area)-1] += uint32(size * size)
	default:
		c.area = append(c.area, zOrder(x, y), zOrder(x, y)+uint32(size*size))
	}
}

// relate is Region.Relate, which it calls only where the bounds tell too little.
func (c *coverer) relate(b geo.Block) geo.Relation {
	switch in := c.bounds; {
	case b.East < in.West || b.West > in.East || b.North < in.South || b.South > in.North:
		return geo.Outside
	case b.East-b.West >= max(in.East-in.West, in.North-in.South):
		return geo.Crosses
	}
	return c.region.Relate(squareGrid.Box(b))
}

// InTile returns a bit for each square of a tile that the area touches.
func (a Area) InTile(tile uint32) (squares uint64) {
	shift := LevelBits * (tile >> (squareBits - LevelBits) % levels)
	first := uint64(Square(tile<<LevelBits)%FirstWide) << shift
	end := first + 1<<LevelBits<<shift
	if len(a) == 0 || uint64(a[len(a)-1]) <= first {
		return 0
	}
	for i := 0; i+1 < len(a) && uint64(a[i]) < end; i += 2 {
		if to := min(uint64(a[i+1]), end); to > first {
			squares |= (2<<((to-1-first)>>shift) - 1) &^ (1<<((max(uint64(a[i]), first)-first)>>shift) - 1)
		}
	}
	return squares
}

// TouchesAny reports whether the area touches any square from one up to another.
func (a Area) TouchesAny(from, to Square) bool {
	for to = min(to, EndOfSquares); from < to; from = (from>>squareBits + 1) << squareBits {
		level := from >> squareBits
		base, shift := level<<squareBits, LevelBits*level
		first, end := uint64(from-base)<<shift, uint64(min(to-base, FirstWide))<<shift
		for i := 0; i+1 < len(a) && uint64(a[i]) < end; i += 2 {
			if uint64(a[i+1]) > first {
				return true
			}
		}
	}
	return false
}

// Append encodes an area: its ranges, and then each number less the one before, as varints.
func (a Area) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(a)/2))
	last := uint32(0)
	for _, edge := range a {
		dst, last = binary.AppendUvarint(dst, uint64(edge-last)), edge
	}
	return dst
}

// ReadArea reads what Append wrote into the memory of spare.
func ReadArea(r *wire.Reader, spare Area) Area {
	a, last := spare[:0], uint32(0)
	for range 2 * r.Int(maxRanges) {
		last += uint32(r.Int(int(FirstWide)))
		a = append(a, last)
	}
	return a
}
