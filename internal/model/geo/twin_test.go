package geo

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/peterstace/simplefeatures/geom"
)

// randomGeometry draws on a small grid, where edges often touch, overlap and share vertices.
func randomGeometry(rng *rand.Rand, grid, depth int) map[string]any {
	positions := func(n int) (list [][2]int) {
		for range n {
			list = append(list, [2]int{rng.IntN(grid), rng.IntN(grid)})
		}
		return list
	}
	ring := func() [][2]int {
		p := positions(3 + rng.IntN(3))
		if rng.IntN(2) == 0 {
			p = [][2]int{p[0], {p[0][0], p[1][1]}, p[1], {p[1][0], p[0][1]}}
		}
		return append(p, p[0])
	}
	switch kind := rng.IntN(8); {
	case kind == 0:
		return map[string]any{"type": "Point", "coordinates": positions(1)[0]}
	case kind <= 2:
		return map[string]any{"type": "LineString", "coordinates": positions(2 + rng.IntN(2))}
	case kind == 3:
		frame := [][2]int{{0, 0}, {grid - 1, 0}, {grid - 1, grid - 1}, {0, grid - 1}, {0, 0}}
		return map[string]any{"type": "Polygon", "coordinates": []any{frame, ring()}}
	case kind <= 5 || depth > 0:
		return map[string]any{"type": "Polygon", "coordinates": []any{ring()}}
	}
	var parts []any
	for range 2 + rng.IntN(4) {
		parts = append(parts, randomGeometry(rng, grid, depth+1))
	}
	return map[string]any{"type": "GeometryCollection", "geometries": parts}
}

func randomJSON(rng *rand.Rand, grid int) string {
	b, _ := json.Marshal(randomGeometry(rng, grid, 0))
	return string(b)
}

func TestAgreesWithSimpleFeatures(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	valid := func(grid int) (string, geom.Geometry) {
		for {
			text := randomJSON(rng, grid)
			if g, err := geom.UnmarshalGeoJSON([]byte(text)); err == nil {
				return text, g
			}
		}
	}
	covered := 0
	for i := range 4000 {
		outer, a := valid(3 + i%5)
		inner, b := valid(3 + i%5)
		r, s := region(t, outer), shape(t, inner)
		if got, want := r.Intersects(s), geom.Intersects(a, b); got != want {
			t.Fatalf("Intersects = %v for\n%s\n%s", got, outer, inner)
		}
		// The library rounds the points where edges cross, so it may leave slivers.
		left, err := geom.Difference(b, a)
		if err != nil {
			t.Fatal(err)
		}
		want := true
		for _, part := range left.Dump() {
			want = want && (part.IsEmpty() || (part.Dimension() > 0 && part.Area()+part.Length() < 1e-9))
		}
		if got := r.Covers(s); got != want {
			t.Fatalf("Covers = %v for\n%s\n%s", got, outer, inner)
		}
		if want {
			covered++
		}
	}
	if covered < 200 {
		t.Errorf("only %d pairs were covered, so the test proves little", covered)
	}
}

// Invalid shapes have no outside reference, but the answers must agree with each other.
func TestAnyShapesAreConsistent(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		checkConsistent(t, region(t, randomJSON(rng, 5)), region(t, randomJSON(rng, 5)), 4)
	}
}

func checkConsistent(t *testing.T, a, b *Region, size float64) {
	t.Helper()
	intersects, covers := a.Intersects(b.Shape()), a.Covers(b.Shape())
	if intersects != b.Intersects(a.Shape()) || (covers && !intersects) || !a.Covers(a.Shape()) {
		t.Fatalf("inconsistent for %v and %v", a.edges, b.edges)
	}
	for x := 0.0; x <= size; x += 0.25 {
		for y := 0.0; y <= size; y += 0.25 {
			inA, inB := a.HasPoint(x, y), b.HasPoint(x, y)
			if (inA && inB && !intersects) || (covers && inB && !inA) {
				t.Fatalf("(%v, %v) contradicts the answer for %v and %v", x, y, a.edges, b.edges)
			}
		}
	}
}

// bay is a ragged ring around the origin.
func bay(rng *rand.Rand, vertices int) Shape {
	s, radius := Shape{}.appendHeader(shell, vertices+1), 5.0
	for i := range vertices {
		radius = min(max(radius+rng.NormFloat64()*10/math.Sqrt(float64(vertices))/4, 2), 8)
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(vertices))
		s = s.appendPosition(point{radius * cos, radius * sin})
	}
	first := len(s) - vertices*positionSize
	return append(s, s[first:first+positionSize]...)
}

func TestTreeAgreesWithAScan(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	for _, vertices := range []int{3, 8, 9, 63, 64, 65, 128, 512, 513, 3000} {
		r := prepare(bay(rng, vertices))
		seen := map[Relation]bool{}
		for range 1500 {
			p, size := point{rng.Float64()*18 - 9, rng.Float64()*18 - 9}, rng.Float64()
			if got := r.has(p); got != r.shape.encloses(p) {
				t.Fatalf("%d vertices: HasPoint(%v) = %v", vertices, p, got)
			}
			box := Box{p.x, p.y, p.x + size, p.y + size}
			s, _ := BoxShape(box.West, box.South, box.East, box.North)
			want := Crosses
			if !prepare(s).Intersects(r.shape) {
				want = Outside
			} else if r.Covers(s) {
				want = Inside
			}
			if seen[want] = true; r.Relate(box) != want {
				t.Fatalf("%d vertices: Relate(%v) = %v, want %v", vertices, box, r.Relate(box), want)
			}
		}
		if len(seen) != 3 {
			t.Errorf("%d vertices: saw only %v", vertices, seen)
		}
	}
}

func TestSideIsExactNearTheLine(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	for range 20000 {
		s := segment{point{rng.Float64() * 180, rng.Float64() * 90}, point{rng.Float64(), rng.Float64()}}
		f := rng.Float64()
		p := point{s.a.x + f*(s.b.x-s.a.x), s.a.y + f*(s.b.y-s.a.y)}
		if got := s.side(p); got != s.area(p).Sign() {
			t.Fatalf("side of %v to %v = %d", p, s, got)
		}
	}
}

func TestBoxesCoverLongLinesTightly(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 10))
	for range 200 {
		e := segment{point{-rng.Float64() * 180, -rng.Float64() * 90}, point{rng.Float64() * 180, rng.Float64() * 90}}
		s := Shape{}.appendHeader(line, 2).appendPosition(e.a).appendPosition(e.b)
		previous, area := e.a.box(), 0.0
		for b := range s.Boxes {
			if joint := b.clip(previous); joint.Empty() || !e.touchesBox(joint) {
				t.Fatalf("%v leaves a gap between %v and %v", e, previous, b)
			}
			previous, area = b, area+(b.East-b.West)*(b.North-b.South)
		}
		if whole := (e.b.x - e.a.x) * (e.b.y - e.a.y); !previous.has(e.b) || area > whole/16 {
			t.Fatalf("%v: boxes end at %v and take %v of %v", e, previous, area, whole)
		}
	}
}
