package remedies

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/testing/clustertest"
)

var lastWriteIn = regexp.MustCompile(`write \d+`).FindString

// restores checks that restore takes the backup of which a command has told.
func (a *archive) restores(made string) {
	a.t.Helper()
	if got := a.run("restore", "--from", a.vault); lastWriteIn(got) != lastWriteIn(made) {
		a.t.Errorf("after %q, restore says %q", made, got)
	}
}

// snapshot stops the node, and returns a copy of its folder.
func (a *archive) snapshot() string {
	a.Stop(0)
	dir := a.t.TempDir()
	a.must(errors.Join(os.CopyFS(dir, os.DirFS(a.Folder(0))), os.Chmod(config.KeyPath(dir), 0o600), os.Chmod(dir+"/write.token", 0o600)))
	return dir
}

func (a *archive) add(writes int) {
	for range writes {
		a.send("POST", "/bulk", `{"type":"Feature","id":"x","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","name":"x","title":"x"}}`)
	}
	a.want["x"] = "x"
}

func TestASnapshotOfAnAbandonedHistoryPushesOutNoBackup(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, early := newArchive(t, 1, false), t.TempDir()
	a.run("backup", "--to", early)
	goBack := func(writes int) {
		a.run("restore", "--from", early)
		a.run("accept-loss")
		a.Up()
		a.add(writes)
	}
	a.Stop(0)
	goBack(1)
	snapshot := a.snapshot()
	goBack(20)
	a.Stop(0)
	latest := a.run("backup", "--into", a.vault)
	clustertest.MustRun(t, "backup", "--dir", snapshot, "--into", a.vault, "--keep", "1")
	a.restores(latest)
}

func TestNamesakesKeepTheirOwnBackups(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, b := newArchive(t, 1, false), newArchive(t, 2, false)
	b.vault = a.vault
	b.add(20)
	a.Stop(0)
	b.Stop(0)
	ofA := a.run("backup", "--into", a.vault, "--keep", "1")
	b.refused("--backup", "restore", "--dir", b.Folder(0), "--from", a.vault)
	ofB := b.run("backup", "--into", a.vault, "--keep", "1")
	a.restores(ofA)
	b.restores(ofB)
}

func TestASnapshotFromBeforeALossToDamagePushesOutNoBackup(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, false)
	a.add(20)
	snapshot := a.snapshot()
	logs, err := filepath.Glob(filepath.Join(a.Folder(0), config.DataDir, datadir.StoreDir, "*.log*"))
	a.must(err)
	for _, log := range logs {
		content, err := os.ReadFile(log)
		a.must(err)
		a.must(os.WriteFile(log, bytes.Replace(content, []byte(`"title":"x"`), []byte(`"title":"y"`), 1), 0o600))
	}
	if said := a.run("accept-loss"); !strings.Contains(said, "Set aside") {
		t.Fatalf("none of %v was damaged: %s", logs, said)
	}
	a.Up()
	a.add(3)
	a.Stop(0)
	latest := a.run("backup", "--into", a.vault)
	clustertest.MustRun(t, "backup", "--dir", snapshot, "--into", a.vault, "--keep", "1")
	a.restores(latest)
}

// The two histories part within one era, and no loss is accepted. The former machine has the higher numbers.
func TestABackupOfAReplacedMachinePushesOutNoBackup(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, early := newArchive(t, 1, false), t.TempDir()
	a.add(1)
	a.run("backup", "--to", early)
	a.add(20)
	former := a.snapshot()
	entries, err := os.ReadDir(a.Folder(0))
	a.must(err)
	for _, e := range entries {
		if name := e.Name(); name != config.KeyFile && name != "write.token" {
			a.must(os.RemoveAll(filepath.Join(a.Folder(0), name)))
		}
	}
	a.run("restore", "--from", early)
	a.Launch(0)
	a.says("vouch")
	a.run("vouch")
	a.Up()
	a.add(1)
	a.Stop(0)
	latest := a.run("backup", "--into", a.vault)
	clustertest.MustRun(t, "backup", "--dir", former, "--into", a.vault, "--keep", "1")
	a.restores(latest)
}
