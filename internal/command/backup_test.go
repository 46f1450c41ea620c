package command

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestLostDataIsNotBackedUpAndARestoreWithdrawsAcceptLoss(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	to := func() string { return filepath.Join(t.TempDir(), "backup") }
	old, current := to(), to()
	l.write("early", 3)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", old)
	l.write("late", 3)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", current)

	c.Stop(0)
	clustertest.MustRun(t, "accept-loss", "--dir", dir)
	wantFailure(t, exitFailure, "start it first", "backup", "--dir", dir, "--to", to())
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", old)
	wantFailure(t, exitFailure, "has acknowledged", "backup", "--dir", dir, "--to", to())
	c.Launch(0)
	l.waitsFor("accept-loss")
	unfinished := to()
	wantFailure(t, exitFailure, "has acknowledged", "backup", "--dir", dir, "--to", unfinished)

	c.Stop(0)
	wantFailure(t, exitFailure, "never finished", "restore", "--dir", dir, "--from", unfinished)
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", current)
	c.Up()
	l.verify("restoring the current backup")
}

func TestDataThatNoMarkVouchesForIsNotPassedOffAsWhole(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	dir, to := c.Folder(0), func() string { return filepath.Join(t.TempDir(), "backup") }
	newLedger(t, c.Nodes[0]).write("r", 3)
	c.Stop(0)
	mark := filepath.Join(dir, "mark")
	for _, harm := range []func() error{
		func() error { return os.WriteFile(mark, []byte("damaged"), 0o600) },
		func() error { return os.Remove(mark) },
	} {
		check(t, harm())
		wantFailure(t, exitFailure, "--allow-stale", "backup", "--dir", dir, "--to", to())
		wantFailure(t, exitPartial, "missing: a0000", "export", "--dir", dir)
		clustertest.MustRun(t, "backup", "--dir", dir, "--to", to(), "--allow-stale")
	}
	check(t, os.RemoveAll(filepath.Join(dir, config.DataDir, "store")))
	wantFailure(t, exitFailure, "no store", "backup", "--dir", dir, "--to", to(), "--allow-stale")
}

func TestAMirrorIsBackedUpOnlyWhileInStep(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, mirror := newLedger(t, c.Nodes[0]), c.NodeDir(c.Mirrors("")[0])
	l.write("r", 3)
	clustertest.MustRun(t, "backup", "--dir", mirror, "--to", filepath.Join(t.TempDir(), "live"))
	logs, err := filepath.Glob(filepath.Join(mirror, config.DataDir, "store", "*.log"))
	check(t, err)
	sound, err := os.ReadFile(logs[0])
	check(t, err)
	check(t, os.Truncate(logs[0], 512)) // which leaves its header, as if the write had been torn
	wantFailure(t, exitFailure, "sectors that are lost", "backup", "--dir", mirror, "--to", filepath.Join(t.TempDir(), "cut"))
	removeSpares(t, mirror)
	wantFailure(t, exitFailure, "though it has held write", "backup", "--dir", mirror, "--to", filepath.Join(t.TempDir(), "short"))
	check(t, os.WriteFile(logs[0], sound, 0o600))
	c.Kill(0)
	stale := filepath.Join(t.TempDir(), "stale")
	wantFailure(t, exitFailure, "--allow-stale", "backup", "--dir", mirror, "--to", stale)
	clustertest.MustRun(t, "backup", "--dir", mirror, "--to", stale, "--allow-stale")
}

// writeProtect takes away, until the test ends, the right to write anything in dir. It does not bind root.
func writeProtect(t *testing.T, dir string) {
	chmod := func(mode fs.FileMode) {
		check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, mode) }))
	}
	chmod(0o500)
	t.Cleanup(func() { chmod(0o700) })
}

func TestBackupAndRestoreOnlyReadTheirSource(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	l.write("bulk", 3000)
	l.write("logged", 2)
	c.Stop(0)
	snapshot, saved := filepath.Join(t.TempDir(), "snapshot"), filepath.Join(t.TempDir(), "saved")
	check(t, os.CopyFS(snapshot, os.DirFS(dir)))
	writeProtect(t, snapshot)
	clustertest.MustRun(t, "backup", "--dir", snapshot, "--to", saved)
	writeProtect(t, saved)
	check(t, os.RemoveAll(filepath.Join(dir, config.DataDir)))
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", saved)
	c.Up()
	l.verify("restoring a write-protected backup")
}
