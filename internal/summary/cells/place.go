package cells

import (
	"slices"

	"tidewater/internal/model/geo"
)

const (
	// placeGrid has the squares that words are keyed by: a quarter of a degree.
	placeGrid geo.Grid = 5
	// tileShift makes a tile of 8 by 8 places, whose keys for one word share a page.
	tileShift = 3
	// MaxPlaces is the most places in a PlaceList.
	MaxPlaces = 8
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
	return appendBlock(dst, placeGrid.Block(box), most)
}

func appendBlock(dst []Place, b geo.Block, most int) (_ []Place, ok bool) {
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

// PlaceList is a few distinct places, or stands for too many to list.
type PlaceList struct {
	n    int // more than MaxPlaces if there are too many
	list [MaxPlaces]Place
}

// All returns the places, or none if there are too many.
func (l *PlaceList) All() []Place {
	if l.n > MaxPlaces {
		return nil
	}
	return l.list[:l.n]
}

// add adds the places in which two cells overlap.
func (l *PlaceList) add(a, b cell) {
	if l.n > MaxPlaces {
		return
	}
	var buf [MaxPlaces]Place
	places, ok := appendBlock(buf[:0], geo.Block{
		West: int(max(a.x0, b.x0) >> placeGrid), South: int(max(a.y0, b.y0) >> placeGrid),
		East: int(min(a.x1, b.x1) >> placeGrid), North: int(min(a.y1, b.y1) >> placeGrid),
	}, MaxPlaces)
	for _, p := range places {
		if slices.Contains(l.list[:l.n], p) {
			continue
		}
		if ok = l.n < MaxPlaces; !ok {
			break
		}
		l.list[l.n] = p
		l.n++
	}
	if !ok {
		l.n = MaxPlaces + 1
	}
}
