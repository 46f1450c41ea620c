package pledge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

// randomBox has its corners on eighths of a degree, so that many lie on the edges of cells.
func randomBox(t testing.TB, rng *rand.Rand, lon, lat float64) geo.Shape {
	west, south := lon+float64(rng.IntN(64))/8, lat+float64(rng.IntN(64))/8
	if rng.IntN(2) == 0 {
		return geo.Point(west, south)
	}
	s, err := geo.BoxShape(west, south, min(west+float64(1+rng.IntN(8))/8, 180), min(south+float64(1+rng.IntN(8))/8, 90))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAreaNeverRulesOutAMatch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	ruledOut := 0
	for round := range 300 {
		corner := [][2]float64{{-180, -90}, {172.125, 82.125}, {-4, -4}}[round%3]
		var sketch Sketch
		var shapes []geo.Shape
		for range 10 {
			shapes = append(shapes, randomBox(t, rng, corner[0], corner[1]))
			sketch.Add(shapes[len(shapes)-1])
		}
		p := &Pledge{Kind: Area, Cells: sketch.Cells()}
		for range 50 {
			region, err := geo.NewRegion(randomBox(t, rng, corner[0], corner[1]))
			if err != nil {
				t.Fatal(err)
			}
			out := p.RulesOut(query.Intersecting(region))
			if out {
				ruledOut++
			}
			for _, s := range shapes {
				if !p.Allows(s) || out && region.Intersects(s) {
					t.Fatalf("round %d: allows %v, rules out %v, for %v in %v", round, p.Allows(s), out, s.Bounds(), region.Bounds())
				}
			}
		}
	}
	if ruledOut < 300*50/2 {
		t.Errorf("ruled out only %d searches", ruledOut)
	}
}

func TestVastFootprintIsPledgedByItsOutline(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	var inBox, ruledOut int
	for range 200 {
		var corners [3]string
		for i := range corners {
			corners[i] = fmt.Sprintf("[%v,%v]", 140+float64(rng.IntN(321))/8, 50+float64(rng.IntN(321))/8)
		}
		ocean, err := geo.ParseGeoJSON(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[%s,%s,%s,%[1]s]]}`, corners[0], corners[1], corners[2]))
		if err != nil {
			t.Fatal(err)
		}
		var sketch Sketch
		sketch.Add(ocean)
		p := &Pledge{Kind: Area, Cells: sketch.Cells()}
		if !p.Allows(ocean) || sketch.Add(ocean) || (&Pledge{Kind: Area}).Allows(ocean) {
			t.Fatalf("%v is outside its own pledge, or inside an empty one", corners)
		}
		for range 200 {
			region, err := geo.NewRegion(randomBox(t, rng, float64(140+rng.IntN(33)), float64(50+rng.IntN(33))))
			if err != nil {
				t.Fatal(err)
			}
			out := p.RulesOut(query.Intersecting(region))
			if out && region.Intersects(ocean) {
				t.Fatalf("%v is ruled out of %v", corners, region.Bounds())
			}
			if region.Bounds().Intersects(ocean.Bounds()) && !region.Intersects(ocean) {
				if inBox++; out {
					ruledOut++
				}
			}
		}
	}
	if ruledOut < inBox*3/4 {
		t.Errorf("ruled out %d of %d searches that touch only the box", ruledOut, inBox)
	}
}

func TestPadding(t *testing.T) {
	var sketch Sketch
	for _, step := range []struct {
		name string
		do   func()
		size uint64
	}{
		{"null geometry", func() { sketch.Add(nil) }, 0},
		{"the first record", func() { sketch.Add(geo.Point(0, 0)) }, 9},
		{"a second beside it", func() { sketch.Add(geo.Point(0.13, 0)) }, 12},
		{"a stray", func() { sketch.Add(geo.Point(10.1, 10.1)) }, 13},
		{"a leap", func() { sketch.Advance(sketch.Cells(), geo.Point(50, 50)) }, 13},
		{"work all over", func() {
			for i := range 2 * compact {
				sketch.Add(geo.Point(float64(i/2), 40))
			}
		}, 3 + compact},
		{"a step past the edge", func() { sketch.Advance(sketch.Cells(), geo.Point(0.3, 0)) }, 13*13 + 1 + compact},
	} {
		if step.do(); sketch.padded().GetCardinality() != step.size {
			t.Errorf("after %s: %d cells, want %d", step.name, sketch.padded().GetCardinality(), step.size)
		}
	}
}

func TestManyStraysStaySmall(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var sketch Sketch
	var strays []geo.Shape
	for i := range 3 * maxRuns {
		strays = append(strays, geo.Point(rng.Float64()*360-180, rng.Float64()*180-90))
		sketch.Add(strays[i])
	}
	encoded := (&Pledge{Kind: Area, Cells: sketch.Cells()}).Append(nil)
	r := wire.NewReader(encoded)
	p := Read(&r)
	if err := r.Done(); err != nil || len(encoded) > 4*maxRuns {
		t.Fatalf("%d bytes, error %v", len(encoded), err)
	}
	for _, s := range strays {
		if !p.Allows(s) {
			t.Fatalf("%v is outside", s.Bounds())
		}
	}
}

func FuzzReadStanding(f *testing.F) {
	own := &Pledge{Number: 7, Kind: Area, Witnesses: []wire.NodeID{1, 2, 3}, Cells: Cells{list: []uint32{0, 5, 900, 4000}}}
	mutate.Add(f, Standing{Own: own, Held: []Held{{Owner: 1, Number: 2}, {Owner: 4, Number: 1, Listed: true, Edition: Edition{9, 3}}}}.Append(nil))
	region := wholeWorld(f)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		s := ReadStanding(&r)
		if r.Done() != nil {
			return
		}
		if s.Own != nil && len(s.Own.Cells.list) > 0 && s.Own.RulesOut(query.Inside(region)) {
			t.Error("cells lie outside the world")
		}
		r = wire.NewReader(s.Append(nil))
		if again := ReadStanding(&r); r.Done() != nil || !bytes.Equal(again.Append(nil), s.Append(nil)) {
			t.Error("encoding does not round-trip")
		}
	})
}
