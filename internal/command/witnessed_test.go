package command

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAnOldFolderUndoesNothingAmongThreeMembers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l, old := newLedger(t, c.Nodes[0]), filepath.Join(t.TempDir(), "old")
	l.write("kept", 2)
	c.Pause(0)
	check(t, os.CopyFS(old, os.DirFS(c.Folder(0))))
	c.Resume(0)

	c.Kill(1)
	l.delete("kept0")
	c.Kill(2)
	if err, status := l.tryWrite("lost", 1), l.item(http.MethodDelete, "kept1"); err == nil || status != http.StatusServiceUnavailable {
		t.Fatalf("with both partners off, a write gave %v and a delete %d", err, status)
	}
	c.Kill(0)
	check(t, os.RemoveAll(c.Folder(0)))
	check(t, os.Rename(old, c.Folder(0)))
	for i := range c.Nodes {
		c.Launch(i)
	}
	l.waitsFor("accept-loss")
}

func TestAnOperatorVouchesForADiskThatPartnersCannotConfirm(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	l := newLedger(t, c.Nodes[0])
	l.write("before", 1)
	c.Stop(2)
	c.Stop(0)
	wantFailure(t, exitFailure, "not running", "vouch", "--dir", c.Folder(0))
	c.Launch(0)
	l.waitsFor("not heard yet: a0002.")
	if said := clustertest.Run(t, "status", "--url", c.Nodes[0].URL).Stderr; !strings.Contains(said, "tidewater vouch --dir") {
		t.Fatalf("status says %q", said)
	}
	clustertest.MustRun(t, "vouch", "--dir", c.Folder(0))
	l.write("after", 1)
	l.verify("vouching")
}
