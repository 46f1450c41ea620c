package geo

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestADistanceIsThatOfTheNearestPointAndBoxesBoundIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func() point {
		return point{min(max(random.Float64()*380-190, -180), 180), min(max(random.Float64()*190-95, -90), 90)}
	}
	const radians = math.Pi / 180
	for range 500 {
		from, a, b := anywhere(), anywhere(), anywhere()
		want := math.Inf(1)
		for i := range 5001 {
			p := partWay(a, b, float64(i)/5000)
			want = min(want, math.Acos(max(-1, min(1, math.Sin(from.y*radians)*math.Sin(p.y*radians)+math.Cos(from.y*radians)*math.Cos(p.y*radians)*math.Cos((p.x-from.x)*radians)))))
		}
		o, s := Origin{from.x, from.y}, Shape(nil).appendHeader(line, 2).appendPosition(a).appendPosition(b)
		d := o.ToShape(s)
		if got := 2 * math.Asin(math.Sqrt(min(d, 1))); math.Abs(got-want) > 3e-4 || o.ToBox(s.Bounds()) > d || o.ToBox(a.box()) > o.ToShape(Point(a.x, a.y)) {
			t.Fatalf("from %v to %v–%v is %v, want %v", from, a, b, got, want)
		}
	}
	if box, _ := BoxShape(170, 0, -170, 9); (Origin{-175, 5}).ToShape(box) != 0 {
		t.Error("a point inside a polygon is at a distance from it")
	}
}

func TestDistancesAreRightNearThePolesAndOnTheLongEdgesOfLargeShapes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 300 {
		reach := []float64{180, 10, 2, 0.1}[i%4] // from a pole
		draw := func() point {
			return point{random.Float64()*360 - 180, float64(i/4%2*2-1) * (90 - reach*random.Float64())}
		}
		from, a, b := draw(), draw(), draw()
		if i%3 == 0 { // close to the edge
			from = partWay(partWay(a, b, random.Float64()), from, math.Pow(10, -7*random.Float64()))
		}
		vertices := 2 + 5000*(i/8%2)
		o, s := Origin{from.x, from.y}, Shape(nil).appendHeader(line, vertices).appendPosition(a)
		for range vertices - 1 {
			s = s.appendPosition(b)
		}
		want, best := math.Inf(1), 0.5
		for step := 1e-3 / 2; step > 1e-13; step /= 500 {
			for centre, n := best, -1000.0; n <= 1000; n++ {
				share := min(max(centre+n*step, 0), 1)
				if d := o.toPoint(partWay(a, b, share)); d < want {
					want, best = d, share
				}
			}
		}
		if got := o.ToShape(s); math.Abs(math.Sqrt(got)-math.Sqrt(want)) > 1e-5*math.Sqrt(want)+1e-10 || o.ToBox(s.Bounds()) > got {
			t.Fatalf("from %v to %v–%v, with %d vertices, is %v, want %v", from, a, b, vertices, got, want)
		}
	}
}
