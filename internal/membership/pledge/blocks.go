package pledge

import (
	"tidewater/internal/model/geo"
)

const (
	// A box that is wider and taller than vast cells is cut down to the outline in it, in steps
	// of a traceSteps'th of its longer side. The box of an ocean takes in coasts that the ocean does not.
	vast       = 2 * perDegree
	traceSteps = 32
	// mostTraced is the size in bytes of the largest shape that is, since writes wait meanwhile.
	mostTraced = 4096
)

// block is a rectangle of cells.
type block geo.Block

func blockOf(b geo.Box) block { return block(grid.Block(b)) }

func (b block) box() geo.Box { return grid.Box(geo.Block(b)) }

// row returns the block's first cell in row y, and the one after its last.
func (b block) row(y int) (from, to uint32) {
	return uint32(y*columns + b.West), uint32(y*columns + b.East + 1)
}

func (b block) pad(n int) block {
	return block{max(b.West-n, 0), max(b.South-n, 0), min(b.East+n, columns-1), min(b.North+n, rows-1)}
}

// eachBlock yields blocks that together cover a footprint, always the same ones, until yield returns false.
// It may leave out what lies in a block that is known.
func eachBlock(s geo.Shape, known, yield func(block) bool) {
	s.Boxes(func(box geo.Box) bool {
		b := blockOf(box)
		width, height := b.East-b.West, b.North-b.South
		if min(width, height) < vast || len(s) > mostTraced {
			return yield(b)
		}
		if known(b) {
			return true
		}
		outline, err := geo.NewRegion(s)
		if err != nil {
			return yield(b)
		}
		return b.trace(outline, max(width, height)/traceSteps+1, yield)
	})
}

// trace yields the parts of b that may touch the outline, halving it down to a side of step cells.
func (b block) trace(outline *geo.Region, step int, yield func(block) bool) bool {
	first, second := b, b
	switch relation, width, height := outline.Relate(b.box()), b.East-b.West, b.North-b.South; {
	case relation == geo.Outside:
		return true
	case relation == geo.Inside || max(width, height) < step:
		return yield(b)
	case width > height:
		first.East, second.West = b.West+width/2, b.West+width/2+1
	default:
		first.North, second.South = b.South+height/2, b.South+height/2+1
	}
	return first.trace(outline, step, yield) && second.trace(outline, step, yield)
}
