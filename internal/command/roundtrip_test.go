package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/testing/clustertest"
)

func TestEveryColumnIsSearchedAfterAnExportAndAnImport(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c, dir := clustertest.Start(t, 4), t.TempDir()
	run := func(node int, args ...string) clustertest.Result {
		return clustertest.Run(t, append([]string{args[0], "--url", c.Nodes[node].URL, "--token", c.Nodes[node].Token}, args[1:]...)...)
	}
	var want string
	for node, name := range []string{"../files/datafile/testdata/other-columns.csv", "out.csv", "out.geojson", "out.ndjson"} {
		if node > 0 {
			name = filepath.Join(dir, name)
			run(0, "export", "--archive", c.Nodes[0].Archive, "-o", name)
		}
		if r := run(node, "import", "--source", "spills", name); r.Code != 0 {
			t.Fatalf("%s: %s", name, r.Stderr)
		}
		found := run(node, "export", "--archive", c.Nodes[node].Archive, "trawler AND diesel").Stdout
		got := gjson.Get(found, `features.#.[id,geometry,properties]|@pretty:{"sortKeys":true}`).Raw
		if node == 0 {
			want = got
		}
		if got != want || gjson.Get(found, "features.#.id").Raw != `["c1"]` {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
	gpkg := filepath.Join(dir, "out.gpkg")
	r := run(0, "export", "-o", gpkg)
	if _, err := os.Stat(gpkg); err == nil || r.Code != exitUsage || !strings.Contains(r.Stderr, ".gpkg") {
		t.Errorf("exit code %d: %s", r.Code, r.Stderr)
	}
}

func TestARecordOfNearlyTheLargestSizeImportsAgain(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c, dir := clustertest.Start(t, 1), t.TempDir()
	first, again, node := filepath.Join(dir, "first.ndjson"), filepath.Join(dir, "again.ndjson"), c.Nodes[0]
	line := `{"type":"Feature","id":"big","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","data":"` + strings.Repeat("x", record.MaxSize-250) + `"}}` + "\n"
	check(t, os.WriteFile(first, []byte(line), 0o600))
	clustertest.MustRun(t, "import", "--url", node.URL, "--token", node.Token, "--source", "one", first)
	clustertest.MustRun(t, "export", "--url", node.URL, "--archive", node.Archive, "-o", again)
	if exported, err := os.Stat(again); err != nil || exported.Size() <= record.MaxSize {
		t.Fatalf("the export does not pass the limit: %v", err)
	}
	clustertest.MustRun(t, "import", "--url", node.URL, "--token", node.Token, "--source", "two", "--replace", again)
}
