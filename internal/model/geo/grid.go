package geo

import "math"

// Grid is one level of the fixed grid of summaries. At level 0 a square
// is 1/128 of a degree, or about 870 m, and each further level doubles its side, up to level 9.
//
// Scaling by a power of two is exact and keeps order. So a position always lies in
// the closed box of its square, and boxes that touch have blocks that overlap.
type Grid uint

// SquaresPerDegree is how many squares of level 0 lie along one degree. Level g has SquaresPerDegree >> g.
const SquaresPerDegree = 128

// Block is a rectangle of squares, ends included, counted from the south-west corner of the map.
type Block struct{ West, South, East, North int }

// Block returns the squares that hold b.
func (g Grid) Block(b Box) Block {
	index := func(degrees float64, half int) int {
		return min(max(int(math.Floor(degrees*SquaresPerDegree))+half*SquaresPerDegree, 0), 2*half*SquaresPerDegree-1) >> g
	}
	return Block{index(b.West, 180), index(b.South, 90), index(b.East, 180), index(b.North, 90)}
}

// Box returns the box that b fills.
func (g Grid) Box(b Block) Box {
	degrees := func(index int, half float64) float64 { return min(float64(index<<g)/SquaresPerDegree-half, half) }
	return Box{West: degrees(b.West, 180), South: degrees(b.South, 90), East: degrees(b.East+1, 180), North: degrees(b.North+1, 90)}
}
