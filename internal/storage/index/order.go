package index

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

const (
	// eraBits sets the length of an era: 2^45 µs, about 13 months.
	eraBits = 45
	// gridBits sets the cells of the curve: 2^16 a side, about 600 m by 300 m at the equator.
	gridBits = 16
	// A district is a square of 2^7 cells a side. Within one, footprints over speckDegrees across come after the
	// others.
	districtBits, speckDegrees = 7, 0.003
)

// Sizes of footprint.
const (
	small = iota
	large // over 0.1 degrees across
	huge  // over 2
	absent
)

// Place is the key by which a segment's docs are sorted: by era, newest first, then by size of footprint, then along a
// Hilbert curve, then newest first again. So a page of the newest records seldom needs the older eras, and a small
// region is a few runs of docs in each era.
//
// Sorting by size keeps one ocean-sized footprint from widening the box of a leaf of 63 points. Footprints too small
// for a size of their own are set apart within their district. That helps where the district has many docs, and costs
// nothing where one leaf spans it anyway.
//
// Only speed depends on this order; no answer does.
type Place struct {
	Cell uint64
	Sort record.Time
}

// PlaceOf returns the place of a record.
func PlaceOf(shape geo.Shape, sort record.Time) Place {
	return PlaceOfBox(shape.Bounds(), sort)
}

// PlaceOfBox returns the place of a record whose footprint has those bounds, which are empty if it has none.
func PlaceOfBox(box geo.Box, sort record.Time) Place {
	degrees, size := max(box.East-box.West, box.North-box.South), uint64(small)
	switch {
	case box.Empty():
		box, size = geo.World, absent
	case degrees > 2:
		size = huge
	case degrees > 0.1:
		size = large
	}
	era := uint64(record.MaxTime>>eraBits - sort>>eraBits)
	x := gridLine((box.West+box.East)/720 + 0.5)
	y := gridLine((box.South+box.North)/360 + 0.5)
	cell := (era<<2|size)<<(2*gridBits) | hilbert(x, y)
	const inDistrict = 1<<(2*districtBits) - 1
	cell = cell&^inDistrict<<1 | cell&inDistrict
	if degrees > speckDegrees {
		cell |= inDistrict + 1
	}
	return Place{cell, sort}
}

func gridLine(fraction float64) uint32 { return min(uint32(fraction*(1<<gridBits)), 1<<gridBits-1) }

// hilbert is the distance of a cell along the curve.
func hilbert(x, y uint32) (d uint64) {
	step := uint16(0)
	for shift := gridBits - 4; shift >= 0; shift -= 4 {
		step = hilbertSteps[step&0x300|uint16(x>>shift&15<<4|y>>shift&15)]
		d = d<<8 | uint64(uint8(step))
	}
	return d
}

// hilbertSteps takes a turn of the curve and four bits each of x and y to the next turn and eight bits of the distance.
// In the lower quadrants the curve is transposed, and in the lower right one mirrored too.
var hilbertSteps = func() (steps [1 << 10]uint16) {
	for i := range uint16(len(steps)) {
		transposed, mirrored, d := i>>8&1, i>>9, uint16(0)
		for bit := 3; bit >= 0; bit-- {
			right, up := i>>(4+bit)&1^mirrored, i>>bit&1^mirrored
			if transposed == 1 {
				right, up = up, right
			}
			if d = d<<2 | (3*right ^ up); up == 0 {
				transposed, mirrored = transposed^1, mirrored^right
			}
		}
		steps[i] = mirrored<<9 | transposed<<8 | d
	}
	return steps
}()
