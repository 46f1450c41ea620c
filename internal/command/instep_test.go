package command

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestOnlyAMachineWithEveryWriteIsBackedUpOrPurged(t *testing.T) {
	t.Parallel()
	c, l := startPairs(t, func(*config.Settings) {})
	node, mirror := c.Folder(0), c.Folder(c.MirrorOf(0))
	backUp := func(dir string) []string {
		return []string{"backup", "--dir", dir, "--to", filepath.Join(t.TempDir(), "backup")}
	}
	refused := func(args ...string) {
		t.Helper()
		if got := clustertest.Run(t, args...); got.Stdout != "" || !strings.Contains(got.Stderr, "other machine") {
			t.Errorf("%v of a node that lacks a write: %+v", args[0], got)
		}
	}
	l.write("before", 1)
	clustertest.MustRun(t, backUp(node)...)
	clustertest.MustRun(t, "purge", "--dir", node)

	c.Kill(0)
	l.write("after", 1)
	refused(backUp(node)...)
	refused("purge", "--dir", node)
	clustertest.MustRun(t, append(backUp(node), "--allow-stale")...)
	clustertest.MustRun(t, backUp(mirror)...)
}
