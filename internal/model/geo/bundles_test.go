package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func pathOf(kind pathKind, n int, at func(i int) point) Shape {
	s := Shape{}.appendHeader(kind, n)
	for i := range n {
		if kind != line && i == n-1 {
			i = 0
		}
		s = s.appendPosition(at(i))
	}
	return s
}

func repeated(n int, part func(i int) Shape) (s Shape) {
	for i := range n {
		s = append(s, part(i)...)
	}
	return s
}

// The shapes lie on a grid, so that their edges often touch and overlap, and are moved off it by rounding in half of the rounds.
func TestBundlesAgreeWithBoxes(t *testing.T) {
	rng, covered := rand.New(rand.NewPCG(11, 12)), 0
	for round := range 120 {
		grid, unit := 4+round%9, []float64{1, 0.1}[round%2]
		random := func(parts, most int) Shape {
			return repeated(parts, func(int) Shape {
				corners := make([]point, 4+rng.IntN(most))
				for i := range corners {
					corners[i] = point{float64(rng.IntN(grid)) * unit, float64(rng.IntN(grid)) * unit}
				}
				return pathOf([]pathKind{line, shell, shell}[rng.IntN(3)], len(corners), func(i int) point { return corners[i] })
			})
		}
		outer := random(1+rng.IntN(8), 1+round%30)
		plain, bundled := prepare(outer), prepare(outer)
		plain.bundling.claimed.Store(true)
		bundled.bundling.root.Store(bundleAll(bundled.edges, nil))
		for range 60 {
			p := point{float64(rng.IntN(4*grid)) * unit / 4, float64(rng.IntN(4*grid)) * unit / 4}
			s := segment{p, point{p.x + float64(rng.IntN(5)-2)*unit/4, p.y + float64(rng.IntN(5)-2)*unit/4}}
			if plain.has(p) != bundled.has(p) || plain.edgeTouches(s) != bundled.edgeTouches(s) {
				t.Fatalf("they differ on %v in %v", s, plain.edges)
			}
		}
		for _, inner := range []Shape{random(1, 1), pathOf(line, 2, func(i int) point { return plain.edges[i].a })} {
			if plain.Covers(inner) != bundled.Covers(inner) || plain.Intersects(inner) != bundled.Intersects(inner) {
				t.Fatalf("they differ on %v in %v", prepare(inner).edges, plain.edges)
			} else if plain.Covers(inner) {
				covered++
			}
		}
	}
	if covered < 50 {
		t.Errorf("only %d were covered, so the test proves little", covered)
	}
}

func TestShapesOfManyLongEdgesTakeFarLessThanQuadraticWork(t *testing.T) {
	const n, step = 8000, 1e-3
	// Each tooth of a comb is a slanted strip from one offset to another, in steps.
	comb := func(from, to, base, top float64) Shape {
		return pathOf(shell, n+3, func(i int) point {
			x, y := (float64(min(i, n-1)/4)+[]float64{from, from, to, to}[min(i, n-1)%4])*step, []float64{0, top, top, 0}[i%4]
			if i >= n {
				x, y = []float64{x, from * step}[i-n], base
			}
			return point{x + max(y, 0), y}
		})
	}
	zigzag := func(offset float64) Shape {
		return pathOf(line, n, func(i int) point { return point{offset + float64(i)*step/10 + float64(i%2*50), float64(i % 2 * 50)} })
	}
	spiral := func(offset float64) Shape {
		return pathOf(line, n, func(i int) point {
			sin, cos := math.Sincos(float64(i)*math.Pi/2 + 0.5)
			return point{(10 + (float64(i)+offset)*step) * cos, (10 + (float64(i)+offset)*step) * sin}
		})
	}
	strokes := func(offset float64) Shape {
		return repeated(n/2, func(i int) Shape {
			return pathOf(line, 2, func(end int) point { return point{(float64(i/2)+offset)*step + float64(1+end*40), float64(1 + end*40)} })
		})
	}
	slivers := repeated(n/4, func(i int) Shape {
		x := float64(i) * step
		return pathOf(shell, 4, func(corner int) point { return []point{{x, 0}, {x + 50, 50}, {x + step/4, 0}}[corner] })
	})
	// Strips of a width, in steps, lie side by side, and as many cross them. Their lengths differ.
	grid := func(width, slant float64) Shape {
		const strips, pitch = n / 8, 10.0 / (n / 8)
		return repeated(2*strips, func(i int) Shape {
			low, high, end := float64(i/2)*pitch, (float64(i/2)+width)*pitch, float64(i%7)/10
			return pathOf(shell, 5, func(corner int) point {
				p := []point{{low, -end}, {high, -end}, {high, 10 + end}, {low, 10 + end}}[corner]
				if i%2 == 1 {
					p = point{p.y, p.x}
				}
				return point{p.x + slant*p.y, p.y}
			})
		})
	}
	plot := pathOf(shell, 5, func(corner int) point { return []point{{2, 1}, {9, 1}, {9, 9}, {2, 9}}[corner] })
	for name, c := range map[string]struct {
		outer, inner       Shape
		intersects, covers bool
	}{
		"zigzags":                     {zigzag(0), zigzag(1.5), false, false},
		"spirals, one within another": {spiral(0), spiral(2), false, false},
		"parallel lines":              {strokes(0), strokes(0.5), false, false},
		"lines between teeth":         {comb(0, 0.5, -1, 50), strokes(0.75), false, false},
		"teeth between lines":         {strokes(0.75), comb(0, 0.5, -1, 50), false, false},
		"lines in teeth":              {comb(0, 0.5, -1, 50), strokes(0.25), true, true},
		"lines between slivers":       {slivers, strokes(0.75), false, false},
		"a plot in a grid":            {grid(1.5, 0), plot, true, true},
		"a plot in a slanted grid":    {grid(2.5, 0.1), plot, true, true},
		"a plot in abutting strips":   {grid(1, 0), plot, true, true},
		"a plot on a grid with gaps":  {grid(0.9, 0), plot, true, false},
		"a comb in itself":            {comb(0, 0.5, -1, 50), comb(0, 0.5, -1, 50), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			units := 0
			r := prepare(c.outer).Metered(func(more int) bool { units += more; return false })
			if intersects, covers := r.Intersects(c.inner), r.Covers(c.inner); intersects != c.intersects || covers != c.covers {
				t.Errorf("Intersects = %v and Covers = %v", intersects, covers)
			}
			most := n * n / 8
			if slices.Equal(c.outer, c.inner) { // every edge touches, and so is traced through both
				most *= 6
			}
			if units > most {
				t.Errorf("they took %d units an edge", units/n)
			}
		})
	}
}
