package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater/internal/node/client"
	"tidewater/internal/testing/cluster/clustertest"
)

func TestAnArchiveThatChangesAllianceIsMissingUntilItStarts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	mover, idle, former := newOutsider(t, "mover"), newOutsider(t, "idle"), filepath.Join(t.TempDir(), "former")
	clustertest.MustRun(t, "steward", "init", "--dir", former)
	clustertest.MustRun(t, "steward", "found", "--dir", former, "--name", "Former", mover.card())
	copyRoster(t, former, mover.dir)
	stop := serveFolder(t, mover.dir)
	mover.write("r", 1)
	stop()
	for _, newcomer := range []outsider{mover, idle} {
		clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, newcomer.card(), "--url", c.Nodes[0].URL)
	}

	var missing []string
	clustertest.Eventually(t, "the newcomer that has never run is ruled out", func() bool {
		page, err := client.Client{URL: c.Nodes[0].URL}.Search(t.Context(), client.Search{})
		check(t, err)
		missing = nil
		for _, m := range page.Coverage.Missing {
			missing = append(missing, m.Archive)
		}
		return !slices.Contains(missing, "idle")
	})
	if !slices.Contains(missing, "mover") {
		t.Error("the archive that brings records counts as empty")
	}

	copyRoster(t, c.Dir, mover.dir)
	check(t, os.RemoveAll(filepath.Join(mover.dir, "roster")))
	serveFolder(t, mover.dir)
	clustertest.Eventually(t, "the mover is ready", func() bool { return mover.node.Ready(t.Context()) == nil })
	mover.verify("joining")
}
