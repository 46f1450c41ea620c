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

// roughArea is area in floats, and the most that it may be out.
func (s segment) roughArea(p point) (det, doubt float64) {
	left, right := (s.b.x-s.a.x)*(p.y-s.a.y), (s.b.y-s.a.y)*(p.x-s.a.x)
	// Rounding moves the difference by under 3.4e-16 of the terms (Shewchuk,
	// 1997). The constant allows for underflow.
	return left - right, 4e-16*(math.Abs(left)+math.Abs(right)) + 1e-300
}

// side is 1 if p lies left of the line from a to b, -1 if right, and 0 if on it.
func (s segment) side(p point) int {
	ux, uy, vx, vy := s.b.x-s.a.x, s.b.y-s.a.y, p.x-s.a.x, p.y-s.a.y
	switch det, doubt := s.roughArea(p); {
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
	if side, ok := signOfProducts([...][2]float64{{s.b.x, p.y}, {-s.b.x, s.a.y}, {-s.a.x, p.y}, {-s.b.y, p.x}, {s.b.y, s.a.x}, {s.a.y, p.x}}); ok {
		return side
	}
	return s.area(p).Sign()
}

// signOfProducts returns the exact sign of a sum of products, unless one of them may underflow. It keeps the sum as
// floats that do not overlap, the smallest first, so that each holds what rounding took from the next (Shewchuk, 1997).
func signOfProducts(factors [6][2]float64) (side int, ok bool) {
	sum := make([]float64, 0, 2*len(factors))
	for _, f := range factors {
		product := float64(f[0] * f[1]) // the conversion forbids fusing
		if math.Abs(product) < 1e-200 && f[0] != 0 && f[1] != 0 {
			return 0, false
		}
		for _, term := range [...]float64{math.FMA(f[0], f[1], -product), product} {
			for i, part := range sum {
				total := term + part
				taken := total - term
				sum[i], term = (term-(total-taken))+(part-taken), total
			}
			sum = append(sum, term)
		}
	}
	for _, part := range sum {
		side = cmp.Or(sign(part), side)
	}
	return side, true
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
