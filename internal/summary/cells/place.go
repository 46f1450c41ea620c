package cells

import (
	"iter"
	"math/bits"
	"slices"

	"tidewater/internal/model/geo"
)

const (
	// placeGrid has the squares that words are keyed by: a quarter of a degree.
	placeGrid geo.Grid = 5
	// tileShift makes a tile of 8 by 8 places, whose keys for one word share a page.
	tileShift = 3
	tileSide  = 1 << tileShift
	// MaxTiles is the most tiles in a PlaceList. Each costs a proof.
	MaxTiles = 8
	// maxPlaces is the most places in one. Each may pass a word by chance.
	maxPlaces = 128
	// PlaceBits is the size of a Place.
	PlaceBits = 22
)

// Place is a square of the grid that words are keyed by: its row, then 11 bits of its column.
type Place uint32

const columnBits = 11

// Tile returns a number that p shares with its near neighbours.
func (p Place) Tile() uint32 {
	const within = (1<<tileShift - 1) * (1<<columnBits + 1)
	return uint32(p) &^ within
}

// Box returns the box that p fills.
func (p Place) Box() geo.Box {
	x, y := int(p)&(1<<columnBits-1), int(p)>>columnBits
	return placeGrid.Box(geo.Block{West: x, South: y, East: x, North: y})
}

// AppendPlaces appends the places that a box touches, unless they are more than most.
func AppendPlaces(dst []Place, box geo.Box, most int) (_ []Place, ok bool) {
	b := placeGrid.Block(box)
	if (b.East-b.West+1)*(b.North-b.South+1) > most {
		return dst, false
	}
	for y := b.South; y <= b.North; y++ {
		for x := b.West; x <= b.East; x++ {
			dst = append(dst, Place(y<<columnBits|x))
		}
	}
	return dst, true
}

// PlaceList is some places of a few tiles, or stands for too many to list.
type PlaceList struct {
	n     int32 // of tiles; more than MaxTiles if there are too many
	count int32 // of places
	tiles [MaxTiles]Place
	masks [MaxTiles]uint64 // a byte for each row of a tile, and in that a bit for each place
}

// Tiles returns the first place of each tile, which need not be in the list itself. It returns none if there are too many.
func (l *PlaceList) Tiles() []Place {
	if l.n > MaxTiles {
		return nil
	}
	return l.tiles[:l.n]
}

// In yields the places of one of the list's Tiles.
func (l *PlaceList) In(tile Place) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for mask := l.masks[slices.Index(l.tiles[:], tile)]; mask != 0; mask &= mask - 1 {
			if at := bits.TrailingZeros64(mask); !yield(tile + Place(at/tileSide<<columnBits+at%tileSide)) {
				return
			}
		}
	}
}

// overlap returns the places in which two cells that touch overlap.
func overlap(a, b cell) geo.Block {
	return geo.Block{
		West: int(max(a.x0, b.x0) >> placeGrid), South: int(max(a.y0, b.y0) >> placeGrid),
		East: int(min(a.x1, b.x1) >> placeGrid), North: int(min(a.y1, b.y1) >> placeGrid),
	}
}

// eachMask calls visit with each tile that a block touches and the block's mask there, and reports whether it always returned true.
func eachMask(b geo.Block, visit func(tile Place, mask uint64) bool) bool {
	const eachRow = 0x0101010101010101
	for y := b.South &^ (tileSide - 1); y <= b.North; y += tileSide {
		rows := ^uint64(0) << (tileSide * max(b.South-y, 0)) & (^uint64(0) >> (tileSide * max(y+tileSide-1-b.North, 0)))
		for x := b.West &^ (tileSide - 1); x <= b.East; x += tileSide {
			columns := uint8(0xff) << max(b.West-x, 0) & (0xff >> max(x+tileSide-1-b.East, 0))
			if !visit(Place(y<<columnBits|x), rows&(eachRow*uint64(columns))) {
				return false
			}
		}
	}
	return true
}

// has reports whether adding a block would change nothing.
func (l *PlaceList) has(b geo.Block) bool {
	return l.n > MaxTiles || eachMask(b, func(tile Place, mask uint64) bool {
		i := slices.Index(l.tiles[:l.n], tile)
		return i >= 0 && mask&^l.masks[i] == 0
	})
}

func (l *PlaceList) add(b geo.Block) {
	fits := l.n <= MaxTiles && eachMask(b, func(tile Place, mask uint64) bool {
		i := slices.Index(l.tiles[:l.n], tile)
		if i < 0 {
			if l.n == MaxTiles {
				return false
			}
			i, l.tiles[l.n] = int(l.n), tile
			l.n++
		}
		l.count += int32(bits.OnesCount64(mask &^ l.masks[i]))
		l.masks[i] |= mask
		return l.count <= maxPlaces
	})
	if !fits {
		l.n = MaxTiles + 1
	}
}
