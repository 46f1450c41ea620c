package command

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestABulkImportTakesSeveralFilesAndMayBeRunAgain(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c, dir := clustertest.Start(t, 1), t.TempDir()
	write := func(name string, first, rows int, last string) string {
		table := []byte("id,date,lon,lat,notes\n")
		for i := range rows {
			table = fmt.Appendf(table, "r%d,2020-01-01,-76.%d,37,%s\n", first+i, i, strings.Repeat("silt ", 800))
		}
		check(t, os.WriteFile(filepath.Join(dir, name), append(table, last...), 0o600))
		return filepath.Join(dir, name)
	}
	// The first has a bad row, and fills two batches. The second would change one of its records.
	load := []string{
		"import", "--url", c.Nodes[0].URL, "--token", c.Nodes[0].Token,
		write("a.csv", 0, 3000, "bad,2020-01-01,200,0,x\n"), write("b.csv", 3000, 10, "r7,2021-01-01,0,0,x\n"),
	}
	for _, step := range []struct {
		flags string
		code  int
		want  []string
	}{
		{"", exitUsage, nil},
		{"--bulk --source s --sync", exitUsage, []string{"--append"}},
		{"--bulk", exitFailure, []string{"3000 added", "10 added", "is not a longitude", "another source"}},
		{"--bulk", exitFailure, []string{"0 added, 0 replaced, 3000 unchanged", "10 unchanged"}},
	} {
		r := clustertest.Run(t, append(load, strings.Fields(step.flags)...)...)
		if r.Code != step.code || slices.ContainsFunc(step.want, func(want string) bool { return !strings.Contains(r.Stdout+r.Stderr, want) }) {
			t.Fatalf("%q: want %q, got exit code %d:\n%s%s", step.flags, step.want, r.Code, r.Stdout, r.Stderr)
		}
	}
}
