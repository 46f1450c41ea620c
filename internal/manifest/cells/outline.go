package cells

import (
	"tidewater/internal/geo"
	"tidewater/internal/record"
)

const (
	// The world has 16 rows of 32 tiles of 11.25°, and a tile 8 rows of 8 spots of 1.4°.
	tileBits = 11
	spotBits = 8
	lastY    = 1<<15 - 1 // the pole joins the row below it
)

// tiles has one bit for each tile of the world.
type tiles [16]uint32

// spots has one bit for each spot, but eight tiles far apart share each word.
// One word tells a planner that most searches in an occupied tile miss.
type spots [64]uint64

// bitRange has the bits from one to another, both included.
func bitRange(from, to uint16) uint64 { return uint64(2)<<to - uint64(1)<<from }

// mark sets the tiles and spots that c touches.
func mark(t *tiles, s *spots, c cell) {
	const side = 1 << (tileBits - spotBits)
	x0, x1, y0, y1 := c.x0>>spotBits, c.x1>>spotBits, min(c.y0, lastY)>>spotBits, min(c.y1, lastY)>>spotBits
	for y := y0 / side; y <= y1/side; y++ {
		// A bit at the start of each row of spots.
		rows := 0x0101010101010101 & bitRange(side*(max(y0, y*side)%side), side*(min(y1, y*side+side-1)%side))
		for x := x0 / side; x <= x1/side; x++ {
			t[y] |= 1 << x
			s[(x+19*y)%uint16(len(s))] |= rows * bitRange(max(x0, x*side)%side, min(x1, x*side+side-1)%side)
		}
	}
}

// Outline is a rough form of a table that has no pointers, so that a planner can
// pass over a flat array of them first. The zero Outline covers nothing.
type Outline struct {
	filled bool
	t0, t1 int32
	tiles  tiles
}

// Empty reports whether the outline covers no record at all.
func (o *Outline) Empty() bool { return !o.filled }

// extent is what follows from a table's cells. The zero extent covers nothing.
type extent struct {
	Outline
	bounds cell
	placed bool
	spots  spots
}

func (e *extent) add(encoded []byte) {
	for ; len(encoded) >= Size; encoded = encoded[Size:] {
		c := readCell(encoded)
		if !e.filled {
			e.filled, e.t0, e.t1 = true, c.t0, c.t1
		}
		e.t0, e.t1 = min(e.t0, c.t0), max(e.t1, c.t1)
		if !c.placed() {
			continue
		}
		if !e.placed {
			e.placed, e.bounds = true, c
		}
		e.bounds = e.bounds.union(c)
		mark(&e.tiles, &e.spots, c)
	}
}

// Box returns a box around every footprint, or the world if there is none.
func (e *extent) Box() geo.Box {
	if !e.placed {
		return geo.World
	}
	return e.bounds.box()
}

// Span returns a range around every record's time, or all time if there is none.
func (e *extent) Span() record.Span {
	if !e.filled {
		return record.AllTime
	}
	return cell{t0: e.t0, t1: e.t1}.span()
}
