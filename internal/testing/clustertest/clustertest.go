// Package clustertest runs real clusters for end-to-end tests: the real
// program, one process for each node, on free ports.
package clustertest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
)

// patience only ends a test that would otherwise hang.
const patience = 90 * time.Second

// build leaves the program in Go's build cache, so test packages share one
// link step and have nothing to remove.
var build = sync.OnceValues(func() (string, error) {
	if err := dependOnSources(); err != nil {
		return "", err
	}
	var complaints bytes.Buffer
	cmd := exec.Command("go", "run", "-exec", "echo", "tidewater/cmd/tidewater")
	cmd.Stderr = &complaints
	// The first run fills the cache from a temporary folder, and the second names the cached file.
	if err := cmd.Run(); err != nil {
		return "", errors.Join(err, errors.New(complaints.String()))
	}
	path, err := exec.Command(cmd.Path, cmd.Args[1:]...).Output()
	return strings.TrimSpace(string(path)), err
})

// dependOnSources lists the program's folders. `go test` sees that, and so does
// not reuse a cached result after a change to code that the test does not import.
func dependOnSources() error {
	mod, err := exec.Command("go", "env", "GOMOD").Output()
	for _, dir := range []string{"cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(filepath.Dir(string(mod)), dir),
			func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// Binary returns the path of the tidewater program, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatalf("build tidewater: %v", err)
	}
	return path
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs the tidewater program to its end.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	cmd := exec.Command(Binary(t), args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+t.TempDir()) // where a sync saves what it deletes
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// MustRun is Run for a command that must succeed, and returns its output.
func MustRun(t testing.TB, args ...string) string {
	t.Helper()
	r := Run(t, args...)
	if r.Code != 0 {
		t.Fatalf("tidewater %s: exit code %d\n%s%s", strings.Join(args, " "), r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

// WantFailure is Run for a command that must end with an exit code and a complaint.
func WantFailure(t *testing.T, code int, text string, args ...string) {
	t.Helper()
	if r := Run(t, args...); r.Code != code || !strings.Contains(r.Stderr, text) {
		t.Errorf("tidewater %s: got %+v, want code %d and %q", strings.Join(args, " "), r, code, text)
	}
}

// Cluster is a cluster that ends with its test. Its methods name nodes by their index in Nodes,
// and mirrors by the number that MirrorOf gives.
type Cluster struct {
	*cluster.Temporary
	t testing.TB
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
	temporary, err := cluster.NewTemporary(Binary(t), spec)
	if err != nil {
		t.Fatal(err)
	}
	return adopt(t, temporary)
}

func adopt(t testing.TB, temporary *cluster.Temporary) *Cluster {
	c := &Cluster{temporary, t}
	t.Cleanup(func() {
		if t.Failed() {
			c.showLogs()
		}
		c.check(temporary.Close())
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
	c.check(c.Temporary.Up(c.t.Context(), c.Launcher, c.Processes(), patience))
}

// Launch starts node i without waiting for it to be ready.
func (c *Cluster) Launch(i int) {
	c.t.Helper()
	_, err := c.Launcher.Start(c.Folder(i))
	c.check(err)
	Eventually(c.t, "the node claims its folder", func() bool { return c.pid(i) != 0 })
}

// Stop shuts node i down cleanly.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	_, err := c.Down([]cluster.Node{c.process(i)})
	c.check(err)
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

// Eventually polls until holds is true.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}
