package index

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
)

// scatter returns a few positions near a point, from a metre to a continent apart, often on the steps of a locator.
func (m *maker) scatter(lon, lat float64) (positions [][2]float64) {
	size := math.Ldexp(1, m.IntN(24)-18)
	for range 2 + m.IntN(3) {
		p := [2]float64{lon + size*(m.Float64()-0.5), lat + size*(m.Float64()-0.5)}
		if m.IntN(3) == 0 {
			p = [2]float64{math.Round(p[0]*boxSteps) / boxSteps, math.Round(p[1]*boxSteps) / boxSteps}
		}
		positions = append(positions, p)
	}
	return positions
}

func shapeOf(kind string, positions [][2]float64) geo.Shape {
	var text []byte
	for _, p := range positions {
		text = fmt.Appendf(text, ",[%v,%v]", p[0], p[1])
	}
	return must(geo.ParseGeoJSON(fmt.Appendf(nil, `{"type":%q,"coordinates":[%s]}`, kind, text[1:])))
}

func TestEachSideOfALocatorHoldsAVertex(t *testing.T) {
	m := newMaker(1)
	for range 20_000 {
		positions := m.scatter(300*m.Float64()-150, 120*m.Float64()-60)
		where, _ := locate(shapeOf("MultiPoint", positions))
		for _, side := range where.sides() {
			if !slices.ContainsFunc(positions, func(p [2]float64) bool {
				return side.Contains(geo.Box{West: p[0], South: p[1], East: p[0], North: p[1]})
			}) {
				t.Fatalf("%v has none of %v", side, positions)
			}
		}
	}
}

func TestFootprintsAcrossAnOutline(t *testing.T) {
	m, a := newMaker(2), new(archive)
	records := m.records(3000)
	for _, r := range records {
		r.Shape = shapeOf([]string{"MultiPoint", "LineString"}[m.IntN(2)], m.scatter(10, 20))
	}
	a.write(records, nil)
	for range 60 {
		p := m.scatter(10, 20)
		area := must(geo.BoxShape(min(p[0][0], p[1][0]), min(p[0][1], p[1][1]), max(p[0][0], p[1][0]), max(p[0][1], p[1][1])))
		if len(p) > 2 {
			area = must(geo.ParseGeoJSON(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[%v,%v],[%v,%v],[%v,%v],[%[1]v,%[2]v]]]}`,
				p[0][0], p[0][1], p[1][0], p[1][1], p[2][0], p[2][1])))
		}
		region, page := must(geo.NewRegion(area)), query.Page{Limit: 10, Count: true}
		for _, q := range []*query.Query{query.Intersecting(region), query.Inside(region), query.CentredIn(region), query.Negated(query.CentredIn(region)), query.All(query.Intersecting(region), query.Inside(region))} {
			a.check(t, q, page, must(Search(a.parts, ownArchive, q, page, nil)))
		}
	}
}
