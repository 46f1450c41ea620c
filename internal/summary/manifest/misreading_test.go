package manifest_test

import (
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

func TestTheLastReleaseIsRefusedOnlyWhereItMightMisread(t *testing.T) {
	o := newOwner()
	o.write([]*record.Record{must(record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,
		"properties":{"datetime":"2020-01-01T00:00:00Z","text":"1","small":1.5,"huge":18446744073709551615}}`)))})
	m := o.settle()
	check := func(filter string, page query.Page, want bool) {
		t.Helper()
		if got := new(manifest.MisreadingOf(must(cql2.Text(filter)), &page)).Affects(m); got != want {
			t.Errorf("%s, %+v: %v", filter, page, got)
		}
	}
	for filter, want := range map[string]bool{"text > 0": true, "NOT text = 1": true, "text = 'a'": false, "text IS NULL": false, "huge > 5 OR absent = 1": false} {
		check(filter, query.Page{}, want)
	}
	for name, want := range map[string]bool{"text": true, "huge": true, "small": false} {
		check("true", query.Page{Order: query.Least, By: &query.Basis{Property: name}}, want)
		check("true", query.Page{Groupings: []bucket.Grouping{{Of: name}}}, name == "text")
	}
	check("true", query.Page{Order: query.Nearest, By: &query.Basis{}}, true)
	check("true", query.Page{Order: query.Nearest, By: &query.Basis{Coarse: true}}, false)
}

func TestNothingIsRuledOutByARadicalThatTheLastReleaseDropped(t *testing.T) {
	o := newOwner()
	o.write([]*record.Record{must(record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"海 浴"}}`)))})
	m := o.settle()
	for text, want := range map[string]bool{"海水浴": false, "水": false, "水 OR kelp": false, "河水": true} {
		if got := ruledOut(t, textQuery(text), m, o); got != want {
			t.Errorf("%s: ruled out %v", text, got)
		}
	}
}
