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
	for bit := gridBits - 1; bit >= 0; bit-- {
		right, up := x>>bit&1, y>>bit&1
		d = d<<2 | uint64(3*right^up)
		// In the lower quadrants the curve is transposed, and in the lower
		// right one mirrored too. Masks do it without unpredictable branches.
		lower := up - 1
		turn := (x^y)&lower ^ -right&lower
		x, y = x^turn, y^turn
	}
	return d
}
