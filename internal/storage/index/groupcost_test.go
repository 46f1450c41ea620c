package index

import (
	"bytes"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"

	"github.com/tidwall/gjson"
)

// BenchmarkBay counts Chesapeake Bay in its busiest archive, with no tally to help. journal/aggregation.md has the results.
func BenchmarkBay(b *testing.B) {
	c := must(corpus.New(corpus.Spec{Seed: 2, Archives: 1, Records: int64(*costRecords)}))
	var records []*record.Record
	var made corpus.Record
	for i := range uint64(*costRecords) {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: i}})
		records = append(records, must(record.Parse(c.AppendJSON(nil, &made))))
	}
	var file bytes.Buffer
	must(Write(&file, records, nil))
	segment := must(openBytes(file.Bytes()))
	outline := gjson.GetBytes(corpus.PlacesJSON(), `features.#(properties.name=="Chesapeake Bay").geometry`).Raw
	bay := query.All(query.Intersecting(must(geo.NewRegion(must(geo.ParseGeoJSON([]byte(outline)))))))
	for name, g := range map[string]bucket.Grouping{
		"count": {}, "year": {Kind: bucket.Year}, "month": {Kind: bucket.Month}, "tile": {Kind: bucket.Tile, Zoom: 11},
		"instrument": {Kind: bucket.Instrument}, "keyword": {Kind: bucket.Keyword},
	} {
		page := countsPage()
		if g.Limit = g.Kind.Most(); g.Kind != 0 {
			page = countsPage(g)
		}
		b.Run(name, func(b *testing.B) {
			var matches int64
			start := cpuTime()
			for b.Loop() {
				segment.tallies.all = nil
				segment.groupTallies = groupTallies{}
				matches = must(Search([]Part{{Source: segment}}, ownArchive, bay, page, nil)).Count
			}
			b.ReportMetric(float64(cpuTime()-start)/float64(b.N)/float64(matches), "cpu-ns/match")
			b.ReportMetric(float64(matches), "matches")
		})
	}
}
