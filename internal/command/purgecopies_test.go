package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestATakedownReachesTheCopiesOfSyncsAndNamesTheBackups(t *testing.T) {
	t.Parallel()
	c, user := clustertest.Start(t, 1), t.TempDir()
	run := func(args ...string) string {
		t.Helper()
		r := clustertest.Command{Args: args, Dir: user, State: filepath.Join(user, "state"), Merged: true}.Run(t)
		if r.Code != 0 {
			t.Fatalf("%v: %+v", args, r)
		}
		return r.Stdout
	}
	table := filepath.Join(t.TempDir(), "log.csv")
	sync := func(title string, flags ...string) {
		check(t, os.WriteFile(table, []byte("id,date,title\nr1,2024-06-01,erosion\nr2,2024-06-01,"+title+"\n"), 0o600))
		run(append([]string{"import", "--url", c.Nodes[0].URL, "--token", c.Nodes[0].Token, "--visibility", "public", "--sync", table}, flags...)...)
	}
	sync("zqwitness one")
	sync("zqwitness two")
	run("backup", "--dir", c.Folder(0), "--into", "backups")
	sync("withdrawn", "--backup-dir", "chosen")
	others := filepath.Join(user, "chosen", "tidewater-deleted-a0000-2-20270105-101500-1.ndjson") // of the archive a0000-2
	check(t, os.WriteFile(others, nil, 0o600))
	for _, dir := range []string{"state", "chosen", "backups"} {
		if len(filesWith(t, filepath.Join(user, dir), "zqwitness")) == 0 {
			t.Fatal("there is no copy in", dir)
		}
	}

	if said := run("purge", "--dir", c.Folder(0)); !strings.Contains(said, "backed up to "+filepath.Join(user, "backups")) {
		t.Errorf("purge does not name the backups: %s", said)
	}
	run("backup", "--dir", c.Folder(0), "--into", "backups", "--keep", "1")
	if left := filesWith(t, user, "zqwitness"); len(left) > 0 || isAbsent(others) {
		t.Errorf("the text is left in %v; another archive's copy is gone: %v", left, isAbsent(others))
	}
}
