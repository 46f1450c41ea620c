package api

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func TestAStoredRecordWithAMisnamedVisibilityCanBeHidden(t *testing.T) {
	misnamed := func(i int, more string) string {
		return strings.Replace(feature(i), `"title"`, `"tidewater:source":"boat","tidewater_visibility":"own",`+more+`"title"`, 1)
	}
	for name, value := range map[string]string{record.VisibilityProperty: "members", record.EmbargoProperty: "2090-01-01"} {
		f, wish := start(t), fmt.Sprintf("%q:%q", name, value)
		for i := range 2 {
			old, err := record.ParseStored([]byte(misnamed(i, "")))
			if err == nil {
				_, err = f.Write(t.Context(), []store.Op{{ID: old.ID, Record: old}})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		const forward, batch = "POST /collections/a0000/forward", `{"source":"boat","batch":{"number":1,"name":"1"}`
		f.call(200, forward, batch+"}")
		f.call(200, forward, batch+`,"features":[`+misnamed(0, wish+",")+","+misnamed(2, "")+"]}")
		f.call(200, "PATCH"+items+"/r1", `{"properties":{`+wish+"}}")
		for _, id := range []string{"r0", "r1"} {
			if r := f.records[id]; !strings.Contains(string(r.JSON), wish) {
				t.Errorf("%s is public", r.JSON)
			}
		}
	}
}
