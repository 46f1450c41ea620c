package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/testing/clustertest"
)

// The end-to-end tests build the program without the race detector. This one has real sockets and disks in its own process.
func TestAMirrorAnswersForItsNodeAndThenRestoresIt(t *testing.T) {
	t.Parallel()
	ports, err := cluster.ReservePorts(12, 0)
	must(t, err)
	t.Cleanup(ports.Release)
	c, err := cluster.Init(t.TempDir(), cluster.Spec{Nodes: 3, Mirrors: true, BasePort: ports.Base})
	must(t, err)
	for _, m := range c.Mirrors("") {
		cfg, err := config.LoadMirror(c.NodeDir(m))
		must(t, err)
		mirror, err := OpenMirror(c.NodeDir(m), cfg, &config.Config{Dir: c.NodeDir(m), OfMirror: true}, cannotMend, logOf(t, m.Archive))
		must(t, err)
		inBackground(t, func(ctx context.Context) error { return mirror.Run(ctx, func(uint64) {}) })
	}
	nodes, stops := make([]*Node, len(c.Nodes)), make([]func(), len(c.Nodes))
	for i, n := range c.Nodes {
		nodes[i], stops[i] = startInFolder(t, c.NodeDir(n))
	}
	for _, n := range nodes {
		clustertest.Eventually(t, "a node is ready", func() bool { return n.Ready() == nil })
	}
	dir := c.NodeDir(c.Nodes[0])
	cfg, err := config.Load(dir)
	must(t, err)
	if _, err := Open(dir, cfg, logOf(t, "a copy")); err == nil || !strings.Contains(err.Error(), "running") {
		t.Fatalf("a second process with the node's key gave %v", err)
	}

	var token planner.Token
	clustertest.Eventually(t, "the write is acknowledged", func() bool {
		token, err = write(t.Context(), nodes[0], put("dune", "a", "b"))
		return err == nil
	})
	found := func(at *Node) func() bool {
		return func() bool {
			r := at.Search(t.Context(), searchFor("dune", token))
			if r.Coverage.Status == coverage.Complete && !slices.Equal(idsOf(r), []string{"a", "b"}) {
				t.Fatalf("a complete answer has %v", idsOf(r))
			}
			return r.Coverage.Status == coverage.Complete
		}
	}
	clustertest.Eventually(t, "the mirror is named", func() bool { m := nodes[1].Members()[0].Mirror; return m != nil && m.Named })
	stops[0]()
	clustertest.Eventually(t, "the mirror answers", found(nodes[1]))

	must(t, os.RemoveAll(filepath.Join(dir, config.DataDir)))
	restored, _ := startInFolder(t, dir)
	clustertest.Eventually(t, "the restored node is ready", func() bool { return restored.Ready() == nil })
	if clustertest.Eventually(t, "it answers", found(restored)); restored.member.Store.Seq() < token.Seq {
		t.Errorf("the restored node has write %d of %d", restored.member.Store.Seq(), token.Seq)
	}
}

// startInFolder starts a node that has a mirror, as `tidewater serve` does.
func startInFolder(t *testing.T, dir string) (_ *Node, stop func()) {
	cfg, err := config.Load(dir)
	must(t, err)
	log := logOf(t, cfg.Archive)
	n, err := NewProcess(dir, cfg, cannotMend, log).Start(t.Context())
	must(t, err)
	return n, inBackground(t, func(ctx context.Context) error { return errors.Join(n.Run(ctx), n.Close()) })
}

// inBackground calls run until stop is called or the test ends.
func inBackground(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func cannotMend() bool { return false }

func logOf(t *testing.T, who string) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), nil)).With("who", who)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
