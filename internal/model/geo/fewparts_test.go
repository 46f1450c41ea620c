package geo

import (
	"math/rand/v2"
	"testing"
)

func TestWhatAFewPartsCoverAllDo(t *testing.T) {
	rng, byFew, byNone := rand.New(rand.NewPCG(13, 14)), 0, 0
	for round := range 40 {
		unit := []float64{1, 0.1}[round%2]
		random := func(parts, spread, size int) Shape {
			return repeated(parts, func(int) Shape {
				x, y, corners := rng.IntN(spread), rng.IntN(spread), make([]point, 4+rng.IntN(3))
				for i := range corners {
					corners[i] = point{float64(x+rng.IntN(size)) * unit, float64(y+rng.IntN(size)) * unit}
				}
				return pathOf([]pathKind{line, shell, shell}[rng.IntN(3)], len(corners), func(i int) point { return corners[i] })
			})
		}
		r, inner := prepare(random(manyParts, 2+round%5, 4)), prepare(random(1, 2, 8))
		if round%4 < 2 {
			r.bundling.root.Store(bundleAll(r.edges, nil))
		}
		for _, e := range r.edges {
			switch few, all := r.fewPartsCoverAlong(inner, e), r.coversAlong(inner, e.segment); {
			case few && !all:
				t.Fatalf("they differ on %v of %v, for %v", e, r.edges, inner.edges)
			case few:
				byFew++
			case !all:
				byNone++
			}
		}
	}
	if byFew < 200 || byNone < 200 {
		t.Errorf("%d were covered and %d were not, so the test proves little", byFew, byNone)
	}
}
