package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func rowOf(source, id, more string) string {
	return fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z",%s"tidewater:source":%q}}`, id, more, source)
}

// writeUnguarded stores rows as 0.5.0 does.
func (f *fixture) writeUnguarded(rows ...string) {
	var ops []store.Op
	for _, row := range rows {
		rec, err := record.Parse([]byte(row))
		if err != nil {
			f.t.Fatal(err)
		}
		ops = append(ops, store.Op{Kind: store.Upsert, ID: rec.ID, Record: rec})
	}
	if _, err := f.store.Apply(ops); err != nil {
		f.t.Fatal(err)
	}
}

// restart serves the same store, with nothing else remembered.
func (f *fixture) restart() *httptest.Server {
	srv := unstarted(f.t, f.handler(), memory.NewBudget(transitBudget))
	srv.Start()
	f.url = srv.URL
	return srv
}

func (f *fixture) holdsBack(want string, rows ...string) {
	f.t.Helper()
	f.want(f.call(http.StatusOK, "POST /collections/a0000/import", strings.Join(rows, "\n")), "held_back", want)
}

const ownOnly = `"tidewater:visibility":"own",`

func TestRecordsThatWereHiddenBeforeAnUpgradeGuardTheirSources(t *testing.T) {
	f := start(t)
	many := []string{rowOf("set", "s", ownOnly+`"tidewater:source_visibility":"own",`), rowOf("last", "z", ownOnly)}
	for i := range resurveyed + 1 {
		many = append(many, rowOf("many", fmt.Sprint("m", i), ownOnly))
	}
	f.writeUnguarded(many...)
	f.want(f.call(http.StatusOK, "POST /collections/a0000/import?dry_run=true", rowOf("last", "new", "")), "held_back", "1")
	f.call(http.StatusNoContent, "DELETE /collections/a0000/items/z", "")

	// The other machine, which is not upgraded, leads for a while.
	f.writeUnguarded(rowOf("later", "l", `"tidewater:embargo_until":"2999-01-01",`))
	f.restart()
	f.holdsBack("3", rowOf("last", "1", ""), rowOf("many", "2", ""), rowOf("later", "3", ""))
	f.holdsBack("0", rowOf("set", "4", ""), rowOf("other", "5", ""))
}
