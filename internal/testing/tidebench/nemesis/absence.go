package nemesis

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
)

// MinAbsenceNodes is the smallest cluster for Absences. Its juries outlast the eight that go.
const MinAbsenceNodes = 24

// absenceRound takes three members away until their witnesses have closed them, and then five more at once:
// four cleanly, and one that comes back with an old disk. The first three come back before those.
func (n *nemesis) absenceRound(ctx context.Context, dice *rand.Rand) error {
	nodes := slices.Clone(n.Nodes)
	dice.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	paused, killed, stopped := nodes[:2], nodes[2:3], nodes[3:7]
	oldDisk, err := n.prepareDiskFault(ctx, dice, nodes[7])
	if err != nil {
		return err
	}
	wait := func(d time.Duration) { clock.Sleep(ctx, d) }
	after := func(d time.Duration, f fault, length time.Duration) fault {
		return func(func()) error {
			wait(d)
			return f(func() { wait(length) })
		}
	}
	stop := func(hold func()) error {
		if err := n.halt(syscall.SIGTERM, stopped...); err != nil {
			return err
		}
		hold()
		return n.start(stopped...)
	}
	const closed, carried = 75 * time.Second, 45 * time.Second
	wait(4 * time.Second)
	return n.holdAll(ctx, []fault{
		after(0, n.pause(paused), closed+carried), after(0, n.crash(killed), closed+carried),
		after(closed, stop, carried+10*time.Second), after(closed, oldDisk, carried+10*time.Second),
	}, 0)
}
