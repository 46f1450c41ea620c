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
