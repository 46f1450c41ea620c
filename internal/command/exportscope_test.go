package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAnOwnerCanExportAfterItsRemoval(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	c.Settle()
	o, other := ownerOf(t, c, 2), ownerOf(t, c, 0)
	table := "id,date,title\n"
	for i := range 2500 {
		table += fmt.Sprintf("r%d,2020-01-%02d,%s\n", i, 1+i%28, strings.Repeat("oil ", i%5)+"spill")
	}
	o.expect(0, "2500 added", "import", o.file("log.csv", table))
	other.expect(0, "Exported 2500", "export", "--archive", o.archive) // before its manifest has spread
	other.expect(exitFailure, "a002", "export", "--archive", "a002")
	records := func(geoJSON string) string {
		return gjson.Get(geoJSON, "features.#.[id,collection,properties]").Raw
	}
	want := records(o.run("export", "--archive", o.archive).Stdout)

	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, o.archive, "--url", other.node.URL)
	clustertest.Eventually(t, "it learns of its removal", func() bool {
		o.expect(0, "Exported 2500", "export", "--archive", o.archive)
		err := o.node.Ready(t.Context())
		return err != nil && strings.Contains(err.Error(), "a steward has removed")
	})
	if r := o.run("export", "--archive", o.archive); r.Code != 0 || records(r.Stdout) != want {
		t.Errorf("exit code %d: %s", r.Code, r.Stderr)
	}
	o.expect(0, "Exported 2000", "export", "oil", "--sort", "relevance", "--archive", o.archive)
	o.expect(exitFailure, "--archive a0002", "export")
	// It cannot know whether the archive has another node by now.
	for _, path := range []string{"/search?collections=a0002", "/collections/a0002/items/r1"} {
		if text := clustertest.TextAt(o.node.URL + path); strings.Contains(text, "spill") {
			t.Errorf("%s gives %.200s", path, text)
		}
	}
	other.expect(exitFailure, "missing: a0002", "export", "--archive", o.archive)

	c.Stop(2)
	if r := clustertest.Run(t, "export", "--dir", c.Folder(2)); r.Code != 0 || records(r.Stdout) != want {
		t.Errorf("exit code %d: %s", r.Code, r.Stderr)
	}
	wantFailure(t, exitUsage, "since", "export", "--dir", c.Folder(2), "--since", "2020")
	check(t, os.RemoveAll(filepath.Join(c.Folder(2), config.DataDir)))
	wantFailure(t, exitPartial, "missing: a0002", "export", "--dir", c.Folder(2))
}
