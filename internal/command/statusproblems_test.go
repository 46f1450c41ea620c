package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestStatusSaysWhyAnotherMemberIsNotReady(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 5)
	newLedger(t, c.Nodes[1]).write("r", 1)
	says := func(text string) {
		clustertest.Eventually(t, text, func() bool { return strings.Contains(ownerOf(t, c, 0).run("status").Stdout, text) })
	}
	c.Stop(1)
	says("a0001: there is no link")
	check(t, os.RemoveAll(filepath.Join(c.Folder(1), config.DataDir)))
	c.Launch(1)
	says(`a0001: it is not ready, and says "the data folder is empty`)
}

func TestTheMetricsShowABackup(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	const name = "\ntidewater_last_backup_timestamp_seconds "
	before := clustertest.TextAt(c.Nodes[0].URL + "/metrics")
	clustertest.MustRun(t, "backup", "--dir", c.Folder(0), "--to", t.TempDir())
	if after := clustertest.TextAt(c.Nodes[0].URL + "/metrics"); !strings.Contains(before, name+"0") || strings.Contains(after, name+"0") {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}
