package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/node/client"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/cluster"
	"tidewater/internal/testing/cluster/clustertest"
)

func TestAWipedNodeWaitsForAcceptLoss(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	node := client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}
	writes := func() bool {
		_, err := node.Bulk(t.Context(), "a0000", []byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
		return err == nil
	}
	clustertest.Eventually(t, "a write is acknowledged", writes)
	c.Kill(0)
	check(t, os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir)))
	c.Launch(0)
	clustertest.Eventually(t, "the node says what to do", func() bool {
		err := node.Ready(t.Context())
		if err == nil {
			t.Fatal("a wiped node is ready")
		}
		return strings.Contains(err.Error(), "accept-loss")
	})
	wantFailure(t, exitFailure, "accept-loss", "cluster", "up", "--dir", c.Dir, "--wait", "1h")
	c.Stop(0)
	clustertest.MustRun(t, "accept-loss", "--dir", c.Folder(0))
	c.Up()
	clustertest.Eventually(t, "a write is acknowledged again", writes)
	awaitLog(t, c, 0, "accept-loss took effect", 1)
	if log := logOf(t, c, 0); !strings.Contains(log, "last_write_held=0 ") || strings.Contains(log, "writes_lost=0") {
		t.Error("the log does not say what was lost")
	}
}

func TestAcceptLossDoesNotCoverDataThatComesFromTheMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, mirrorData := newLedger(t, c.Nodes[0]), filepath.Join(c.Folder(c.MirrorOf(0)), config.DataDir)
	l.write("early", 1)
	c.Pause(c.MirrorOf(0))
	old := copyOfFolder(t, mirrorData)
	c.Resume(c.MirrorOf(0))
	l.write("late", 1)
	c.Stop(0)
	c.Stop(c.MirrorOf(0))
	clustertest.MustRun(t, "accept-loss", "--dir", c.Folder(0))
	check(t, errors.Join(os.RemoveAll(mirrorData), os.CopyFS(mirrorData, os.DirFS(old)), os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir))))
	c.Launch(c.MirrorOf(0))
	c.Launch(0)
	l.waitsFor("accept-loss")
}
