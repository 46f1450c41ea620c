package pledge

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/transport/wire"
)

// A cell is a square of an eighth of a degree. Cells are numbered row by row from the south-west.
const (
	grid geo.Grid = 4

	perDegree = geo.SquaresPerDegree >> grid
	columns   = 360 * perDegree
	rows      = 180 * perDegree
	// maxRuns bounds a pledge at 32 KiB in memory and about 14 KiB encoded.
	maxRuns = 4096
)

// Cells is an immutable set of grid cells.
type Cells struct {
	list   []uint32
	unread func() []uint32 // stands in for list, if that is yet to be decoded
}

// edges ascend strictly, in pairs: the first cell of a run, and the one after its last.
func (c Cells) edges() []uint32 {
	if c.unread != nil {
		return c.unread()
	}
	return c.list
}

// runAt returns the index in edges of the first run that ends after cell.
func runAt(edges []uint32, cell uint32) int {
	i, _ := slices.BinarySearch(edges, cell+1)
	return i &^ 1
}

// Covers reports whether the whole footprint lies in the cells. A null geometry does.
func (c Cells) Covers(s geo.Shape) bool {
	covered := true
	eachBlock(s, c.covers, func(b block) bool {
		covered = covered && c.covers(b)
		return covered
	})
	return covered
}

func (c Cells) covers(b block) bool {
	edges := c.edges()
	for y := b.South; y <= b.North; y++ {
		from, to := b.row(y)
		if i := runAt(edges, from); i == len(edges) || from < edges[i] || edges[i+1] < to {
			return false
		}
	}
	return true
}

// Touches reports whether the region may touch any of the cells.
func (c Cells) Touches(r *geo.Region) bool {
	inRegion := func(run block) bool { return r.Relate(run.box()) != geo.Outside }
	for _, box := range r.Boxes() {
		if c.meets(blockOf(box), inRegion) {
			return true
		}
	}
	return false
}

// meets reports whether accept is true of any run of cells, cut to the rows of b.
func (c Cells) meets(b block, accept func(run block) bool) bool {
	edges := c.edges()
	for y := b.South; y <= b.North; y++ {
		from, to := b.row(y)
		for i := runAt(edges, from); i < len(edges) && edges[i] < to; i += 2 {
			if accept(block{int(max(edges[i], from)) - y*columns, y, int(min(edges[i+1], to)) - y*columns - 1, y}) {
				return true
			}
		}
	}
	return false
}

func (c Cells) append(dst []byte) []byte {
	edges := c.edges()
	dst = binary.AppendUvarint(dst, uint64(len(edges)))
	last := uint32(0)
	for _, edge := range edges {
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
	return Cells{list: edges}
}
