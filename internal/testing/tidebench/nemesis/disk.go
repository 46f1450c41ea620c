package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
)

func command(ctx context.Context, input, name string, args ...string) error {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, output)
	}
	return nil
}

// prepareDiskFault copies a folder now, and returns the fault that later puts an old or empty disk in its place:
// `data` alone or the whole folder, of the node or of its mirror. With a mirror the pair must mend itself. Without,
// the node runs on that disk for the length of the fault, and then gets its own back or accepts the loss.
func (n *nemesis) prepareDiskFault(ctx context.Context, dice *rand.Rand, node cluster.Node) (fault, error) {
	empty, whole, accept, mirrored := dice.IntN(3) == 0, dice.IntN(2) == 0, dice.IntN(2) == 0, node.MirrorDir != ""
	accept = accept && node.Shelves == nil // its shelves may have dropped what the old disk names
	folder := n.NodeDir(node)
	live, old, current := folder, folder+".old", folder+".current"
	if !whole {
		live = filepath.Join(folder, "data")
	}

	// A copy of a frozen process's files is what a filesystem snapshot would hold.
	if err := n.halt(syscall.SIGSTOP, node); err != nil {
		return nil, err
	}
	stale := history.Fault{Kind: history.OldDisk, Copied: n.log.Now(), Detail: filepath.Base(live)}
	if err := errors.Join(command(ctx, "", "cp", "-a", live, old), n.resume(node)); err != nil {
		return nil, err
	}
	if empty {
		stale.Copied = 0
		lost := []string{old}
		if whole {
			lost = []string{filepath.Join(old, "data"), filepath.Join(old, "mark")}
		}
		for _, path := range lost {
			if err := os.RemoveAll(path); err != nil {
				return nil, err
			}
		}
		if err := os.MkdirAll(old, 0o700); err != nil {
			return nil, err
		}
	}

	return func(hold func()) error {
		err := n.whileDead(func() error {
			n.note(stale, node)
			return errors.Join(os.Rename(live, current), os.Rename(old, live))
		}, node)
		if err != nil {
			return err
		}
		hold()
		if mirrored {
			return os.RemoveAll(current)
		}
		return n.whileDead(func() error {
			if accept {
				if whole {
					n.unheard.Store(node.Dir, nil)
				}
				n.note(history.Fault{Kind: history.AcceptLoss}, node)
				return errors.Join(command(ctx, "", n.Launcher.Binary, "accept-loss", "--dir", folder), os.RemoveAll(current))
			}
			n.note(history.Fault{Kind: history.Restore}, node)
			return errors.Join(os.RemoveAll(live), os.Rename(current, live))
		}, node)
	}, nil
}

// acceptAgain repeats accept-loss for those of the unheard nodes that ask for it, since it gives up only what a node has reported.
func (n *nemesis) acceptAgain(ctx context.Context) (asked bool, err error) {
	for _, node := range n.Nodes {
		_, unheard := n.unheard.Load(node.Dir)
		if unheard && strings.Contains(fmt.Sprint((&client.Client{URL: node.URL}).Ready(ctx)), "accept-loss") {
			asked, err = true, errors.Join(err, n.whileDead(func() error {
				n.note(history.Fault{Kind: history.AcceptLoss}, node)
				return command(ctx, "", n.Launcher.Binary, "accept-loss", "--dir", n.NodeDir(node))
			}, node))
		}
	}
	return asked, err
}
