package command

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAFolderThatItsMirrorShowsToBeOldDoesNotPassForWhole(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, dir, old := newLedger(t, c.Nodes[0]), c.Folder(0), filepath.Join(t.TempDir(), "old")
	l.write("early", 1)
	c.Stop(0)
	check(t, os.CopyFS(old, os.DirFS(dir)))
	c.Up()
	l.write("late", 1)
	l.outlastWitnesses()
	c.Stop(0)
	for _, name := range []string{"mark", config.DataDir} {
		check(t, os.RemoveAll(filepath.Join(dir, name)))
		check(t, os.Rename(filepath.Join(old, name), filepath.Join(dir, name)))
	}
	obstacle := filepath.Join(dir, config.DataDir, "incoming-history") // the copy cannot end while this is a folder
	check(t, os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	c.Launch(0)
	l.waitsFor("incoming-history")
	wantFailure(t, exitFailure, "its mirror has", "backup", "--dir", dir, "--to", filepath.Join(t.TempDir(), "during"))
	c.Kill(0)
	wantFailure(t, exitFailure, "its mirror has", "purge", "--dir", dir)
	wantFailure(t, exitPartial, "a0000", "export", "--dir", dir, "-o", filepath.Join(t.TempDir(), "all.ndjson"))

	check(t, os.RemoveAll(obstacle))
	c.Up()
	l.verify("the refill")
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", filepath.Join(t.TempDir(), "after"))
}
