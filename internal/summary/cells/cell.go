// Package cells summarises where and when records are, as boxes that each have a time range.
//
// A [Set] has one such cell for each occupied square of a fixed grid, and merges exactly by union.
// A [Table] is a set coarsened to what every member can hold, and a [List] is a few cells in no order.
//
// Records and queries are put on the grid by the same functions, which never reverse an order,
// and bounds are inclusive. So whatever touches in degrees and microseconds also touches on the grid.
package cells

import (
	"encoding/binary"
	"math"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

const (
	// Size is the bytes of an encoded cell.
	Size = 16

	units    geo.Grid = 0
	nowhere           = math.MaxUint16
	tickBits          = 32 // a tick is 2^32 µs, or 72 minutes; every record.Time fits
)

// cell is a box in the grid's finest units and a range in ticks. Records without a footprint
// are at y = nowhere, far north of any area.
type cell struct {
	x0, y0, x1, y1 uint16
	t0, t1         int32
}

func newCell(box geo.Box, s record.Span) cell {
	b := units.Block(box)
	return cell{
		x0: uint16(b.West), y0: uint16(b.South), x1: uint16(b.East), y1: uint16(b.North),
		t0: int32(s.Start >> tickBits), t1: int32(s.End >> tickBits),
	}
}

func (c cell) placed() bool { return c.y0 != nowhere }

// box returns a box around every position that falls in c.
func (c cell) box() geo.Box {
	return units.Box(geo.Block{West: int(c.x0), South: int(c.y0), East: int(c.x1), North: int(c.y1)})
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
