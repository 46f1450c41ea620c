package index

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

// gridBits sets the cells by which docs are ordered: 2^16 a side, about 600 m
// by 300 m at the equator.
const gridBits = 16

// sizeClasses are the widths, in degrees, at which footprints are set apart from smaller ones.
var sizeClasses = [...]float64{0.002, 0.02, 0.2, 2}

// place is a doc's position in a segment: by size of footprint, then along a
// Hilbert curve, then newest first. A bay is then a few runs of docs, and one
// ocean-sized footprint does not widen the box of 63 points.
//
// Only speed depends on this order; no answer does.
type place struct {
	cell uint64
	sort record.Time
}

func placeOf(shape geo.Shape, sort record.Time) place {
	if len(shape) == 0 {
		return place{math.MaxUint64, sort}
	}
	box := shape.Bounds()
	class, _ := slices.BinarySearch(sizeClasses[:], max(box.East-box.West, box.North-box.South))
	x := gridLine((box.West+box.East)/720 + 0.5)
	y := gridLine((box.South+box.North)/360 + 0.5)
	return place{uint64(class)<<(2*gridBits) | hilbert(x, y), sort}
}

func (p place) compare(o place) int {
	if p.cell != o.cell {
		return cmp.Compare(p.cell, o.cell)
	}
	return cmp.Compare(o.sort, p.sort)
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
