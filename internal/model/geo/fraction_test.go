package geo

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"tidewater/internal/testing/allocated"
)

// The points lie on a slanted line, or a few roundings off it, at many scales.
func TestShortCutsInFloatsAgreeWithRationals(t *testing.T) {
	rng := rand.New(rand.NewPCG(13, 14))
	for range 30_000 {
		unit, offset := []float64{1, 0.1, 1.0 / 512, 1e-95, 1e-160}[rng.IntN(5)], []float64{0, 0, 37.1, -1e-9}[rng.IntN(4)]
		dx, dy := float64(1+rng.IntN(9))*unit, float64(1+rng.IntN(9))*unit
		near := func() point {
			k := float64(rng.IntN(17) - 8)
			p := point{offset + k*dx, offset + k*dy}
			for range rng.IntN(3) {
				p.x = math.Nextafter(p.x, float64(rng.IntN(2)*400-200))
			}
			return p
		}
		s, e := segment{near(), near()}, segment{near(), near()}
		if got := e.side(s.a); got != e.area(s.a).Sign() {
			t.Fatalf("side of %v to %v = %d", s.a, e, got)
		}
		if s.b.y += float64(rng.IntN(2)) * unit; e.side(s.a)*e.side(s.b) < 0 {
			if f := crossingOf(s, e); f.value().Cmp(new(big.Rat).SetFloat64(f.least)) < 0 || f.value().Cmp(new(big.Rat).SetFloat64(f.most)) > 0 {
				t.Fatalf("%v crosses %v at %v, outside %v to %v", e, s, f.value(), f.least, f.most)
			}
		}
	}
}

func TestEdgesThatOverlapOrCrossOnAGridNeedFewRationals(t *testing.T) {
	s := segment{point{0, 0}, point{3, 3}}
	first, second := crossingOf(s, segment{point{0, 1}, point{1, 0}}), crossingOf(s, segment{point{0, 2}, point{2, 0}})
	if allocs := allocated.By(func() { s.side(point{1, 1}) }); allocs > 0 || first.compare(second) >= 0 || first.exact != nil {
		t.Error("rationals were used")
	}
}
