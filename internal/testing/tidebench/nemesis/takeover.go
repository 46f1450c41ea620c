package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/history"
)

// MinTakeOverNodes is the smallest alliance in which two mirrors can take over at once.
const MinTakeOverNodes = 7

const (
	// outage outlasts the time in which deletes must resume, and rest the time for which a node that is back is no witness.
	outage = 17 * time.Second
	rest   = 14 * time.Second
)

// takeOverRound takes one machine each from four archives. Two rounds kill, pause, cut off and destroy both a node and
// a mirror. In each third one, two archives lose the only disk with their latest writes, and one the link between its machines.
func (n *nemesis) takeOverRound(ctx context.Context, dice *rand.Rand, round int) error {
	var nodes, mirrors []cluster.Node
	for _, i := range dice.Perm(len(n.Nodes)) {
		nodes, mirrors = append(nodes, n.Nodes[i]), append(mirrors, mirrorOf(n.Nodes[i]))
	}
	faults := []fault{n.loseAlone(nodes[0], mirrors[0]), n.loseAlone(mirrors[1], nodes[1])}
	length := outage / 3
	if n.Partitions {
		faults = append(faults, n.cut(nodes[2], mirrors[2:3]))
	}
	if round%3 < 2 {
		how := [][2]string{{"killed", "cut off"}, {"paused", "destroyed"}}[round%3]
		faults, length = []fault{n.lose(nodes[0], how[0]), n.lose(nodes[1], how[1]), n.lose(mirrors[2], how[0]), n.lose(mirrors[3], how[1])}, outage
	}
	if round == 0 {
		clock.Sleep(ctx, rest/2)
	}
	err := n.holdAll(ctx, faults, length)
	if round%3 < 2 || round+1 < n.Rounds { // the gaps after a return are timed too
		clock.Sleep(ctx, rest)
	}
	return err
}

// lose takes a machine away, and notes that its archive must go on without it.
func (n *nemesis) lose(machine cluster.Node, how string) fault {
	f := n.crash([]cluster.Node{machine})
	switch {
	case how == "paused":
		f = n.pause([]cluster.Node{machine})
	case how == "destroyed":
		f = n.destroy(machine)
	case how == "cut off" && n.Partitions:
		f = n.cut(machine, slices.DeleteFunc(n.Processes(), func(other cluster.Node) bool { return other.Dir == machine.Dir }))
	default:
		how = "killed"
	}
	return func(hold func()) error {
		return f(func() {
			n.note(history.Fault{Kind: history.Lost, Detail: how}, machine)
			hold()
			n.note(history.Fault{Kind: history.Back}, machine)
		})
	}
}

// destroy kills a machine, and starts a new folder in its place that has only its key and settings.
func (n *nemesis) destroy(machine cluster.Node) fault {
	return func(hold func()) error {
		return n.whileDead(func() error {
			dir := n.NodeDir(machine)
			err := errors.Join(os.Rename(dir, dir+".lost"), os.Mkdir(dir, 0o700))
			for _, name := range []string{config.SettingsFile, config.KeyFile, config.WriteTokenFile, config.RosterFile, config.MirrorSettingsFile, config.MirrorKeyFile} {
				if saved, absent := os.ReadFile(filepath.Join(dir+".lost", name)); absent == nil {
					err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), saved, 0o600))
				}
			}
			err = errors.Join(err, os.Rename(filepath.Join(dir+".lost", config.LogFile), filepath.Join(dir, config.LogFile)), os.RemoveAll(dir+".lost"))
			n.note(history.Fault{Kind: history.OldDisk, Detail: machine.Dir}, machine)
			hold()
			return err
		}, machine)
	}
}

// loseAlone has one machine take writes without the other, and destroys it before the other comes back.
func (n *nemesis) loseAlone(alone, other cluster.Node) fault {
	return func(hold func()) error {
		if err := n.halt(syscall.SIGKILL, other); err != nil {
			return err
		}
		hold()
		var starting error
		destroying := n.destroy(alone)(func() {
			starting = n.start(other)
			hold()
		})
		return errors.Join(destroying, starting)
	}
}
