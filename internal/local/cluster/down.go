package cluster

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/node/config"
)

const (
	// shutdownPatience is how long Down goes on waiting while no node stops.
	shutdownPatience = 15 * time.Second
	// reapPatience is short because a parent that never reaps leaves a stopped node listed for ever.
	reapPatience = 2 * time.Second
)

// Down stops those of the nodes that run on this machine, paused ones too, and
// returns how many there were. It kills a node that does not stop when asked.
func (c *Cluster) Down(nodes []Node) (stopped int, err error) {
	type process struct {
		dir string
		pid int
	}
	var all []process
	for _, n := range nodes {
		pid, problem := config.Running(c.NodeDir(n))
		if err = errors.Join(err, problem); pid != 0 {
			all = append(all, process{c.NodeDir(n), pid})
		}
	}
	left := slices.Clone(all)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, p := range left {
			_ = syscall.Kill(p.pid, signal) // a failure shows as a node left running
			_ = syscall.Kill(p.pid, syscall.SIGCONT)
		}
		left = dwindle(left, shutdownPatience, func(p process) bool {
			pid, _ := config.Running(p.dir)
			return pid != p.pid
		})
	}
	for _, p := range left {
		err = errors.Join(err, fmt.Errorf("process %d in %s does not stop", p.pid, p.dir))
	}
	stopped = len(all) - len(left)
	dwindle(all, reapPatience, func(p process) bool { return exited(p.pid) })
	return stopped, err
}

// dwindle removes items as they are done, until none is left or none has gone for as long as patience.
func dwindle[T any](items []T, patience time.Duration, done func(T) bool) []T {
	for progress := time.Now(); time.Since(progress) < patience; time.Sleep(pollInterval) {
		before := len(items)
		if items = slices.DeleteFunc(items, done); len(items) == 0 {
			break
		}
		if len(items) < before {
			progress = time.Now()
		}
	}
	return items
}
