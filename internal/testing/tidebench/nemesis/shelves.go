package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
)

// shelfFaults returns two faults for each archive that has shelves. One shelf comes back with an old or an empty disk, at
// once or after the fault's length, and another is killed and paused over and over. It copies the disks now.
func (n *nemesis) shelfFaults(ctx context.Context, dice *rand.Rand, length time.Duration) (faults []fault, _ error) {
	for _, node := range n.Nodes {
		if len(node.Shelves) == 0 {
			continue
		}
		order, empty, long := dice.Perm(len(node.Shelves)), dice.IntN(2) == 0, dice.IntN(2) == 0
		spoilt, flapping := cluster.Node{Dir: node.Shelves[order[0]].Dir}, cluster.Node{Dir: node.Shelves[order[1]].Dir}
		live, old := filepath.Join(n.NodeDir(spoilt), config.DataDir), n.NodeDir(spoilt)+".old"
		err := os.MkdirAll(old, 0o700)
		if err == nil && !empty {
			if err = n.halt(syscall.SIGSTOP, spoilt); err == nil {
				err = errors.Join(os.CopyFS(old, os.DirFS(live)), n.resume(spoilt))
			}
		}
		if err != nil {
			return nil, err
		}
		faults = append(faults, n.flap([]cluster.Node{flapping}, dice.Uint64(), length), func(hold func()) error {
			return n.whileDead(func() error {
				if long {
					hold()
				}
				return errors.Join(os.RemoveAll(live), os.Rename(old, live))
			}, spoilt)
		})
	}
	return faults, nil
}
