package geo

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func shape(t testing.TB, geoJSON string) Shape {
	t.Helper()
	s, err := ParseGeoJSON([]byte(geoJSON))
	if err != nil {
		t.Fatalf("%s: %v", geoJSON, err)
	}
	return s
}

func region(t testing.TB, geoJSON string) *Region {
	t.Helper()
	r, err := NewRegion(shape(t, geoJSON))
	if err != nil {
		t.Fatalf("%s: %v", geoJSON, err)
	}
	return r
}

func geometry(kind, coordinates string) string {
	return fmt.Sprintf(`{"type":%q,"coordinates":%s}`, kind, coordinates)
}

func square(w, s, e, n int) string {
	return fmt.Sprintf("[[%d,%d],[%d,%[2]d],[%[3]d,%d],[%[1]d,%[4]d],[%[1]d,%d]]", w, s, e, n)
}

func TestAwkwardShapes(t *testing.T) {
	polygon := func(rings ...string) string { return geometry("Polygon", "["+strings.Join(rings, ",")+"]") }
	parts := func(rings ...string) string { return geometry("MultiPolygon", "[["+strings.Join(rings, "],[")+"]]") }
	holed := polygon(square(0, 0, 9, 9), square(3, 3, 6, 6))
	for _, c := range []struct {
		name, region, shape string
		intersects, covers  bool
	}{
		{"clockwise", polygon(square(4, 0, 0, 4)), geometry("Point", "[1,1,250]"), true, true},
		{"repeated vertices", polygon("[[0,0],[0,0],[4,0],[4,0],[0,4],[0,0]]"), geometry("Point", "[2,2]"), true, true},
		{"in a hole", holed, geometry("Point", "[4,4]"), false, false},
		{"on a hole's rim", holed, geometry("LineString", square(3, 3, 6, 6)), true, true},
		{"exactly a hole", holed, polygon(square(3, 3, 6, 6)), true, false},
		{"around a hole", holed, polygon(square(1, 1, 8, 8)), true, false},
		{"overlap of parts", parts(square(0, 0, 4, 4), square(2, 0, 6, 4)), geometry("Point", "[3,1]"), true, true},
		{"across parts", parts(square(0, 0, 4, 4), square(2, 0, 6, 4)), polygon(square(1, 1, 5, 3)), true, true},
		{"across abutting parts", parts(square(0, 0, 3, 4), square(3, 0, 6, 4)), polygon(square(1, 1, 5, 3)), true, true},
		{"gap among parts", parts(square(0, 0, 9, 3), square(0, 6, 9, 9), square(0, 0, 3, 9), square(6, 0, 9, 9)), polygon(square(1, 1, 8, 8)), true, false},
		{"flat ring", polygon("[[0,0],[4,4],[2,2],[0,0]]"), geometry("LineString", "[[1,1],[3,3]]"), true, true},
		{"ring of one point", polygon(square(0, 0, 2, 2)), polygon("[[1,1],[1,1],[1,1],[1,1]]"), true, true},
		{"bow tie", polygon("[[0,0],[4,4],[4,0],[0,4],[0,0]]"), geometry("LineString", "[[1,2],[3,2]]"), true, true},
		{"pole", polygon(square(-180, 80, 180, 90)), geometry("Point", "[10,90]"), true, true},
		{"point as region", geometry("Point", "[1,1]"), polygon(square(0, 0, 2, 2)), true, false},
		{"line as region", geometry("LineString", "[[0,0],[3,1]]"), geometry("Point", "[1,0.3333333333333333]"), false, false},
		{"white space", polygon("[ [0 , 0] ,\n[4,0],[0,4],\t[0,0] ]"), geometry("Point", "[ 2, 2 ]"), true, true},
		{"null", polygon(square(-180, -90, 180, 90)), "null", false, false},
		{"empty", polygon(square(-180, -90, 180, 90)), geometry("Point", "[]"), false, false},
	} {
		r, s := region(t, c.region), shape(t, c.shape)
		if r.Intersects(s) != c.intersects || r.Covers(s) != c.covers {
			t.Errorf("%s: Intersects = %v, Covers = %v", c.name, r.Intersects(s), r.Covers(s))
		}
	}
}

