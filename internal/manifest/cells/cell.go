// Package cells summarises where and when an archive's records are, as a few
// hundred boxes that each have a time range.
//
// Records and queries are put on one integer grid by the same functions, which
// never reverse an order, and bounds are inclusive. So whatever touches in
// degrees and microseconds also touches on the grid.
package cells

import (
	"encoding/binary"
	"math"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

const (
	// Size is the bytes of an encoded cell.
	Size = 16

	unitsPerDegree = 65536.0 / 360 // a unit is about 600 m
	nowhere        = math.MaxUint16
	tickBits       = 32 // a tick is 2^32 µs, or 72 minutes; every record.Time fits
)

// cell is a box in grid units and a range in ticks. Records without a footprint
// are at y = nowhere, far north of any area.
type cell struct {
	x0, y0, x1, y1 uint16
	t0, t1         int32
}

func unit(degrees float64) uint16 {
	return uint16(min(max(degrees*unitsPerDegree, 0), math.MaxUint16))
}

func newCell(b geo.Box, s record.Span) cell {
	return cell{
		x0: unit(b.West + 180), y0: unit(b.South + 90), x1: unit(b.East + 180), y1: unit(b.North + 90),
		t0: int32(s.Start >> tickBits), t1: int32(s.End >> tickBits),
	}
}

// eachCell calls visit with cells that together cover a record.
func eachCell(shape geo.Shape, span record.Span, visit func(cell)) {
	if lon, lat, ok := shape.AsPoint(); ok {
		visit(newCell(geo.Box{West: lon, South: lat, East: lon, North: lat}, span))
		return
	}
	placed := false
	shape.Boxes(func(b geo.Box) bool {
		placed = true
		visit(newCell(b, span))
		return true
	})
	if !placed {
		c := newCell(geo.Box{}, span)
		c.y0, c.y1 = nowhere, nowhere
		visit(c)
	}
}

func (c cell) placed() bool { return c.y0 != nowhere }

// box returns a box around every position that falls in c.
func (c cell) box() geo.Box {
	const slack = 1e-9 // far above the rounding in unit
	return geo.Box{
		West:  max(float64(c.x0)/unitsPerDegree-180-slack, -180),
		South: max(float64(c.y0)/unitsPerDegree-90-slack, -90),
		East:  min((float64(c.x1)+1)/unitsPerDegree-180+slack, 180),
		North: min((float64(c.y1)+1)/unitsPerDegree-90+slack, 90),
	}
}

func (c cell) span() record.Span {
	return record.Span{Start: record.Time(c.t0) << tickBits, End: record.Time(c.t1)<<tickBits | (1<<tickBits - 1)}
}

// extent returns the longer side, less one.
func (c cell) extent() uint16 { return max(c.x1-c.x0, c.y1-c.y0) }

func (c cell) contains(o cell) bool {
	return c.x0 <= o.x0 && o.x1 <= c.x1 && c.y0 <= o.y0 && o.y1 <= c.y1 && c.t0 <= o.t0 && o.t1 <= c.t1
}

func (c cell) union(o cell) cell {
	return cell{
		x0: min(c.x0, o.x0), y0: min(c.y0, o.y0), x1: max(c.x1, o.x1), y1: max(c.y1, o.y1),
		t0: min(c.t0, o.t0), t1: max(c.t1, o.t1),
	}
}

// append encodes c, little-endian:
//
//	x0 (2) | y0 (2) | x1 (2) | y1 (2) | t0 (4) | t1 (4)
func (c cell) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(c.x0)|uint64(c.y0)<<16|uint64(c.x1)<<32|uint64(c.y1)<<48)
	return binary.LittleEndian.AppendUint64(dst, uint64(uint32(c.t0))|uint64(uint32(c.t1))<<32)
}

func readCell(b []byte) cell {
	box, ticks := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])
	return cell{
		x0: uint16(box), y0: uint16(box >> 16), x1: uint16(box >> 32), y1: uint16(box >> 48),
		t0: int32(ticks), t1: int32(ticks >> 32),
	}
}

// window is the box of a cell, in the form that is quickest to test many encoded cells against.
type window struct{ x0, y0, x1, y1 int32 }

func (c cell) window() window { return window{int32(c.x0), int32(c.y0), int32(c.x1), int32(c.y1)} }

// touches has one branch for the four sides, since each alone would be mispredicted.
func (w window) touches(encoded []byte) bool {
	box := binary.LittleEndian.Uint64(encoded)
	x0, y0, x1, y1 := int32(uint16(box)), int32(uint16(box>>16)), int32(uint16(box>>32)), int32(box>>48)
	return (w.x1-x0)|(w.y1-y0)|(x1-w.x0)|(y1-w.y0) >= 0
}
