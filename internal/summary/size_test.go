package summary

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
)

func TestFewRecordsOfManyWordsOrBoxesAreSummarisedInBatches(t *testing.T) {
	for name, members := range map[string]string{
		"words": `"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"` + strings.Repeat("dune ", maxBulk/9) + `"}`,
		"boxes": `"geometry":{"type":"MultiLineString","coordinates":[[[0,0],[20,15]]` + strings.Repeat(",[[0,0],[20,15]]", maxBulk/boxBulk/120) +
			`]},"properties":{"datetime":"2020-01-01T00:00:00Z"}`,
	} {
		r, err := record.Parse([]byte(`{"type":"Feature","id":"r",` + members + "}"))
		if err != nil {
			t.Fatal(err)
		}
		var sizes []int
		records := []*record.Record{r, r, r}
		for batch := range Batches(records, 256) {
			sizes = append(sizes, len(batch))
		}
		if !slices.Equal(sizes, []int{2, 1}) {
			t.Errorf("%s: batches of %v", name, sizes)
		}
	}
}
