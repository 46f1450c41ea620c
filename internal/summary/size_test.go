package summary

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
)

func TestABuilderReducesWhatItHoldsByItsSize(t *testing.T) {
	var b Builder
	for i := range 2 * builderRecords {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":{"type":"LineString","coordinates":[[0,0],[20,15]]},`+
			`"properties":{"datetime":"%d-01-01T00:00:00Z","title":"voyage leg"}}`, i, 1000+i%1000))
		if err != nil {
			t.Fatal(err)
		}
		b.Add(0, r)
	}
	held := 0
	for _, s := range b.made {
		held += s.Size()
	}
	if held > builderSize {
		t.Errorf("it holds %d MiB", held>>16)
	}
}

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
		var b Builder
		var sizes []int
		records := []*record.Record{r, r, r}
		for batch := range Batches(records, 256) {
			sizes = append(sizes, len(batch))
		}
		for _, r := range records {
			b.Add(0, r)
		}
		if !slices.Equal(sizes, []int{2, 1}) || len(b.records) != 1 {
			t.Errorf("%s: batches of %v, and a builder holds %d", name, sizes, len(b.records))
		}
	}
}
