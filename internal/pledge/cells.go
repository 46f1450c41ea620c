package pledge

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/geo"
	"tidewater/internal/wire"
)

// The grid has cells of an eighth of a degree, numbered row by row from the south-west.
// Scaling by eight is exact, so a point always lies in the closed box of its cell.
const (
	perDegree = 8
	columns   = 360 * perDegree
	rows      = 180 * perDegree
	// maxRuns bounds a pledge at 32 KiB in memory and about 14 KiB encoded.
	maxRuns = 4096
)

// Cells is an immutable set of grid cells.
type Cells struct {
	// edges ascend strictly, in pairs: the first cell of a run, and the one after its last.
	edges []uint32
}

// block is a rectangle of cells, ends included.
type block struct{ west, south, east, north int }

func blockOf(b geo.Box) block {
	index := func(degrees float64, n int) int { return min(max(int(math.Floor(degrees*perDegree))+n/2, 0), n-1) }
	return block{index(b.West, columns), index(b.South, rows), index(b.East, columns), index(b.North, rows)}
}

// row returns the block's first cell in row y, and the one after its last.
func (b block) row(y int) (from, to uint32) {
	return uint32(y*columns + b.west), uint32(y*columns + b.east + 1)
}

// runAt returns the index in edges of the first run that ends after cell.
func (c Cells) runAt(cell uint32) int {
	i, _ := slices.BinarySearch(c.edges, cell+1)
	return i &^ 1
}

// Covers reports whether the whole footprint lies in the cells. A null geometry does.
func (c Cells) Covers(s geo.Shape) bool {
	covered := true
	s.Boxes(func(box geo.Box) bool {
		covered = covered && c.covers(blockOf(box))
		return covered
	})
	return covered
}

func (c Cells) covers(b block) bool {
	for y := b.south; y <= b.north; y++ {
		from, to := b.row(y)
		if i := c.runAt(from); i == len(c.edges) || from < c.edges[i] || c.edges[i+1] < to {
			return false
		}
	}
	return true
}

// Touches reports whether the region may touch any of the cells.
func (c Cells) Touches(r *geo.Region) bool {
	inRegion := func(from, to uint32) bool { return r.Relate(runBox(from, to)) != geo.Outside }
	for _, box := range r.Boxes() {
		if c.meets(blockOf(box), inRegion) {
			return true
		}
	}
	return false
}

// meets reports whether accept is true of any run of cells, cut to the rows of b.
func (c Cells) meets(b block, accept func(from, to uint32) bool) bool {
	for y := b.south; y <= b.north; y++ {
		from, to := b.row(y)
		for i := c.runAt(from); i < len(c.edges) && c.edges[i] < to; i += 2 {
			if accept(max(c.edges[i], from), min(c.edges[i+1], to)) {
				return true
			}
		}
	}
	return false
}

// runBox returns the box of a run that lies within one row.
func runBox(from, to uint32) geo.Box {
	west, south := float64(from%columns)/perDegree-180, float64(from/columns)/perDegree-90
	return geo.Box{West: west, South: south, East: west + float64(to-from)/perDegree, North: south + 1.0/perDegree}
}

func (c Cells) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(c.edges)))
	last := uint32(0)
	for _, edge := range c.edges {
		dst = binary.AppendUvarint(dst, uint64(edge-last))
		last = edge
	}
	return dst
}

func readCells(r *wire.Reader) Cells {
	n := r.Count(1)
	if n%2 != 0 || n > 2*maxRuns {
		r.Fail()
		return Cells{}
	}
	edges, last := make([]uint32, n), 0
	for i := range edges {
		gap := r.Int(rows*columns - last)
		if gap == 0 && i > 0 {
			r.Fail()
		}
		last += gap
		edges[i] = uint32(last)
	}
	return Cells{edges}
}
