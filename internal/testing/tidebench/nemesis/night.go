package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
)

// MinNightNodes is the smallest cluster for Night, not counting its part-time members. Among three, a start needs all.
const MinNightNodes = 4

// nightRound keeps the part-time members off, and one of the others. The rest are restarted over and over, and must then be ready
// without those. One of them has an old disk as the absent come back.
func (n *nemesis) nightRound(ctx context.Context, dice *rand.Rand, length time.Duration) error {
	servers := append([]cluster.Node{}, n.Nodes[:len(n.Nodes)-n.PartTime]...)
	dice.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	off, on := append(servers[:1:1], n.Nodes[len(servers):]...), servers[1:]
	oldDisk, err := n.prepareDiskFault(ctx, dice, on[0])
	if err != nil {
		return err
	}
	clock.Sleep(ctx, 4*time.Second)
	if err := n.halt(syscall.SIGKILL, off...); err != nil {
		return err
	}
	clock.Sleep(ctx, 12*time.Second)
	for _, restarted := range [][]cluster.Node{on[:1], on} {
		if err := errors.Join(n.flap(restarted, dice.Uint64(), length/2)(nil), n.Up(ctx, n.Launcher, on, patience)); err != nil {
			return err
		}
		clock.Sleep(ctx, 5*time.Second)
	}
	var back error
	err = oldDisk(func() {
		clock.Sleep(ctx, 5*time.Second)
		back = n.start(off...)
		clock.Sleep(ctx, 5*time.Second)
	})
	return errors.Join(err, back, n.holdAll(ctx, nil, 0))
}
