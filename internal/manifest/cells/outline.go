package cells

import (
	"tidewater/internal/geo"
	"tidewater/internal/record"
)

// tileBits gives the side of a tile: 2,048 units, or 11.25°.
const tileBits = 11

// tiles has one bit for each tile of the world, in 16 rows of 32.
type tiles [16]uint32

func (t *tiles) mark(c cell) {
	row := uint32(uint64(2)<<(c.x1>>tileBits) - uint64(1)<<(c.x0>>tileBits))
	last := uint16(len(t) - 1) // the pole joins the row below it
	for y := min(c.y0>>tileBits, last); y <= min(c.y1>>tileBits, last); y++ {
		t[y] |= row
	}
}

// Outline is a rough form of a table that has no pointers, so that a planner can
// pass over a flat array of them first. The zero Outline covers nothing.
type Outline struct {
	tiles  tiles
	t0, t1 int32
	filled bool
}

// Empty reports whether the outline covers no record at all.
func (o *Outline) Empty() bool { return !o.filled }

// Extent is the outline and bounds of some cells. The zero Extent covers nothing.
type Extent struct {
	Outline Outline
	bounds  cell
	placed  bool
}

// Add covers encoded cells.
func (e *Extent) Add(encoded []byte) {
	for ; len(encoded) >= Size; encoded = encoded[Size:] {
		c, o := readCell(encoded), &e.Outline
		if !o.filled {
			o.filled, o.t0, o.t1 = true, c.t0, c.t1
		}
		o.t0, o.t1 = min(o.t0, c.t0), max(o.t1, c.t1)
		if !c.placed() {
			continue
		}
		if !e.placed {
			e.placed, e.bounds = true, c
		}
		e.bounds = e.bounds.union(c)
		o.tiles.mark(c)
	}
}

// Box returns a box around every footprint, or the world if there is none.
func (e *Extent) Box() geo.Box {
	if !e.placed {
		return geo.World
	}
	return e.bounds.box()
}

// Span returns a range around every record's time, or all time if there is none.
func (e *Extent) Span() record.Span {
	if !e.Outline.filled {
		return record.AllTime
	}
	return cell{t0: e.Outline.t0, t1: e.Outline.t1}.span()
}
