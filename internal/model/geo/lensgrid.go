package geo

import (
	"math"
	"math/bits"
)

// GridBoxes is 64 boxes within a larger one, which is cut into GridSteps equal steps each way. It has the step that each
// side lies in:
//
//	| west u8 × 64 | east u8 × 64 | south u8 × 64 | north u8 × 64 |
type GridBoxes = [4 * 64]byte

// GridSteps is the steps along each side of a grid.
const GridSteps = 256

// RelateGrid is Relate for the boxes of a mask, on a grid within the lens's box. It returns those that are surely
// Inside, and those that are surely Outside. It leaves out those that come within a step or so of a line through an edge.
func (l *Lens) RelateGrid(grid Box, boxes *GridBoxes, mask uint64) (inside, outside uint64) {
	const leastStep = 1e-10 // far more than the rounding of a position
	step := point{(grid.East - grid.West) / GridSteps, (grid.North - grid.South) / GridSteps}
	if l.n > lensEdges || min(step.x, step.y) < leastStep {
		return 0, 0
	}
	var left [lensEdges]uint64
	for i, e := range l.edges[:l.n] {
		var right uint64
		left[i], right = e.sidesOf(boxes, mask, point{grid.West, grid.South}, step)
		mask = left[i] | right
	}
	for mask != 0 {
		first, cell := bits.TrailingZeros64(mask), mask
		for _, side := range left[:l.n] {
			cell &= side ^ (side>>first&1 - 1)
		}
		if l.HasPoint(grid.West+(float64(boxes[first])+0.5)*step.x, grid.South+(float64(boxes[2*64+first])+0.5)*step.y) {
			inside |= cell
		} else {
			outside |= cell
		}
		mask &^= cell
	}
	return inside, outside
}

// sidesOf returns the boxes of a mask that surely lie left of the line through s, and those that surely lie right of it.
func (s segment) sidesOf(boxes *GridBoxes, mask uint64, corner, step point) (left, right uint64) {
	// The area that s makes with a point is a linear function of the point's steps. It is scaled so that one step each way
	// changes it by at most unit. Rounding its terms to integers moves it by under half of margin.
	const unit, margin = 1 << 20, 8 * GridSteps
	perX, perY := (s.a.y-s.b.y)*step.x, (s.b.x-s.a.x)*step.y
	scale := unit / (math.Abs(perX) + math.Abs(perY))
	area, doubt := s.roughArea(corner)
	if sound := doubt*scale < margin/4 && math.Abs(area)*scale < unit*unit; !sound { // as it is not if s is a point
		return 0, 0
	}
	x, y := int64(perX*scale), int64(perY*scale)
	lowX, highX, lowY, highY := (*[64]byte)(boxes[:]), (*[64]byte)(boxes[64:]), (*[64]byte)(boxes[128:]), (*[64]byte)(boxes[192:])
	if x < 0 {
		lowX, highX = highX, lowX
	}
	if y < 0 {
		lowY, highY = highY, lowY
	}
	least, most := int64(area*scale)+min(x, 0)+min(y, 0)-margin, int64(area*scale)+max(x, 0)+max(y, 0)+margin
	for ; mask != 0; mask &= mask - 1 {
		i, own := bits.TrailingZeros64(mask)&63, mask&-mask
		left |= own &^ uint64((least+x*int64(lowX[i])+y*int64(lowY[i]))>>63)
		right |= own & uint64((most+x*int64(highX[i])+y*int64(highY[i]))>>63)
	}
	return left, right
}
