package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/sockets"
	"tidewater/internal/base/tuning"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/shelf/shelver"
)

// Launcher says how nodes are started.
type Launcher struct {
	// Binary is the tidewater program.
	Binary string
	// Neighbours is the number of nodes that share this machine.
	Neighbours int
	// Janitor, if set, ends the nodes along with this process. Otherwise they outlive it,
	// in its session.
	Janitor *Janitor
	// Detached says that this process has a session to itself, where no terminal's signals reach the nodes.
	Detached bool
}

const (
	// crowd is the number of nodes on one machine beyond which their garbage collections are staggered,
	// and they aim at crowdMiB of memory each, if the machine has that much.
	crowd    = 256
	crowdMiB = 76
	// Among up to fewPerCore processes for each core, a head or a shelf gets two threads at least, since its archive is large.
	fewPerCore = 5
)

// Start runs a node in the background with its output in its log file, and
// returns its process id without waiting for it to be ready.
func (l Launcher) Start(dir string) (pid int, err error) {
	if err := AwaitFreePorts(dir); err != nil {
		return 0, err
	}
	log, err := os.OpenFile(filepath.Join(dir, config.LogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.Command(l.Binary, "serve", "--dir", dir)
	cmd.Stdout, cmd.Stderr = log, log
	// Idle threads spin, so nodes that share cores get few. A GOMAXPROCS in our
	// own environment comes later in the list, and so wins.
	cores := runtime.GOMAXPROCS(0)
	procs := min(max(2*cores/max(l.Neighbours, 1), 1), cores)
	if l.Neighbours <= fewPerCore*cores && isShelved(dir) {
		procs = min(max(procs, 2), cores)
	}
	cmd.Env = []string{fmt.Sprint("GOMAXPROCS=", procs)}
	if l.Neighbours > crowd {
		// Such nodes' heaps are alike and fill with the same gossip, so they would all collect at once.
		cmd.Env = append(cmd.Env, fmt.Sprint("GOGC=", 50+rand.N(50)))
		// With cold caches, sampling allocations as often as Go does takes a 200th of their CPU.
		cmd.Env = append(cmd.Env, fmt.Sprint("GODEBUG=memprofilerate=", 8<<20), tuning.CrowdSetting)
		mib := memoryShare(memory.Physical(), l.Neighbours)
		if cmd.Args = append(cmd.Args, fmt.Sprint("--memory-mib=", mib)); mib < crowdMiB {
			cmd.Env = append(cmd.Env, tuning.ScantSetting)
		}
	}
	if tuning.Wanted() {
		cmd.Env = append(cmd.Env, tuning.Setting)
	}
	cmd.Env = append(cmd.Env, os.Environ()...)
	switch {
	case l.Janitor != nil:
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: l.Janitor.cmd.Process.Pid}
	case l.Detached && procs == 1 && tuning.Wanted(): // the leader of a process group could not leave its session
		cmd.Env = append(cmd.Env, tuning.ShareSetting(float64(cores)/float64(max(l.Neighbours, 1))))
	default:
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	}
	forking.Lock()
	defer forking.Unlock()
	if procs == 1 && tuning.Wanted() {
		defer scheduleAsCrowd()()
	}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	pid = cmd.Process.Pid
	return pid, cmd.Process.Release()
}

// memoryShare returns the MiB at which each node of a crowd aims. The rest of the machine's bytes are for the kernel's sockets and the files.
func memoryShare(machine int64, nodes int) int64 {
	return min(max(machine*2/3/int64(nodes)>>20, 1), crowdMiB)
}

// isShelved reports whether a folder is that of a head or a shelf.
func isShelved(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, shelver.SettingsFile))
	return err == nil || config.IsShelf(dir)
}

// AwaitFreePorts keeps another program's port from passing for a ready node.
// It waits a little, since a killed node's ports outlast its lock.
func AwaitFreePorts(dir string) error {
	addrs, err := listens(dir)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(time.Second)
	for _, addr := range addrs {
		for err = tryListen(addr); err != nil; err = tryListen(addr) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%w: stop what uses it, or make the cluster with another --base-port", err)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}

// forking keeps a trial listener out of a new process, which would hold its port until exec.
var forking sync.RWMutex

func tryListen(addr string) error {
	forking.RLock()
	defer forking.RUnlock()
	ln, err := sockets.Listen(addr)
	if err != nil {
		return err
	}
	// A process that other code starts meanwhile has a copy. On Linux a shutdown frees the port for that too.
	if tcp, ok := ln.(*net.TCPListener); ok {
		raw, _ := tcp.SyscallConn() // it fails only for a nil listener
		err = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RD) })
	}
	return errors.Join(err, ln.Close())
}

// exited reports whether a process has ended, and reaps it if it is our child.
// Polling spares the thread that waiting for each of 1,000 children would take.
func exited(pid int) bool {
	if reaped, err := syscall.Wait4(pid, nil, syscall.WNOHANG, nil); err == nil {
		return reaped == pid
	}
	return syscall.Kill(pid, 0) != nil
}

// lastLogLine returns the last thing that a node said.
func lastLogLine(dir string) string {
	log, err := os.ReadFile(filepath.Join(dir, config.LogFile))
	if err != nil {
		return err.Error()
	}
	log = bytes.TrimSpace(log)
	return string(log[bytes.LastIndexByte(log, '\n')+1:])
}
