package geo

import (
	"cmp"
	"math"
	"math/big"
)

type point struct{ x, y float64 }

func (p point) box() Box { return Box{p.x, p.y, p.x, p.y} }

// segment is a closed edge. Its ends may be equal.
type segment struct{ a, b point }

func (s segment) box() Box {
	b := Box{s.a.x, s.a.y, s.b.x, s.b.y}
	if b.West > b.East {
		b.West, b.East = b.East, b.West
	}
	if b.South > b.North {
		b.South, b.North = b.North, b.South
	}
	return b
}

// side is 1 if p lies left of the line from a to b, -1 if right, and 0 if on it.
func (s segment) side(p point) int {
	ux, uy, vx, vy := s.b.x-s.a.x, s.b.y-s.a.y, p.x-s.a.x, p.y-s.a.y
	left, right := ux*vy, uy*vx
	// Rounding moves the difference by under 3.4e-16 of the terms (Shewchuk,
	// 1997). The constant allows for underflow.
	doubt := 4e-16*(math.Abs(left)+math.Abs(right)) + 1e-300
	switch det := left - right; {
	case det > doubt:
		return 1
	case det < -doubt:
		return -1
	case p == s.b:
		return 0
	case ux == 0 || uy == 0 || vx == 0 || vy == 0:
		// The sign of a difference is exact, and one term is truly zero.
		return sign(ux)*sign(vy) - sign(uy)*sign(vx)
	}
	return s.area(p).Sign()
}

func sign(v float64) int { return cmp.Compare(v, 0) }

// area is twice the signed area of the triangle a, b, p, without rounding.
func (s segment) area(p point) *big.Rat {
	left, right := minus(s.b.x, s.a.x), minus(s.b.y, s.a.y)
	left.Mul(left, minus(p.y, s.a.y))
	right.Mul(right, minus(p.x, s.a.x))
	return left.Sub(left, right)
}

func minus(a, b float64) *big.Rat {
	r := new(big.Rat).SetFloat64(a)
	return r.Sub(r, new(big.Rat).SetFloat64(b))
}

func (s segment) touches(o segment) bool {
	return s.box().Intersects(o.box()) && s.side(o.a)*s.side(o.b) <= 0 && o.side(s.a)*o.side(s.b) <= 0
}

func (s segment) touchesBox(b Box) bool {
	if !s.box().Intersects(b) {
		return false
	}
	// Only the two corners farthest from the line can lie on opposite sides.
	if (s.a.x < s.b.x) == (s.a.y < s.b.y) {
		return s.side(point{b.West, b.North})*s.side(point{b.East, b.South}) <= 0
	}
	return s.side(point{b.West, b.South})*s.side(point{b.East, b.North}) <= 0
}

func (s *segment) missesLatitude(y float64) bool {
	return (s.a.y < y && s.b.y < y) || (s.a.y > y && s.b.y > y)
}

// castEast reports whether p is on s, and if not, whether a ray that runs east
// from just above p crosses s.
func (s segment) castEast(p point) (on, crosses bool) {
	if s.missesLatitude(p.y) || (s.a.x < p.x && s.b.x < p.x) {
		return false, false
	}
	straddles := (s.a.y > p.y) != (s.b.y > p.y)
	if s.a.x > p.x && s.b.x > p.x {
		return false, straddles
	}
	side := s.side(p)
	return side == 0, straddles && (side > 0) == (s.b.y > s.a.y)
}
