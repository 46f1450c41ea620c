package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, 3), t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	expect := func(code int, want string, node int, args ...string) string {
		t.Helper()
		r := clustertest.Run(t, append([]string{args[0], "--url", c.Nodes[node].URL, "--token", c.Nodes[node].Token}, args[1:]...)...)
		if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, want) || strings.Contains(r.Stderr, "\x1b") {
			t.Fatalf("%v: want %q and exit code %d, got %d:\n%.2000s%s", args, want, code, r.Code, r.Stdout, r.Stderr)
		}
		return r.Stdout
	}
	const rows = 1500 // more than a page
	log := "k,day,x,y,what,a,b,keywords\nbad\x1b,2020-01-01,200,0,,,,\n"
	for i := range rows {
		log += fmt.Sprintf("%d,%d,-76.%d,37,=cmd|%d,\"one, two\",-5,\"oil, crude|b\"\n", i, 1600000000+i, i, i)
	}
	check(t, os.WriteFile(path("log.csv"), []byte(log), 0o600))
	load := []string{"import", "--id", "k", "--time", "day", "--lon", "x", "--lat", "y", "--title", "what", "--text", "a,b", path("log.csv")}
	expect(exitFailure, "is not a longitude", 0, load...)
	expect(exitFailure, "Loaded 1500 records into a0000", 0, load...)
	wantFailure(t, exitFailure, "HTTP 401", append(load, "--url", c.Nodes[0].URL, "--token", "wrong")...)

	shown := "features.#.[id,geometry,properties.datetime,properties.title,properties.description,properties.keywords,properties.b]"
	want := gjson.Get(expect(0, "Exported 1500 records", 0, "export", "--archive", "a0000"), shown).Raw
	for i, name := range []string{"out.csv", "out.geojson"} {
		expect(0, "Exported 1500", 0, "export", "--archive", "a0000", "-o", path(name))
		expect(0, "Loaded 1500", i+1, "import", path(name))
		if got := gjson.Get(expect(0, "", i+1, "export", "--archive", c.Nodes[i+1].Archive), shown).Raw; got != want {
			t.Errorf("%s came back as\n%.300s, not\n%.300s", name, got, want)
		}
	}
	table, err := os.ReadFile(path("out.csv"))
	check(t, err)
	if strings.Count(string(table), ",'=cmd|") != 2*rows || strings.Contains(string(table), ",=") {
		t.Errorf("formulas are not guarded:\n%.500s", table)
	}

	c.Settle()
	c.Kill(2)
	expect(exitFailure, "missing: a0002", 0, "export", "-o", path("all.csv"))
	if left, _ := filepath.Glob(path("all.csv*")); left != nil {
		t.Errorf("a refused export left %v", left)
	}
	expect(exitPartial, "missing: a0002", 0, "export", "--min-coverage", "0", "-o", path("all.csv"))
	expect(0, "1500 given the id COLLECTION:ID", 0, "import", "--dry-run", "--replace", path("all.csv"))
}
