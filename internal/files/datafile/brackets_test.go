package datafile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestALostBracketCostsOneFeature(t *testing.T) {
	feature := func(id string) string {
		return fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":{"type":"LineString","coordinates":[[1,2],[3,4]]},`+
			`"properties":{"datetime":"2020-01-01T00:00:00Z","casts":[{"id":"c","date":"1999"},{"id":"d","date":"1999"},{"id":"e","date":"1999"}]}}`, id)
	}
	for _, between := range []string{",", ",\n  "} {
		broken := feature("b")
		for i, c := range broken {
			if !strings.ContainsRune("{}[]", c) {
				continue
			}
			features := []string{feature("a"), broken[:i] + broken[i+1:], feature("c"), feature("d")}
			r := load(t, `{"type":"FeatureCollection","features":[`+strings.Join(features, between)+"]}\n", Options{})
			var ids []string
			for _, line := range r.records {
				ids = append(ids, gjson.Get(line, "id").Str+gjson.Get(line, "properties.date").Str)
			}
			if !slices.Equal(ids, []string{"a", "c", "d"}) || len(r.bad) == 0 {
				t.Errorf("%s gave %v: %s", features[1], ids, r.problems())
			}
		}
	}
}
