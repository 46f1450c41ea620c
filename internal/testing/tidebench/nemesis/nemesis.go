// Package nemesis does seeded harm to a cluster whose processes are this one's children, and notes it in a history.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
)

// MinNodes is the smallest cluster that has enough victims for a round.
const MinNodes = 10

// Config chooses the faults.
type Config struct {
	Seed   uint64
	Rounds int
	// Partitions needs root, nft, and a network namespace that holds nothing but the cluster.
	Partitions bool
	// Members also removes and admits. It cannot go with mirrors, which know their nodes by key.
	Members bool
	// TakeOver has each round take one machine from some archives, and nothing else. It needs mirrors.
	TakeOver bool
	// Night has each round restart some members while others are off, and nothing else. The last PartTime nodes are always among those.
	Night    bool
	PartTime int
	// Absences has each round keep some members away for minutes, while others go too, and nothing else.
	Absences bool
	// Upgrade, if set, is the program with which all nodes restart before the first round.
	Upgrade string
}

// Roams says which nodes must pledge `anything`. Their disks are left alone, since such a node may take writes
// before it has checked its disk.
func Roams(node int) bool { return node%15 == 7 }

type nemesis struct {
	*cluster.Temporary
	log *history.Log
	Config
	// unheard has the nodes that accepted a loss in an old folder, which may not have heard from its witnesses by then.
	unheard sync.Map
}

// A fault does its harm, calls hold, and undoes the harm.
type fault func(hold func()) error

// Run plays the rounds. A round copies disks, lets writes make the copies old, and then holds several faults at
// once, each on nodes of its own. Every other round outlasts the lease.
func Run(ctx context.Context, c *cluster.Temporary, config Config, log *history.Log) error {
	n, dice := &nemesis{Temporary: c, log: log, Config: config}, rand.New(rand.NewPCG(config.Seed, 0))
	if config.Partitions {
		if err := requireIsolation(); err != nil {
			return err
		}
	}
	if config.Upgrade != "" {
		time.Sleep(20 * time.Second)
		if err := errors.Join(n.upgrade(config.Upgrade), n.Up(ctx, n.Launcher, n.Nodes, patience)); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
	}
	for round := range config.Rounds {
		length := time.Duration(3+dice.IntN(8)) * time.Second
		if round%2 == 0 {
			length += 35 * time.Second
		}
		var err error
		switch {
		case config.TakeOver:
			err = n.takeOverRound(ctx, dice, round)
		case config.Absences:
			err = n.absenceRound(ctx, dice)
		case config.Night:
			err = n.nightRound(ctx, dice, length)
		default:
			err = n.round(ctx, dice, length, round%3 == 1)
		}
		if err != nil {
			return fmt.Errorf("round %d: %w", round, errors.Join(err, ctx.Err()))
		}
	}
	return ctx.Err()
}

func (n *nemesis) round(ctx context.Context, dice *rand.Rand, length time.Duration, blackout bool) error {
	wait := func(d time.Duration) { clock.Sleep(ctx, d) }
	// The busy half of the archives supplies the disks, so that an old copy is sure to lack something.
	order := dice.Perm(len(n.Nodes))
	take := func(count int, fit func(int) bool) (taken []cluster.Node) {
		order = slices.DeleteFunc(order, func(node int) bool {
			if len(taken) == count || !fit(node) {
				return false
			}
			taken = append(taken, n.Nodes[node])
			return true
		})
		return taken
	}
	anyNode := func(int) bool { return true }

	wait(4 * time.Second)
	var faults []fault
	for _, node := range take(2, func(node int) bool { return node < len(n.Nodes)/2 && !Roams(node) }) {
		if node.MirrorDir != "" && dice.IntN(3) == 0 && !blackout {
			node = mirrorOf(node) // the mirror's disk instead
		}
		f, err := n.prepareDiskFault(ctx, dice, node)
		if err != nil {
			return err
		}
		faults = append(faults, f)
	}
	if n.Nodes[0].MirrorDir != "" && !blackout {
		// The other faults take up to MinNodes between them.
		more, err := n.mirrorFaults(ctx, dice, take(min(len(n.Nodes)-MinNodes, 3), func(node int) bool { return !Roams(node) }), length)
		if err != nil {
			return err
		}
		faults = append(faults, more...)
	}
	more, err := n.shelfFaults(ctx, dice, length)
	if faults = append(faults, more...); err != nil {
		return err
	}
	wait(4 * time.Second)
	if blackout {
		faults = append(faults, n.crash(take(len(n.Nodes), anyNode)), n.crash(n.Mirrors("")))
	} else {
		faults = append(faults,
			n.seal(take(1, func(node int) bool { return !Roams(node) })[0], wait),
			n.pause(take((len(n.Nodes)+9)/10, anyNode)),
			n.crash(take(1, anyNode)),
			n.ambush(take(2, anyNode), length),
			n.flap(take(1, anyNode), dice.Uint64(), length))
		if cut := n.partition(dice); n.Partitions {
			faults = append(faults, cut)
		}
		if n.Members {
			pair := take(2, anyNode)
			faults = append(faults, n.rekey(ctx, pair[0], pair[1], dice.IntN(2) == 0))
		}
	}

	return n.holdAll(ctx, faults, length)
}

// holdAll holds some faults at once, and returns when every node is ready again.
func (n *nemesis) holdAll(ctx context.Context, faults []fault, length time.Duration) error {
	errs := make([]error, len(faults))
	var running sync.WaitGroup
	for i, f := range faults {
		running.Go(func() { errs[i] = f(func() { clock.Sleep(ctx, length) }) })
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	// Up would start a node that has died by itself, and so hide that.
	for _, node := range n.Processes() {
		if _, err := n.pid(node); err != nil {
			return err
		}
	}
	defer n.unheard.Clear()
	all := append(n.Shelves(""), n.Nodes...)
	err := n.Up(ctx, n.Launcher, all, patience)
	if err == nil {
		return nil
	}
	if asked, againErr := n.acceptAgain(ctx); !asked || againErr != nil {
		return errors.Join(err, againErr)
	}
	return n.Up(ctx, n.Launcher, all, patience)
}

// note adds a fault to the history. Mirrors go by their folders' names, which no archive has.
func (n *nemesis) note(f history.Fault, nodes ...cluster.Node) {
	f.At = n.log.Now()
	for _, node := range nodes {
		f.Archives = append(f.Archives, node.Dir)
	}
	n.log.Add(history.Event{Fault: &f})
}
