package command

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// writeReports gives a node one record for each set of properties. Later ones are newer.
func writeReports(t *testing.T, n cluster.Node, properties ...string) {
	var lines strings.Builder
	for i, p := range properties {
		fmt.Fprintf(&lines, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z",%s}}`+"\n", i, 2000+i, p)
	}
	clustertest.Write(t, n, []byte(lines.String()))
}

// searchAt returns a node's reply to the parameters of a search.
func searchAt(t *testing.T, n cluster.Node, want int, path string) gjson.Result {
	t.Helper()
	status, reply := clustertest.Request(t, "GET", n.URL+path+"&deadline_ms=10000", "", "")
	if status != want {
		t.Fatalf("%s: %d %s", path, status, reply)
	}
	return gjson.Parse(reply)
}

func TestMatchAndSnippets(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	writeReports(t, c.Nodes[1], `"title":"High Wind","description":"Dunes lost to \u001b[2J érosion; a vessel aground.","tidewater:snippet":"stored"`,
		`"title":"Vessel adrift"`, `"title":"Calm"`)
	c.Settle()
	for _, want := range [][3]string{
		{"q=vessel+erosion", "features.#.id", `[]`},
		{"q=vessel+erosion&match=all", "features.#.id", `["r0"]`},
		{"q=vessel+erosion&match=any", "features.#.id", `["r0","r1"]`},
		{"q=vessel+erosion&match=any&sortby=newest", "features.#.id", `["r1","r0"]`},
		{"q=-vessel&match=any", "features.#.id", `["r2"]`},
		{"match=any&highlight=true&limit=1", "features.0.properties.tidewater:snippet.[text,marks]", `["Calm",[]]`},
		{"q=erosion&highlight=true", "features.0.properties.tidewater:snippet.marks", `[[19,26]]`},
		{"q=adrift&highlight=true&fields=id", "features.0.properties.tidewater:snippet.text", `"Vessel adrift"`},
	} {
		if got := searchAt(t, c.Nodes[0], 200, "/search?"+want[0]).Get(want[1]).Raw; got != want[2] {
			t.Errorf("%s gives %s, want %s", want[0], got, want[2])
		}
	}
	searchAt(t, c.Nodes[0], 200, "/changes?q=a+b&match=any&highlight=true")
	for _, bad := range []string{"/search?match=some", "/search?highlight=2"} {
		searchAt(t, c.Nodes[0], 400, bad)
	}
	run := func(args string) string {
		return clustertest.MustRun(t, append(strings.Fields(args), "--url", c.Nodes[0].URL, clustertest.PatientFlag)...)
	}
	if out := run("search erosion vessel --match any --limit 1"); !strings.Contains(out, "High Wind  Dunes lost to  [2J [érosion]; a [vessel] aground.") {
		t.Error(out)
	}
	if out := run("search adrift"); strings.Contains(out, "MATCHED") {
		t.Error(out)
	}
	if out := run("export erosion vessel --match any --format ndjson"); gjson.Get(out, "..#.id").Raw != `["r0","r1"]` {
		t.Error(out)
	}
}

func TestSearchWorksAtANodeWithoutSnippets(t *testing.T) {
	url := clustertest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); gjson.GetBytes(body, "highlight").Exists() {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, `{"code":"BadRequest","description":"\"highlight\" is not a parameter that this node supports; see /api for those that it does"}`)
			return
		}
		fmt.Fprint(w, `{"features":[{"id":"found"}],"coverage":{"status":"complete"}}`)
	})
	if out := clustertest.MustRun(t, "search", "erosion", "--url", url); !strings.Contains(out, "found") {
		t.Error(out)
	}
}