func TestBoxOverTheAntimeridian(t *testing.T) {
	s, err := BoxShape(170, -10, -170, 10)
	if err != nil {
		t.Fatal(err)
	}
	r := prepare(s)
	if !r.HasPoint(180, 0) || !r.HasPoint(-175, 10) || r.HasPoint(0, 0) || r.Relate(Box{-9, -9, 9, 9}) != Outside {
		t.Error("the box must be the two ends of the map")
	}
}

func TestRefusals(t *testing.T) {
	for text, cause := range map[string]string{
		geometry("Point", "[37,-96]"):                                                                "out of range",
		geometry("Point", "[1e999,0]"):                                                               "not a position",
		geometry("LineString", "[[1,2],[3,4],5]"):                                                    "not a position",
		geometry("LineString", `[[1,2],"],[3,4]"]`):                                                  "not a position",
		geometry("LineString", "[[[1,2],[3,4]]]"):                                                    "not a position",
		geometry("Point", `["1","2"]`):                                                               "not a position",
		geometry("Point", "[1]"):                                                                     "not a position",
		geometry("Circle", "[1,2]"):                                                                  "not a GeoJSON geometry",
		geometry("LineString", "[[1,2]]"):                                                            "at least 2",
		geometry("Polygon", "[[0,0],[1,0],[1,1],[0,0]]"):                                             "at least 4",
		geometry("Polygon", "[[[0,0],[1,0],[1,1],[0,1]]]"):                                           "not closed",
		geometry("MultiPoint", "["+strings.Repeat("[1,1],", MaxVertices)+"[1,1]]"):                   "vertices",
		geometry("Point", `[1,1],"coordinates":[2,2]`):                                               "twice",
		geometry("LineString", `[[179,0],[-179,1]],"bbox":[179,0,-179,1]`):                           "antimeridian",
		strings.Repeat(`{"type":"GeometryCollection","geometries":[`, 17) + strings.Repeat("]}", 17): "nest",
	} {
		if _, err := ParseGeoJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80s: got %v, want %q", text, err, cause)
		}
	}
}

func FuzzParseGeoJSON(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		f.Add([]byte(randomJSON(rng, 5)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := ParseGeoJSON(data)
		if err == nil && s.validate() != nil {
			t.Fatalf("parsed a shape that peers would refuse: %v", s.validate())
		}
		if string(AppendUnpacked(nil, s.AppendPacked(nil))) != string(s) {
			t.Fatalf("packing changed %s", data)
		}
		// A space keeps it from being read as a plain geometry.
		if spaced, failed := ParseGeoJSON(bytes.Replace(data, []byte("{"), []byte("{ "), 1)); string(spaced) != string(s) || (failed == nil) != (err == nil) {
			t.Fatalf("a space changed %s: %v, and then %v", data, err, failed)
		}
	})
}

func FuzzNewRegion(f *testing.F) {
	rng := rand.New(rand.NewPCG(2, 2))
	for range 20 {
		f.Add([]byte(shape(f, randomJSON(rng, 5))), []byte(shape(f, randomJSON(rng, 5))))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a, errA := NewRegion(first)
		b, errB := NewRegion(second)
		if errA == nil && errB == nil {
			checkConsistent(t, a, b, 1)
		}
	})
}

func BenchmarkRegion(b *testing.B) {
	for _, vertices := range []int{50, 3000} {
		rng := rand.New(rand.NewPCG(1, 1))
		s := bay(rng, vertices)
		r := prepare(s)
		var boxes [1024]Box
		var shapes [len(boxes)]Shape
		for i := range boxes {
			x, y := rng.Float64()*12-6, rng.Float64()*12-6
			boxes[i] = Box{x, y, x + 0.1, y + 0.1}
			shapes[i], _ = BoxShape(x, y, x+0.1, y+0.1)
		}
		for _, c := range []struct {
			name string
			run  func(i int)
		}{
			{"Prepare", func(int) { _, _ = NewRegion(s) }},
			{"HasPoint", func(i int) { r.HasPoint(boxes[i].West, boxes[i].South) }},
			{"Relate", func(i int) { r.Relate(boxes[i]) }},
			{"Intersects", func(i int) { r.Intersects(shapes[i]) }},
			{"Covers", func(i int) { r.Covers(shapes[i]) }},
			{"CoversItself", func(int) { r.Covers(s) }},
		} {
			b.Run(fmt.Sprint(c.name, "/", vertices), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					c.run(i % len(boxes))
				}
			})
		}
	}
}
