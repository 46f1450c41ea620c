package geo

import (
	"math/rand/v2"
	"testing"
)

// Whole and half degrees put many of the tests exactly on edges and their lines.
func TestLensAgreesWithItsRegion(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	within := func(b Box) point {
		return point{b.West + float64(rng.IntN(int(2*(b.East-b.West))+1))/2, b.South + float64(rng.IntN(int(2*(b.North-b.South))+1))/2}
	}
	field := Box{0, 0, 20, 20}
	for range 3000 {
		var s Shape
		for range 1 + rng.IntN(2) {
			kind, corners, first := []pathKind{shell, shell, line}[rng.IntN(3)], 2+rng.IntN(6), within(field)
			s = s.appendHeader(kind, corners+2).appendPosition(first)
			for range corners {
				s = s.appendPosition(within(field))
			}
			s = s.appendPosition(first)
		}
		r, box := prepare(s), within(field).box().Union(within(field).box())
		var l Lens
		l.Focus(r, box)
		for range 20 {
			p := within(box)
			if got := l.HasPoint(p.x, p.y); got != r.has(p) {
				t.Fatalf("%v in %v: HasPoint = %v", p, box, got)
			}
			b := p.box().Union(within(box).box())
			if got, want := l.Relate(b), r.Relate(b); got != want && want != Crosses || want == Crosses && got == Inside {
				t.Fatalf("%v in %v: Relate = %v, want %v", b, box, got, want)
			}
		}
	}
}
