package emulator

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/links"
)

// Hosts returns the hosts to give `cluster init`, so that each node and mirror is on its own machine of a world.
func Hosts(members int) []string {
	hosts := make([]string, 2*members)
	for i := range hosts {
		hosts[i] = links.Addr(i).String()
	}
	return hosts
}

// Cluster is a cluster whose processes run behind an emulator.
type Cluster struct {
	*Emulator
	// Processes has the node or mirror of each machine that has one.
	Processes map[int]cluster.Node

	cluster  *cluster.Cluster
	launcher cluster.Launcher
}

// StartCluster starts the nodes and mirrors of a cluster that was made with Hosts. It does not wait for them to be ready.
func StartCluster(ctx context.Context, w *links.World, c *cluster.Cluster, program string) (_ *Cluster, err error) {
	running := &Cluster{Processes: map[int]cluster.Node{}, cluster: c, launcher: cluster.Launcher{Binary: program, Neighbours: len(c.Processes())}}
	var machines []int
	for _, n := range c.Processes() {
		addr, _ := netip.ParseAddrPort(n.PeerAddr) // any other text leads to no machine
		machine, ok := w.At(addr.Addr())
		if _, taken := running.Processes[machine]; !ok || taken {
			return nil, fmt.Errorf("%s, at %s, has no machine of its own: let the emulator lay out a new folder, with this release's program if it is to have mirrors", n.Archive, n.PeerAddr)
		}
		if pid, err := config.Running(c.NodeDir(n)); pid != 0 || err != nil {
			return nil, errors.Join(fmt.Errorf("%s may be running already", n.Archive), err)
		}
		running.Processes[machine], machines = n, append(machines, machine)
	}
	if running.Emulator, err = New(w, machines); err != nil {
		return nil, err
	}
	for _, machine := range machines {
		err = errors.Join(err, running.Start(machine))
	}
	for i := 0; i < len(machines) && err == nil; i++ {
		err = running.awaitClaim(ctx, running.Processes[machines[i]])
	}
	if err != nil {
		return nil, errors.Join(err, running.Close())
	}
	return running, nil
}

// Start starts the process of a machine on which none runs.
func (c *Cluster) Start(machine int) error {
	return c.Within(machine, func() error {
		pid, err := c.launcher.Start(c.cluster.NodeDir(c.Processes[machine]))
		if err != nil {
			return err
		}
		process, err := os.FindProcess(pid)
		if err == nil {
			c.Freeze(machine, process)
		}
		return err
	})
}

// awaitClaim waits until a process has claimed its folder. Until then `cluster up` would start another, and `cluster down` miss it.
func (c *Cluster) awaitClaim(ctx context.Context, n cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for clock.Sleep(ctx, time.Millisecond) {
		if pid, err := config.Running(c.cluster.NodeDir(n)); pid != 0 || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has not started; its folder has a log: %w", n.Archive, ctx.Err())
}

// Close stops the processes, and then the emulator.
func (c *Cluster) Close() error {
	_, err := c.cluster.Down(c.cluster.Processes())
	return errors.Join(err, c.Emulator.Close())
}
