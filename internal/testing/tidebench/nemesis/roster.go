package nemesis

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/tidebench/history"
)

// rekey removes a running member through another, and then admits a new key with the same name and records, as the
// manual describes: at once if hasty, while the other faults last, and otherwise as they end.
func (n *nemesis) rekey(ctx context.Context, node, through cluster.Node, hasty bool) fault {
	folder := n.NodeDir(node)
	former := folder + ".former"
	run := func(args ...string) error { return command(ctx, "", n.Launcher.Binary, args...) }
	steward := func(verb, what string) error {
		return run("steward", verb, what, "--dir", n.Dir, "--url", through.URL, "--wait", patience.String())
	}
	renew := func() error {
		n.note(history.Fault{Kind: history.Admit}, node)
		err := errors.Join(os.Rename(folder, former), run("node", "init", "--dir", folder, "--archive", node.Archive, "--addr", node.PeerAddr))
		for _, name := range []string{"data", "tidewater.toml", "write.token", "log"} {
			err = errors.Join(err, os.Rename(filepath.Join(former, name), filepath.Join(folder, name)))
		}
		return errors.Join(err, os.RemoveAll(former), run("accept-loss", "--dir", folder), steward("admit", filepath.Join(folder, "card.json")),
			command(ctx, "", "cp", filepath.Join(n.Dir, "roster.pem"), folder))
	}
	return func(hold func()) error {
		var held sync.WaitGroup
		held.Go(hold)
		defer held.Wait()
		n.note(history.Fault{Kind: history.Remove}, node)
		if err := steward("remove", node.Archive); err != nil {
			return err
		}
		n.note(history.Fault{Kind: history.Removed}, node)
		if time.Sleep(time.Second); !hasty {
			held.Wait()
		}
		return n.whileDead(renew, node)
	}
}
