// Command geometry compares ways of testing footprints against real bays, for
// journal/geometry.md. Its argument is Natural Earth's marine polygons as GeoJSON.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"

	"tidewater/internal/model/geo"
)

type edge struct{ a, b geom.XY }

type bay struct {
	name    string
	library geom.Geometry
	region  *geo.Region
	edges   []edge
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: geometry BAYS.geojson")
	}
	var bays []bay
	invalid := 0
	for _, f := range gjson.GetBytes(must(os.ReadFile(os.Args[1])), "features").ForEach {
		text := []byte(f.Get("geometry").Raw)
		b := bay{name: f.Get("properties.name").Str, library: must(geom.UnmarshalGeoJSON(text, geom.NoValidate{}))}
		b.region = must(geo.NewRegion(must(geo.ParseGeoJSON(text))))
		for _, polygon := range b.library.Dump() {
			for _, ring := range polygon.MustAsPolygon().Coordinates() {
				for i := 1; i < ring.Length(); i++ {
					b.edges = append(b.edges, edge{ring.GetXY(i - 1), ring.GetXY(i)})
				}
			}
		}
		if bays = append(bays, b); b.library.Validate() != nil {
			invalid++
		}
	}
	slices.SortStableFunc(bays, func(a, b bay) int { return len(a.edges) - len(b.edges) })
	fmt.Printf("%d bays, of which the library calls %d invalid\n", len(bays), invalid)
	timePoints(bays[len(bays)/2])
	timePoints(bays[len(bays)-1])
	countShortcutErrors(bays)
}

// scan is the textbook crossing test, in plain floating point.
func scan(edges []edge, p geom.XY) (in bool) {
	for _, e := range edges {
		if (e.a.Y > p.Y) != (e.b.Y > p.Y) && p.X < e.a.X+(p.Y-e.a.Y)*(e.b.X-e.a.X)/(e.b.Y-e.a.Y) {
			in = !in
		}
	}
	return in
}

// bands lists each edge under every strip of latitude that it spans.
func bands(b bay) func(geom.XY) bool {
	box, strips := b.region.Bounds(), make([][]edge, len(b.edges)/2+1)
	strip := func(y float64) int { return int((y - box.South) / (box.North - box.South) * float64(len(strips)-1)) }
	for _, e := range b.edges {
		for i := strip(min(e.a.Y, e.b.Y)); i <= strip(max(e.a.Y, e.b.Y)); i++ {
			strips[i] = append(strips[i], e)
		}
	}
	return func(p geom.XY) bool { return scan(strips[strip(p.Y)], p) }
}

func randomPoint(rng *rand.Rand, b geo.Box) geom.XY {
	return geom.XY{X: b.West + rng.Float64()*(b.East-b.West), Y: b.South + rng.Float64()*(b.North-b.South)}
}

// best is the least time of many short runs, which a busy machine disturbs least.
func best(run func()) time.Duration {
	least := time.Hour
	for range 50 {
		began := time.Now()
		run()
		least = min(least, time.Since(began))
	}
	return least
}

func timePoints(b bay) {
	rng, points := rand.New(rand.NewPCG(1, 1)), make([]geom.XY, 1000)
	for i := range points {
		points[i] = randomPoint(rng, b.region.Bounds())
	}
	fmt.Printf("%s, %d edges: preparing takes %v for the tree, %v for bands\n", b.name, len(b.edges),
		best(func() { must(geo.NewRegion(b.region.Shape())) }), best(func() { bands(b) }))
	for _, way := range []struct {
		name string
		has  func(geom.XY) bool
	}{
		{"library", func(p geom.XY) bool { return geom.Intersects(b.library, p.AsPoint().AsGeometry()) }},
		{"scan", func(p geom.XY) bool { return scan(b.edges, p) }},
		{"bands", bands(b)},
		{"tree", func(p geom.XY) bool { return b.region.HasPoint(p.X, p.Y) }},
	} {
		inside := 0
		took := best(func() {
			inside = 0
			for _, p := range points {
				if way.has(p) {
					inside++
				}
			}
		})
		fmt.Printf("  %-8s %8v a point, %d inside\n", way.name, took/time.Duration(len(points)), inside)
	}
}

func countShortcutErrors(bays []bay) {
	rng := rand.New(rand.NewPCG(2, 2))
	var edges, vertexMisses, midpointErrors, cornersIn, stickOut int
	for _, b := range bays {
		for _, e := range b.edges {
			if edges++; !scan(b.edges, e.a) {
				vertexMisses++
			}
			if mid := e.a.Midpoint(e.b); scan(b.edges, mid) != b.region.HasPoint(mid.X, mid.Y) {
				midpointErrors++
			}
		}
		box := b.region.Bounds()
		for range 1000 {
			p := randomPoint(rng, box)
			q := p.Add(geom.XY{X: (box.East - box.West) / 10, Y: (box.North - box.South) / 10})
			if has := b.region.HasPoint; has(p.X, p.Y) && has(p.X, q.Y) && has(q.X, p.Y) && has(q.X, q.Y) {
				if cornersIn++; !b.region.Covers(must(geo.BoxShape(p.X, p.Y, q.X, q.Y))) {
					stickOut++
				}
			}
		}
	}
	fmt.Printf("of %d edges, the scan misses %d first vertices and is wrong at %d rounded midpoints\n", edges, vertexMisses, midpointErrors)
	fmt.Printf("of %d boxes with all corners in a bay, %d stick out\n", cornersIn, stickOut)
}
