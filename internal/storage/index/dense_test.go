package index

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// harbor makes records that crowd in one place and a few days, so that leaves are far smaller than a search. Positions
// lie on a grid, so many are exactly on an outline.
type harbor struct {
	*maker
	step float64
}

func (h harbor) at(x, y int) (lon, lat float64) { return -76 + float64(x)*h.step, float64(y) * h.step }

func (h harbor) length() record.Time { return record.Time(1<<h.IntN(47) - h.IntN(2)) }

func (h harbor) crowd(n int) []*record.Record {
	records := h.records(n)
	for _, r := range records {
		x, y := h.IntN(200)-100, h.IntN(200)-100
		west, south := h.at(x, y)
		if r.Shape = geo.Point(west, south); h.IntN(8) == 0 {
			east, north := h.at(x+1+h.IntN(5), y+1+h.IntN(5))
			r.Shape = must(geo.BoxShape(west, south, east, north))
		}
		r.Sort = record.Time(h.IntN(3)) << 36
		if r.Span = (record.Span{Start: r.Sort, End: r.Sort}); h.IntN(3) == 0 {
			r.Span = record.Span{Start: r.Sort - h.length(), End: r.Sort + h.length()}
		}
		if h.IntN(2000) == 0 {
			r.Span = h.span()
		}
	}
	return records
}

// star returns a polygon that is seldom convex.
func (h harbor) star() *geo.Region {
	corners := make([]string, 5+h.IntN(20))
	for i := range corners {
		y, x := math.Sincos(2 * math.Pi * float64(i) / float64(len(corners)))
		radius := float64(30 + h.IntN(100))
		lon, lat := h.at(int(x*radius), int(y*radius))
		corners[i] = fmt.Sprintf("[%v,%v]", lon, lat)
	}
	ring := strings.Join(append(corners, corners[0]), ",")
	return must(geo.NewRegion(must(geo.ParseGeoJSON([]byte(`{"type":"Polygon","coordinates":[[` + ring + `]]}`)))))
}

func TestCountsInACrowdAgreeWithScan(t *testing.T) {
	setFor(t, &leastLastingDocs, 0)
	for seed, step := range []float64{1e-6, 1.0 / 4096, 1e-3} {
		h, a := harbor{newMaker(uint64(seed)), step}, new(archive)
		a.write(h.crowd(12_000), nil)
		a.deleteSome(h.maker)
		var got Result
		for region, n := h.star(), 0; n < 300; n++ {
			if h.IntN(12) == 0 { // so some are asked for until their docs are known
				region = h.star()
			}
			all := []*query.Query{
				[]*query.Query{query.Intersecting(region), query.Inside(region), query.All()}[h.IntN(3)],
				query.Overlapping([]record.Span{record.AllTime, {Start: 2<<36 + h.length(), End: record.MaxTime}, {Start: record.MinTime, End: -h.length()}}[h.IntN(3)]),
			}
			for range h.IntN(3) {
				all = append(all, &query.Query{Op: query.Word, Words: []string{h.word()}})
			}
			q, p := query.All(all...), query.Page{Limit: h.IntN(3), Count: true}
			if h.IntN(2) == 0 {
				p.Floor = new(int64(math.MaxInt64)) // as when another segment has filled the page
			}
			must(0, got.Search(a.parts, ownArchive, q, p, Fetch{}, nil))
			a.check(t, q, p, got)
		}
	}
}
