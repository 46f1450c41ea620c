package remote

import (
	"slices"
	"testing"

	"github.com/tidwall/gjson"
)

func TestABoxThatReachesAPoleKeepsItsInside(t *testing.T) {
	for _, box := range [][4]float64{{-180, -60, 180, 90}, {-180, 0, 180, 90}, {-180, -90, 180, 0}, {-170, -60, 170, 90}} {
		corners := line{{box[0], box[1]}, {box[0], box[3]}, {box[2], box[3]}, {box[2], box[1]}, {box[0], box[1]}}
		var ring line
		for i, b := range corners[1:] {
			for step := range 100 {
				a, share := corners[i], float64(step)/100
				ring = append(ring, position{a[0] + share*(b[0]-a[0]), a[1] + share*(b[1]-a[1])})
			}
		}
		cut := cutPolygon([]line{append(ring, ring[0])})
		for _, p := range (line{{18, 36}, {18, -80}, {-100, 80}, {175, -30}}) {
			if got := slices.ContainsFunc(cut, func(polygon []line) bool { return surrounds(polygon[0], p) }); got != surrounds(corners, p) {
				t.Errorf("%v covers %v: %v", box, p, got)
			}
		}
	}
}

func TestABoxWithNoWidthIsStillARing(t *testing.T) {
	for _, text := range []string{"[[[1,2],[1,3],[1,2]]]", "[[[1,2]]]", "[[[0,-90]]]"} {
		if ring := cutPart("Polygon", gjson.Parse(text))[0].([]line)[0]; len(ring) < 4 || !slices.Equal(ring[0], ring[len(ring)-1]) {
			t.Errorf("%s became %v", text, ring)
		}
	}
}
