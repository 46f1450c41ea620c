package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
)

// oneCommand is held by a linked command, which takes over the folder, the environment and the standard error of the process.
var oneCommand sync.Mutex

// runLinked runs a command in this process.
func (c Command) runLinked(t testing.TB) Result {
	t.Helper()
	if !oneCommand.TryLock() {
		needsProcesses(t, "a command beside another")
	}
	defer oneCommand.Unlock()
	stdout, printed := capture(t)
	stderr, complained := capture(t)
	if c.Merged {
		stderr = stdout
	}
	dir, err := os.Getwd()
	args, errOut := os.Args, os.Stderr
	Check(t, errors.Join(err, os.Setenv(stateVariable, c.State), os.Chdir(filepath.Clean(c.Dir))))
	os.Args, os.Stderr = append([]string{"tidewater"}, c.Args...), stderr
	defer func() {
		os.Args, os.Stderr = args, errOut
		Check(t, os.Chdir(dir))
	}()
	ctx, exit := context.WithCancel(context.Background())
	defer exit()
	defer time.Sleep(commandTime)
	code := linked(ctx, c.Args, stdout, stderr)
	return Result{printed(), complained(), code}
}

// capture returns a new file, and a function that removes it and returns its text.
func capture(t testing.TB) (_ *os.File, text func() string) {
	file, err := os.CreateTemp("", "output")
	Check(t, err)
	return file, func() string {
		written, err := os.ReadFile(file.Name())
		Check(t, errors.Join(err, file.Close(), os.Remove(file.Name())))
		return string(written)
	}
}

// commandTime passes after a linked command, so that no two run at the same instant.
const commandTime = 10 * time.Millisecond

// linkedServers runs the folders of a cluster in this process.
type linkedServers struct {
	*cluster.Cluster
	mu      sync.Mutex
	servers map[string]*server // by folder
}

// linkedClusters counts them, so that each has ports of its own.
var linkedClusters atomic.Int32

func newLinked(t testing.TB, spec cluster.Spec) *Cluster {
	const portsEach = 200
	spec.BasePort = cluster.DefaultBasePort + portsEach*int(linkedClusters.Add(1))
	made, err := cluster.Init(t.TempDir(), spec)
	Check(t, err)
	return adopt(t, &cluster.Temporary{Cluster: made}, &linkedServers{Cluster: made, servers: map[string]*server{}})
}

// server is one run of `tidewater serve`.
type server struct {
	stop  context.CancelFunc
	ended chan struct{}
}

func (s *server) running() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.ended:
		return false
	default:
		return true
	}
}

func (l *linkedServers) in(dir string) *server {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.servers[dir]
}

func (l *linkedServers) launch(dir string) error {
	log, err := os.OpenFile(filepath.Join(dir, config.LogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &server{stop, make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.servers[dir] = s
	go func() {
		defer close(s.ended)
		defer log.Close()
		defer stop()
		linked(ctx, []string{"serve", "--dir", dir}, log, log)
	}()
	return nil
}

func (l *linkedServers) up(ctx context.Context) error {
	for _, p := range l.Processes() {
		if dir := l.NodeDir(p); !l.in(dir).running() {
			if err := l.launch(dir); err != nil {
				return err
			}
		}
	}
	deadline := time.Now().Add(patience)
	for _, p := range l.Processes() {
		for p.URL != "" { // a mirror that has none is as ready as its node says
			why := client.Client{URL: p.URL}.Ready(ctx)
			if why == nil {
				break
			}
			if !l.in(l.NodeDir(p)).running() || time.Now().After(deadline) {
				return fmt.Errorf("%s is not ready: %w", p.Archive, why)
			}
			time.Sleep(pollTime)
		}
	}
	return nil
}

func (l *linkedServers) down(processes []cluster.Node) error {
	stopping := map[string]*server{}
	for _, p := range processes {
		if s := l.in(l.NodeDir(p)); s != nil {
			s.stop()
			stopping[p.Archive] = s
		}
	}
	for archive, s := range stopping {
		select {
		case <-s.ended:
		case <-time.After(patience):
			return fmt.Errorf("%s does not stop", archive)
		}
	}
	return nil
}

func (l *linkedServers) close() error { return l.down(l.Processes()) }
