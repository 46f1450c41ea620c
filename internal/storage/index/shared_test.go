package index

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

func TestAWordThatASearchRepeatsIsReadOnce(t *testing.T) {
	const uses, repeats = 100_000, 500
	a := new(archive)
	a.write([]*record.Record{must(record.Parse(fmt.Appendf(nil,
		`{"type":"Feature","id":"grid","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","description":%q}}`, strings.Repeat("0 ", uses))))}, nil)
	q := &query.Query{Op: query.And, Kids: slices.Repeat([]*query.Query{{Op: query.Word, Words: []string{"0"}}}, repeats)}
	p := query.Page{Limit: 1}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found := must(Search(a.parts, ownArchive, q, p, nil))
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; len(found.Hits) != 1 || took > uses*repeats/4 {
		t.Errorf("%d hits took %d MiB", len(found.Hits), took>>20)
	}
}
