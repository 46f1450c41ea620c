package summary

import (
	"fmt"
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
