package pledge

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"tidewater/internal/model/geo"
)

// compact is the most square degrees that an archive may work in and still be padded.
// One that is spread wider lies near most bays, and its padding would reach into them.
const compact = 32

// Sketch gathers footprints into the area to pledge. A footprint alone in its square
// degree may be a stray, and adds only its own cell. Two show that the archive works
// there, and each brings its eight neighbours. The zero value is empty.
type Sketch struct {
	area        roaring.Bitmap
	dots        roaring.Bitmap // cells that held a whole footprint
	once, twice roaring.Bitmap // square degrees, by how many such footprints they held at least
}

func squareOf(cell uint32) uint32 { return cell/columns/perDegree*360 + cell%columns/perDegree }

// Add widens the sketch to cover a footprint, and reports whether that breaks new ground.
func (k *Sketch) Add(s geo.Shape) (grew bool) {
	eachBlock(s, k.covers, func(b block) bool {
		if b.West != b.East || b.South != b.North {
			grew = fill(&k.area, b) || grew
			return true
		}
		cell, _ := b.row(b.South)
		if square := squareOf(cell); !k.once.CheckedAdd(square) {
			k.twice.Add(square)
		}
		if k.dots.CheckedAdd(cell) {
			grew = grew || !k.touches(b.pad(1))
			k.area.Add(cell)
		}
		return true
	})
	return grew
}

func (k *Sketch) covers(b block) bool {
	for y := b.South; y <= b.North; y++ {
		if from, to := b.row(y); k.area.CardinalityInRange(uint64(from), uint64(to)) < uint64(to-from) {
			return false
		}
	}
	return true
}

func (k *Sketch) touches(b block) bool {
	for y := b.South; y <= b.North; y++ {
		if from, to := b.row(y); k.area.IntersectsWithInterval(uint64(from), uint64(to)) {
			return true
		}
	}
	return false
}

// padded returns the area with its padding. An archive's only footprint is no stray.
func (k *Sketch) padded() *roaring.Bitmap {
	area := k.area.Clone()
	if k.twice.GetCardinality() > compact {
		return area
	}
	k.dots.Iterate(func(cell uint32) bool {
		if k.twice.Contains(squareOf(cell)) || k.once.GetCardinality() == 1 {
			x, y := int(cell%columns), int(cell/columns)
			fill(area, block{x, y, x, y}.pad(1))
		}
		return true
	})
	return area
}

// stride is three quarters of a degree, in cells.
const stride = perDegree * 3 / 4

// Advance makes room ahead of a footprint that lies just outside c: the
// archive is on the move there, and should not need a pledge for each step.
func (k *Sketch) Advance(c Cells, s geo.Shape) {
	eachBlock(s, c.covers, func(b block) bool {
		if !c.covers(b) && c.meets(b.pad(stride), func(block) bool { return true }) {
			fill(&k.area, b.pad(stride))
		}
		return true
	})
}

// Merge widens the sketch to cover another.
func (k *Sketch) Merge(other *Sketch) {
	k.area.Or(&other.area)
	k.dots.Or(&other.dots)
	k.once.Or(&other.once)
	k.twice.Or(&other.twice)
}

// Overstates reports whether more than a quarter of the sketched cells lie outside another sketch.
func (k *Sketch) Overstates(other *Sketch) bool {
	area := k.padded()
	return area.AndCardinality(other.padded())*4 < area.GetCardinality()*3
}

// Include widens the sketch to cover c.
func (k *Sketch) Include(c Cells) {
	for run := range slices.Chunk(c.edges(), 2) {
		k.area.AddRange(uint64(run[0]), uint64(run[1]))
	}
}

func fill(area *roaring.Bitmap, b block) (grew bool) {
	for y := b.South; y <= b.North; y++ {
		from, to := b.row(y)
		if area.CardinalityInRange(uint64(from), uint64(to)) < uint64(to-from) {
			area.AddRange(uint64(from), uint64(to))
			grew = true
		}
	}
	return grew
}

// Cells returns the sketched area. If that has too many runs, the narrowest gaps between them are filled in.
func (k *Sketch) Cells() Cells {
	var edges []uint32
	k.padded().Iterate(func(cell uint32) bool {
		if n := len(edges); n > 0 && edges[n-1] == cell {
			edges[n-1]++
		} else {
			edges = append(edges, cell, cell+1)
		}
		return true
	})
	if len(edges) <= 2*maxRuns {
		return Cells{list: edges}
	}
	gaps := slices.Collect(slices.Chunk(edges[1:len(edges)-1], 2))
	slices.SortStableFunc(gaps, func(a, b []uint32) int { return cmp.Compare(b[1]-b[0], a[1]-a[0]) })
	kept := append(slices.Concat(gaps[:maxRuns-1]...), edges[0], edges[len(edges)-1])
	slices.Sort(kept)
	return Cells{list: kept}
}
