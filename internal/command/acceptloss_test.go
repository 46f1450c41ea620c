package command

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/salvage"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/testing/clustertest"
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
	old := clustertest.CopyOfFolder(t, mirrorData)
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

// The command is stopped the moment that its new catalogue is in place, when the node's records first differ from its mirror's.
func TestAKilledAcceptLossNeverLetsNodeAndMirrorAnswerDifferently(t *testing.T) {
	t.Parallel()
	const records = 6000
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	l.write("r", records)
	last := []byte(`{"type":"Feature","id":"r0","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`)
	token := clustertest.Write(t, c.Nodes[0], last) // without which a count may be from before the writes
	c.Stop(0)
	c.Stop(c.MirrorOf(0))
	segments, err := filepath.Glob(filepath.Join(dir, config.DataDir, datadir.StoreDir, "*.seg"))
	check(t, err)
	segment, err := os.ReadFile(segments[0])
	check(t, err)
	clear(segment[10*4096:][:10*4096])
	check(t, os.WriteFile(segments[0], segment, 0o600))

	catalogue := filepath.Join(dir, config.DataDir, datadir.StoreDir, "catalogue")
	before, err := os.ReadFile(catalogue)
	check(t, err)
	var command sync.WaitGroup
	command.Go(func() {
		_, err := salvage.AcceptLoss(vfs.OS(dir), watchedFS{dataOf(dir), func() {
			if now, _ := os.ReadFile(catalogue); !bytes.Equal(now, before) {
				runtime.Goexit()
			}
		}}, shelf.Access{}, rand.Reader)
		t.Errorf("the command came to its end: %v", err)
	})
	command.Wait()
	if out := clustertest.Run(t, "export", "--dir", clustertest.CopyOfFolder(t, dir), "--format", "ndjson").Stdout; out == "" || strings.Count(out, "\n") >= records {
		t.Fatalf("%d records are left", strings.Count(out, "\n"))
	}

	c.Launch(c.MirrorOf(0))
	c.Launch(0)
	l.waitsFor("different histories")
	for range 50 {
		page, err := client.Client{URL: c.Nodes[1].URL}.Search(t.Context(), client.Search{Count: true, Limit: 1, MinCoverage: 1, After: []string{token}})
		if check(t, err); page.Refusal == "" && *page.Matched != records {
			t.Fatalf("a complete count is %d: %+v", *page.Matched, page.Coverage)
		}
	}
}
