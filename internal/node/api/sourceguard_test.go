package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/node/core"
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

// withHiddenSources has the sources cores and nests, each with a record of that id, in a store that remembers what has gone.
func withHiddenSources(t *testing.T) *fixture {
	f := start(t)
	var err error
	if f.store, err = store.Open(store.Config{FS: vfs.NewMem(), Archive: f.cfg.Archive, Clock: func() clock.Instant { return clock.Instant{Wall: time.Hour.Microseconds()} }}); err != nil {
		t.Fatal(err)
	}
	for _, source := range []string{"cores", "nests"} {
		f.call(http.StatusOK, "POST /collections/a0000/import?visibility=own", rowOf(source, source, ""))
	}
	return f
}

// queueing stores each write, and acknowledges none.
type queueing struct{ *fakeNode }

func (n queueing) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	ack, err := n.fakeNode.Write(ctx, ops)
	return ack, cmp.Or(err, core.ErrQueued)
}

func TestAQueuedDeleteNotesEverySourceWhoseHiddenRecordsItTakes(t *testing.T) {
	f := withHiddenSources(t)
	listed := f.call(http.StatusOK, "POST /collections/a0000/list", `{"all":true}`)
	cutOff := unstarted(t, Handler(f.cfg, queueing{f.fakeNode}, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
	cutOff.Start()
	f.url = cutOff.URL
	f.call(http.StatusOK, "POST /collections/a0000/delete", `{"records":`+listed.Get("records.#.{id,etag}").Raw+`}`)
	f.restart()
	f.want(f.call(http.StatusOK, "POST /collections/a0000/import?visibility=public", rowOf("cores", "nests", "")), "held_back", "1")
}

func TestTheFirstDeleteAfterAStartIsNotTakenForAnotherSources(t *testing.T) {
	f := withHiddenSources(t)
	f.call(http.StatusNoContent, "DELETE /collections/a0000/items/cores", "")
	f.restart()
	f.call(http.StatusNoContent, "DELETE /collections/a0000/items/nests", "")
	f.want(f.call(http.StatusOK, "POST /collections/a0000/import?visibility=public", rowOf("cores", "nests", "")), "held_back", "1")
}

func TestPublishLeavesAHeldRecordThatWasHiddenByAReleaseWhichKeepsItsMark(t *testing.T) {
	for name, value := range map[string]string{"tidewater:visibility": "own", "tidewater:embargo_until": "2999-01-01T00:00:00Z"} {
		f, wish := start(t), fmt.Sprintf("%q:%q", name, value)
		f.holdsBack("0", rowOf("log", "first", wish+","))
		f.holdsBack("2", rowOf("log", "secret", ""), rowOf("log", "plain", ""))
		for _, id := range []string{"secret", "plain"} {
			f.call(http.StatusOK, "PATCH /collections/a0000/items/"+id, `{"properties":{"title":"edited"}}`)
		}
		f.writeUnguarded(string(appendPatched(nil, gjson.ParseBytes(f.records["secret"].JSON), gjson.Parse(`{"properties":{`+wish+`}}`))))
		f.want(f.call(http.StatusOK, "POST /collections/a0000/publish", `{"source":"log","ids":["secret","plain"]}`), "published", "1")
		if secret, plain := f.records["secret"].JSON, f.records["plain"].JSON; !strings.Contains(string(secret), wish) || strings.Contains(string(plain), name) {
			t.Errorf("the records are %s and %s", secret, plain)
		}
	}
}
