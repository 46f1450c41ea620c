package pledge

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"tidewater/internal/geo"
)

// Sketch gathers footprints into the area to pledge. The first footprint in a
// square degree may be a stray, and adds only its own cell. Any later one shows that the
// archive works there, and brings its eight neighbours. The zero value is empty.
type Sketch struct {
	area   roaring.Bitmap
	hit    roaring.Bitmap // square degrees that held a small footprint
	padded roaring.Bitmap // cells whose neighbours are in the area
}

// Add widens the sketch to cover a footprint, and reports whether it did not cover it before.
func (k *Sketch) Add(s geo.Shape) (grew bool) {
	s.Boxes(func(box geo.Box) bool {
		b := blockOf(box)
		cell, _ := b.row(b.south)
		switch {
		case b.west != b.east || b.south != b.north:
			grew = k.fill(b) || grew
		case k.padded.Contains(cell):
		case k.hit.CheckedAdd(uint32(b.south/perDegree*360+b.west/perDegree)) && !k.area.IsEmpty():
			grew = k.area.CheckedAdd(cell) || grew
		default:
			grew = grew || !k.area.Contains(cell)
			k.padded.Add(cell)
			k.fill(b.pad(1))
		}
		return true
	})
	return grew
}

// stride is three quarters of a degree, in cells.
const stride = perDegree * 3 / 4

// Advance makes room ahead of a footprint that lies just outside c: the
// archive is on the move there, and should not need a pledge for each step.
func (k *Sketch) Advance(c Cells, s geo.Shape) {
	s.Boxes(func(box geo.Box) bool {
		if b := blockOf(box); !c.covers(b) && c.meets(b.pad(stride), func(_, _ uint32) bool { return true }) {
			k.fill(b.pad(stride))
		}
		return true
	})
}

// Merge widens the sketch to cover another.
func (k *Sketch) Merge(other *Sketch) {
	k.area.Or(&other.area)
	k.hit.Or(&other.hit)
	k.padded.Or(&other.padded)
}

// Size returns the number of cells sketched.
func (k *Sketch) Size() uint64 { return k.area.GetCardinality() }

// Include widens the sketch to cover c.
func (k *Sketch) Include(c Cells) {
	for i := 0; i < len(c.edges); i += 2 {
		k.area.AddRange(uint64(c.edges[i]), uint64(c.edges[i+1]))
	}
}

func (b block) pad(n int) block {
	return block{max(b.west-n, 0), max(b.south-n, 0), min(b.east+n, columns-1), min(b.north+n, rows-1)}
}

func (k *Sketch) fill(b block) (grew bool) {
	before := k.Size()
	for y := b.south; y <= b.north; y++ {
		from, to := b.row(y)
		k.area.AddRange(uint64(from), uint64(to))
	}
	return k.Size() > before
}

// Cells returns the sketched area. If that has too many runs, the narrowest gaps between them are filled in.
func (k *Sketch) Cells() Cells {
	var edges []uint32
	k.area.Iterate(func(cell uint32) bool {
		if n := len(edges); n > 0 && edges[n-1] == cell {
			edges[n-1]++
		} else {
			edges = append(edges, cell, cell+1)
		}
		return true
	})
	if len(edges) <= 2*maxRuns {
		return Cells{edges}
	}
	gaps := slices.Collect(slices.Chunk(edges[1:len(edges)-1], 2))
	slices.SortStableFunc(gaps, func(a, b []uint32) int { return cmp.Compare(b[1]-b[0], a[1]-a[0]) })
	kept := append(slices.Concat(gaps[:maxRuns-1]...), edges[0], edges[len(edges)-1])
	slices.Sort(kept)
	return Cells{kept}
}
