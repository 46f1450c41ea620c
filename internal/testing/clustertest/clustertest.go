// Package clustertest runs clusters for end-to-end tests: the real program, one process for each node, on free ports.
// A test that begins with RanVirtually gets the same program linked into its own process, under a virtual clock.
package clustertest

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
)

const (
	// patience only ends a test that would otherwise hang.
	patience = 90 * time.Second
	pollTime = 20 * time.Millisecond
)

// servers runs the nodes, mirrors and shelves of a cluster.
type servers interface {
	launch(dir string) error
	up(context.Context) error
	down([]cluster.Node) error
	close() error
}

// realServers gives each a process.
type realServers struct{ *cluster.Temporary }

func (r realServers) up(ctx context.Context) error {
	return r.Up(ctx, r.Launcher, r.Processes(), patience)
}
func (r realServers) close() error { return r.Close() }

func (r realServers) launch(dir string) error {
	_, err := r.Launcher.Start(dir)
	return err
}

func (r realServers) down(processes []cluster.Node) error {
	_, err := r.Down(processes)
	return err
}

// Cluster is a cluster that ends with its test. Its methods name nodes by their index in Nodes,
// and mirrors by the number that MirrorOf gives.
type Cluster struct {
	*cluster.Temporary
	servers servers
	t       testing.TB
}

// Start runs a cluster of n nodes, and returns when all are ready.
func Start(t testing.TB, n int) *Cluster {
	t.Helper()
	c := New(t, cluster.Spec{Nodes: n})
	c.Up()
	return c
}

// New writes a cluster without starting it.
func New(t testing.TB, spec cluster.Spec) *Cluster {
	t.Helper()
	if linked != nil {
		return newLinked(t, spec)
	}
	temporary, err := cluster.NewTemporary(Binary(t), spec)
	Check(t, err)
	return adopt(t, temporary, realServers{temporary})
}

func adopt(t testing.TB, temporary *cluster.Temporary, servers servers) *Cluster {
	c := &Cluster{temporary, servers, t}
	t.Cleanup(func() {
		if t.Failed() {
			c.showLogs()
		}
		c.check(servers.close())
	})
	return c
}

// MirrorOf returns the number of node i's mirror, in a cluster whose nodes all have one.
func (c *Cluster) MirrorOf(i int) int { return len(c.Nodes) + i }

func (c *Cluster) process(i int) cluster.Node {
	if i < len(c.Nodes) {
		return c.Nodes[i]
	}
	return c.Mirrors("")[i-len(c.Nodes)]
}

// Folder returns the path of node i's folder.
func (c *Cluster) Folder(i int) string { return c.NodeDir(c.process(i)) }

// Up starts every node that is not running, and waits until all are ready.
func (c *Cluster) Up() {
	c.t.Helper()
	c.check(c.servers.up(c.t.Context()))
}

// Launch starts node i without waiting for it to be ready.
func (c *Cluster) Launch(i int) {
	c.t.Helper()
	c.LaunchProcess(c.process(i))
	Eventually(c.t, "the node claims its folder", func() bool { return c.pid(i) != 0 })
}

// LaunchProcess starts a node, a mirror or a shelf, and waits for nothing.
func (c *Cluster) LaunchProcess(p cluster.Node) {
	c.t.Helper()
	c.check(c.servers.launch(c.NodeDir(p)))
}

// Stop shuts node i down cleanly.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	c.StopProcesses(c.process(i))
}

// StopProcesses shuts nodes, mirrors or shelves down cleanly, all at once.
func (c *Cluster) StopProcesses(processes ...cluster.Node) {
	c.t.Helper()
	c.check(c.servers.down(processes))
}

// Kill ends node i as a crash would, and waits until it is gone.
func (c *Cluster) Kill(i int) {
	c.t.Helper()
	_, err := syscall.Wait4(c.signal(i, syscall.SIGKILL), nil, 0, nil)
	c.check(err)
}

// Pause freezes node i, and waits until it is frozen.
func (c *Cluster) Pause(i int) {
	c.t.Helper()
	_, err := syscall.Wait4(c.signal(i, syscall.SIGSTOP), nil, syscall.WUNTRACED, nil)
	c.check(err)
}

// Resume wakes node i.
func (c *Cluster) Resume(i int) {
	c.t.Helper()
	c.signal(i, syscall.SIGCONT)
}

func (c *Cluster) signal(i int, signal syscall.Signal) (pid int) {
	c.t.Helper()
	needsProcesses(c.t, "a signal")
	if pid = c.pid(i); pid == 0 {
		c.t.Fatalf("%s is not running", c.process(i).Archive)
	}
	c.check(syscall.Kill(pid, signal))
	return pid
}

func (c *Cluster) pid(i int) int {
	c.t.Helper()
	pid, err := config.Running(c.Folder(i))
	c.check(err)
	return pid
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	Check(c.t, err)
}

// Check ends a test at an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *Cluster) showLogs() {
	const most, shown = 10, 2000
	processes := c.Processes()
	for _, p := range processes[:min(len(processes), most)] {
		log, _ := os.ReadFile(filepath.Join(c.NodeDir(p), config.LogFile))
		from := max(len(log)-shown, 0)
		if at := crash.FindIndex(log); at != nil {
			from = max(at[0]-shown, 0)
		}
		c.t.Logf("log of %s:\n%s", filepath.Base(c.NodeDir(p)), log[from:min(from+3*shown, len(log))])
	}
}

// crash matches the first line that Go writes when a program crashes.
var crash = regexp.MustCompile(`(?m)^(panic|fatal error|runtime|SIG[A-Z]+): `)

// Eventually polls until holds is true. After a poll that took long, as one that starts a process does, it rests for twice as long.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	const longestRest = 200 * time.Millisecond
	deadline := time.Now().Add(patience)
	for began := time.Now(); !holds(); began = time.Now() {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
		time.Sleep(min(max(2*time.Since(began), pollTime), longestRest))
	}
}
