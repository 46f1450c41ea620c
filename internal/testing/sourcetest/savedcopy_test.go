package sourcetest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func TestAnUndoWithTheFlagsOfItsSyncGivesBackExactlyWhatWasThere(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, random := start(t), rand.New(rand.NewPCG(5, 6))
	for round := range 4 {
		source, tables := fmt.Sprint("s", round), map[string]string{}
		for id := range 20 {
			row := fmt.Sprintf("%d,2024,jetée,cranes\n", id)
			tables[[]string{"own", "other"}[random.IntN(2)]] += row
			tables["synced"] += []string{row, "", strings.Replace(row, "cranes", "tug", 1), strings.Replace(row, "jetée", "pier", 1)}[random.IntN(4)]
		}
		const header = "id,date,title,assets\n"
		a.loadAs(source, 0, "", header+tables["own"])
		a.loadAs("other"+source, 0, "", header+tables["other"], "--id-prefix", source)
		before := a.records("")
		flags := []string{"--source", source, "--id-prefix", source, "--encoding", "windows-1252", "--replace", "--delete-many"}
		out := a.load(0, "", append(flags, "--sync", a.file("synced", header+strings.ReplaceAll(tables["synced"], "é", "\xe9")))...)
		a.load(0, "", append(flags, savedCopy(out))...)
		if after := a.records(""); !maps.EqualFunc(before, after, func(a, b gjson.Result) bool { return fmt.Sprint(a.Value()) == fmt.Sprint(b.Value()) }) {
			t.Fatalf("round %d: before the sync:\n%v\nafter its undo:\n%v", round, before, after)
		}
	}
}

func TestASyncKeepsItsCopyThoughNoReplyHasCountedWhatItReplaced(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", "id,date,title\n"+numbered("#,2024,precious", 0, 20))
	node, _ := url.Parse(a.node.URL)
	far, lost := *a, new(atomic.Bool)
	far.node.URL = clustertest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.URL.Query().Get("dry_run") == "false" && !r.URL.Query().Has("keep") && !lost.Swap(true) {
			httputil.NewSingleHostReverseProxy(node).ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	})
	out := far.loadAs("log", 1, "0 replaced, 19 unchanged", "id,date,title\n"+numbered("#,2024,garbage", 0, 19), "--sync")
	a.load(0, "19 replaced", "--source", "log", savedCopy(out))
}

func TestASyncReplacesOnlyTheVersionThatItHasSaved(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for source, edits := range map[string]int{"twice": 2, "always": 100} {
		a.loadAs(source, 0, "", "id,date,title\n1,2024,bluff\n2,2024,dune\n")
		made, saved := 0, false
		far := a.behind(func(body string) bool {
			if saved && made < edits && strings.Contains(body, "cliff") {
				made++
				a.patch(source+"1", fmt.Sprintf(`"finding":%d`, made))
			}
			saved = strings.Contains(body, `"whole"`)
			return true
		})
		const next = "id,date,title\n1,2024,cliff\n2,2024,spit\n"
		if source == "always" {
			far.loadAs(source, 1, "is written again", next, "--sync")
		} else {
			a.load(0, "2 replaced", "--source", source, savedCopy(far.loadAs(source, 0, "2 replaced", next, "--sync")))
		}
		if got := a.records(source)[source+"1"]; made < 2 || got.Get("properties.finding").Int() != int64(made) {
			t.Errorf("after %d edits the record is %s", made, got)
		}
	}
}
