package api

import (
	"cmp"
	"fmt"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// The parameters by which an import sets who may see its source.
const visibilityParam, embargoParam = "visibility", "embargo_until"

// restrict gives the rows of an import the visibility and the embargo of their sources. Given is what the import itself sets.
func restrict(snap *store.Snapshot, rows []store.Op, given sources.Access) error {
	if given == (sources.Access{}) && !snap.Restricts() && snap.Clock() == 0 {
		return nil
	}
	earlier := map[string]sources.Access{}
	for _, row := range rows {
		if _, known := earlier[row.Record.Source()]; !known {
			access, err := accessOf(snap, row.Record.Source())
			if earlier[row.Record.Source()] = access; err != nil {
				return err
			}
		}
	}
	patches, seen := make([][]byte, len(rows)), make([]bool, len(rows))
	compare := func(i int, stored []byte) {
		patches[i], seen[i] = given.Patch(rows[i].Record.JSON, stored, earlier[rows[i].Record.Source()]), true
	}
	err := snap.GetAll(rows, compare)
	for i := 0; i < len(rows) && err == nil; i++ {
		if !seen[i] {
			compare(i, nil)
		}
		if row := &rows[i]; patches[i] != nil {
			if row.Record, err = parseRecord(appendPatched(nil, gjson.ParseBytes(row.Record.JSON), gjson.ParseBytes(patches[i]))); err != nil {
				err = badRequest("%.200q: %v; nothing was written", row.ID, err)
			}
		}
	}
	return err
}

// accessOf returns the strictest settings that the records of a source remember. It passes over embargoes that have ended.
func accessOf(snap *store.Snapshot, source string) (access sources.Access, err error) {
	// find returns a mark of some record in which it passes a test, or "".
	find := func(mark, test string) string {
		var found store.Result
		filter, failed := cql2.Text(`"` + mark + `" ` + test)
		if err = cmp.Or(err, failed); err == nil {
			err = snap.Search(&found, query.All(query.AnyTag(record.SourceTerm(source)), filter), query.Page{Limit: 1}, store.Fetch{Hits: 1, Bytes: record.MaxSize}, nil)
		}
		if err != nil || len(found.Hits) == 0 {
			return ""
		}
		return gjson.GetBytes(found.Hits[0].Body, "properties."+gjson.Escape(mark)).Str
	}
	access.Visibility = cmp.Or(find(sources.VisibilityMark, "= 'own'"), find(sources.VisibilityMark, "= 'members'"))
	for after := snap.Clock(); ; {
		later := find(sources.EmbargoMark, fmt.Sprintf("> TIMESTAMP('%v')", after))
		until, _ := property.ParseTime(later)
		if until <= after {
			return access, err
		}
		access.Embargo, after = later, until
	}
}
