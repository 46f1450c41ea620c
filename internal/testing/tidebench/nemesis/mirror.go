package nemesis

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/tidebench/history"
)

func mirrorOf(node cluster.Node) cluster.Node {
	return cluster.Node{Dir: node.MirrorDir, MirrorDir: node.MirrorDir, PeerAddr: node.MirrorAddr}
}

// mirrorFaults returns a fault for each of up to three nodes that have mirrors. It copies a disk now, as prepareDiskFault does.
func (n *nemesis) mirrorFaults(ctx context.Context, dice *rand.Rand, nodes []cluster.Node, length time.Duration) (faults []fault, err error) {
	for i, node := range nodes {
		mirror := []cluster.Node{mirrorOf(node)}
		switch i {
		case 0:
			restart := fault(func(hold func()) error {
				defer hold()
				return n.whileDead(func() error { return nil }, mirror...)
			})
			if dice.IntN(2) == 0 {
				restart, err = n.prepareDiskFault(ctx, dice, mirror[0])
			}
			faults = append(faults, n.orphan(node, restart))
		case 1:
			faults = append(faults, n.flap(mirror, dice.Uint64(), length))
		default:
			faults = append(faults, n.drop(node))
		}
	}
	return faults, err
}

// orphan restarts a mirror while its node is dead, so that only the witnesses can check its disk.
func (n *nemesis) orphan(node cluster.Node, restart fault) fault {
	return func(hold func()) error {
		return n.whileDead(func() error { return restart(hold) }, node)
	}
}

// drop runs a node without its mirror, which runs on, and then gives it back.
func (n *nemesis) drop(node cluster.Node) fault {
	return func(hold func()) error {
		path := filepath.Join(n.NodeDir(node), config.SettingsFile)
		mirrored, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		alone := regexp.MustCompile(`(?m)^(mirror|mirror_key) = .*$`).ReplaceAll(mirrored, []byte(`$1 = ""`))
		n.note(history.Fault{Kind: history.DropMirror}, node)
		if err := n.whileDead(func() error { return os.WriteFile(path, alone, 0o600) }, node); err != nil {
			return err
		}
		hold()
		return n.whileDead(func() error { return os.WriteFile(path, mirrored, 0o600) }, node)
	}
}
