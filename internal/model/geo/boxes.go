package geo

import "math"

// A line is cut into about linePieces boxes, but none need be smaller than
// smallestPiece degrees. Cuts within an edge are rounded, so they are padded.
const (
	linePieces    = 64
	smallestPiece = 0.25
	cutPadding    = 1e-9
)

// Boxes yields boxes whose union covers s: one for each part, and several
// along a long line. It stops when yield returns false.
func (s Shape) Boxes(yield func(Box) bool) {
	if len(s) == positionSize {
		yield(s.Bounds())
		return
	}
	part := Nowhere
	for p := range s.paths() {
		if p.kind != hole && !part.Empty() {
			if !yield(part) {
				return
			}
			part = Nowhere
		}
		if p.kind != line {
			part = part.Union(p.box())
		} else if !p.pieces(yield) {
			return
		}
	}
	if !part.Empty() {
		yield(part)
	}
}

func (b Box) extent() float64 { return max(b.East-b.West, b.North-b.South) }

func (p path) pieces(yield func(Box) bool) bool {
	if whole := p.box(); whole.extent() <= smallestPiece {
		return yield(whole)
	}
	length := 0.0
	for i := range p.edges() {
		length += p.edge(i).box().extent()
	}
	step := max(length/linePieces, smallestPiece)
	piece := Nowhere
	for i := range p.edges() {
		e := p.edge(i)
		n := max(1, math.Ceil(e.box().extent()/step))
		for k := 0.0; k < n; k++ {
			next := e.boxBetween(k/n, (k+1)/n)
			if !piece.Empty() && piece.Union(next).extent() > step {
				if !yield(piece) {
					return false
				}
				piece = Nowhere
			}
			piece = piece.Union(next)
		}
	}
	return yield(piece)
}

// boxBetween covers the stretch between two fractions of the segment's length.
func (s segment) boxBetween(from, to float64) Box {
	dx, dy := s.b.x-s.a.x, s.b.y-s.a.y
	b := segment{point{s.a.x + from*dx, s.a.y + from*dy}, point{s.a.x + to*dx, s.a.y + to*dy}}.box()
	return Box{b.West - cutPadding, b.South - cutPadding, b.East + cutPadding, b.North + cutPadding}.clip(s.box())
}
