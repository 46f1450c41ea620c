package command

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

var check, wantFailure = clustertest.Check, clustertest.WantFailure

func runningIn(t *testing.T, dir string) int {
	t.Helper()
	pid, err := config.Running(dir)
	check(t, err)
	return pid
}

func TestClusterUpStartsOnlyWhatIsNotRunning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	first := runningIn(t, c.Folder(0))
	wantFailure(t, exitFailure, "already running", "serve", "--dir", c.Folder(0))
	wantFailure(t, exitFailure, "already running", "accept-loss", "--dir", c.Folder(0))
	c.Kill(1)
	clustertest.MustRun(t, "cluster", "up", "--dir", c.Dir)
	for i := range c.Nodes {
		pid := runningIn(t, c.Folder(i))
		file, err := os.ReadFile(filepath.Join(c.Folder(i), config.PidFile))
		if err != nil || string(file) != fmt.Sprintln(pid) || i == 0 && pid != first {
			t.Errorf("node %d runs as %d with the pid file %q: %v", i, pid, file, err)
		}
	}

	c.Pause(2)
	wantFailure(t, exitFailure, "a0002: no reply", "cluster", "up", "--dir", c.Dir, "--wait", "0s")
	if out := clustertest.MustRun(t, "cluster", "down", "--dir", c.Dir); !strings.Contains(out, "3 nodes") || runningIn(t, c.Folder(2)) != 0 {
		t.Errorf("down with a paused node: %s", out)
	}
}

func TestACopiedClusterIgnoresItsStalePid(t *testing.T) {
	t.Parallel()
	bystander := exec.Command("sleep", "600")
	check(t, bystander.Start())
	defer func() { _ = bystander.Process.Kill() }()
	c := clustertest.New(t, cluster.Spec{Nodes: 1})
	check(t, os.WriteFile(filepath.Join(c.Folder(0), config.PidFile), fmt.Appendln(nil, bystander.Process.Pid), 0o600))
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(c.Dir)))

	defer clustertest.Run(t, "cluster", "down", "--dir", copied)
	clustertest.MustRun(t, "cluster", "down", "--dir", copied)
	clustertest.MustRun(t, "cluster", "up", "--dir", copied)
	check(t, bystander.Process.Kill())
	if err := bystander.Wait(); err.Error() != "signal: killed" {
		t.Errorf("the process named by the stale pid file ended with: %v", err)
	}
	wantFailure(t, exitFailure, "address already in use", "cluster", "up", "--dir", c.Dir)
}

func TestNodesAreDealtToHosts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clustertest.MustRun(t, "cluster", "init", "--dir", dir, "--nodes", "3", "--hosts", "one.invalid,two.invalid")
	c, err := cluster.Load(dir)
	check(t, err)
	nodes, err := c.On("one.invalid")
	check(t, err)
	if len(nodes) != 2 || nodes[1].URL != "http://one.invalid:10004" || nodes[1].PeerAddr != "one.invalid:10005" {
		t.Fatalf("nodes of the first host: %+v", nodes)
	}
	cfg, err := config.Load(c.NodeDir(nodes[1]))
	check(t, err)
	if host, _, _ := net.SplitHostPort(cfg.PeerListen); host != "" || cfg.WriteToken != nodes[1].Token {
		t.Errorf("the node listens on %q", cfg.PeerListen)
	}
	wantFailure(t, exitFailure, "no node is on", "cluster", "up", "--dir", dir, "--host", "three.invalid")
	wantFailure(t, exitFailure, "already holds", "cluster", "init", "--dir", dir, "--nodes", "3")
	wantFailure(t, exitUsage, "without a port", "cluster", "init", "--dir", t.TempDir(), "--nodes", "3", "--hosts", "one.invalid:80")
	wantFailure(t, exitUsage, `"nodes" not set`, "cluster", "init", "--dir", dir)
	wantFailure(t, exitUsage, "unknown command", "cluster", "start")
}
