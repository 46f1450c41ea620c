package nemesis

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/history"
)

// patience bounds the wait for a node to start, or to become ready once nothing hinders it.
const patience = 90 * time.Second

func (n *nemesis) pid(node cluster.Node) (int, error) {
	pid, err := config.Running(n.NodeDir(node))
	if err == nil && pid == 0 {
		err = fmt.Errorf("%s has exited by itself", node.Dir)
	}
	return pid, err
}

// halt sends a signal that ends or freezes the nodes, and returns once it has taken effect.
func (n *nemesis) halt(signal syscall.Signal, nodes ...cluster.Node) error {
	var pids []int
	for _, node := range nodes {
		pid, err := n.pid(node)
		if err != nil {
			return err
		}
		pids = append(pids, pid)
	}
	down := history.Fault{Kind: history.Down, Detail: signal.String()}
	if signal == syscall.SIGKILL {
		down.Killed = n.log.Now()
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, signal); err != nil {
			return err
		}
	}
	for _, pid := range pids {
		if _, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil); err != nil {
			return err
		}
	}
	n.note(down, nodes...)
	return nil
}

func (n *nemesis) resume(nodes ...cluster.Node) error {
	n.note(history.Fault{Kind: history.Up}, nodes...)
	for _, node := range nodes {
		pid, err := n.pid(node)
		if err != nil {
			return err
		}
		if err := syscall.Kill(pid, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return nil
}

// start returns once the nodes run, ready or not.
func (n *nemesis) start(nodes ...cluster.Node) error {
	n.note(history.Fault{Kind: history.Up}, nodes...)
	for _, node := range nodes {
		if _, err := n.Launcher.Start(n.NodeDir(node)); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(patience)
	for _, node := range nodes {
		for _, err := n.pid(node); err != nil; _, err = n.pid(node) {
			if time.Now().After(deadline) {
				return err
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return nil
}

// whileDead kills the nodes, calls act, and starts them again.
func (n *nemesis) whileDead(act func() error, nodes ...cluster.Node) error {
	if err := n.halt(syscall.SIGKILL, nodes...); err != nil {
		return err
	}
	if err := act(); err != nil {
		return err
	}
	return n.start(nodes...)
}

func (n *nemesis) crash(nodes []cluster.Node) fault {
	return func(hold func()) error {
		return n.whileDead(func() error { hold(); return nil }, nodes...)
	}
}

func (n *nemesis) pause(nodes []cluster.Node) fault {
	return func(hold func()) error {
		if err := n.halt(syscall.SIGSTOP, nodes...); err != nil {
			return err
		}
		hold()
		return n.resume(nodes...)
	}
}

// flap kills and pauses the nodes briefly, over and over, which also catches them while they start.
func (n *nemesis) flap(nodes []cluster.Node, seed uint64, length time.Duration) fault {
	return func(func()) error {
		dice := rand.New(rand.NewPCG(seed, 0))
		moment := func() { time.Sleep(time.Duration(dice.IntN(1500)) * time.Millisecond) }
		for end := time.Now().Add(length); time.Now().Before(end); moment() {
			if err := []fault{n.crash(nodes), n.pause(nodes)}[dice.IntN(2)](moment); err != nil {
				return err
			}
		}
		return nil
	}
}

// ambush keeps pausing the first node, and the second once it has searches that wait for the first. It wakes
// them past those searches' deadlines, with pages in hand whose records may have been deleted since.
func (n *nemesis) ambush(pair []cluster.Node, length time.Duration) fault {
	return func(func()) error {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
			var second error
			first := n.pause(pair[:1])(func() {
				time.Sleep(300 * time.Millisecond)
				second = n.pause(pair[1:])(func() { time.Sleep(2500 * time.Millisecond) })
			})
			if err := errors.Join(first, second); err != nil {
				return err
			}
		}
		return nil
	}
}

// seal closes an archive, lets that become known, and keeps its node dead. It comes back open.
func (n *nemesis) seal(node cluster.Node, wait func(time.Duration)) fault {
	return func(hold func()) error {
		path := filepath.Join(n.NodeDir(node), "tidewater.toml")
		open, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		sealed := regexp.MustCompile(`(?m)^pledge = "(manifest|area)"`).ReplaceAll(open, []byte(`pledge = "sealed"`))
		if bytes.Equal(open, sealed) {
			return errors.New(path + " pledges neither its manifest nor an area")
		}
		set := func(kind string, settings []byte) error {
			n.note(history.Fault{Kind: kind}, node)
			return os.WriteFile(path, settings, 0o600)
		}
		if err := n.whileDead(func() error { return set(history.Seal, sealed) }, node); err != nil {
			return err
		}
		wait(3 * time.Second)
		return n.whileDead(func() error { hold(); return set(history.Unseal, open) }, node)
	}
}

// upgrade stops half of the processes and kills the rest, and starts all with another program.
func (n *nemesis) upgrade(binary string) error {
	var halves [2][]cluster.Node
	for i, node := range n.Processes() {
		halves[i%2] = append(halves[i%2], node)
	}
	if err := errors.Join(n.halt(syscall.SIGTERM, halves[0]...), n.halt(syscall.SIGKILL, halves[1]...)); err != nil {
		return err
	}
	n.Launcher.Binary = binary
	n.note(history.Fault{Kind: history.Upgrade}, n.Nodes...)
	return n.start(n.Processes()...)
}
