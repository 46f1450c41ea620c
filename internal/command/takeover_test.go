package command

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// startCopy runs a copy of the first node's folder on other ports, and returns that folder and a ledger of it.
func startCopy(t *testing.T, c *clustertest.Cluster, from string) (string, *ledger) {
	n, at, dir := c.Nodes[0], newOutsider(t, "unused"), filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(from)))
	relisten(t, dir, strings.TrimPrefix(n.URL, "http://"), at.listen, n.PeerAddr, at.addr)
	serveFolder(t, dir)
	return dir, newLedger(t, cluster.Node{Archive: n.Archive, URL: at.node.URL, Token: n.Token})
}

func TestACopyDoesNotTakeOverFromAPausedOriginal(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprint("copied while stopped: ", stopped), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, 2)
			original, from := newLedger(t, c.Nodes[0]), c.Folder(0)
			original.write("r", 2)
			if stopped {
				c.Stop(0)
				from = filepath.Join(t.TempDir(), "stopped")
				check(t, os.CopyFS(from, os.DirFS(c.Folder(0))))
				c.Up()
			}
			c.Pause(0)
			dir, copied := startCopy(t, c, from)
			copied.waitsFor("may still be running")

			c.Resume(0)
			clustertest.Eventually(t, "the original has its lease", func() bool { // which may have ended during the pause
				return original.item(http.MethodGet, "r0") != http.StatusServiceUnavailable
			})
			original.verify("waking")
			if copied.tryWrite("s", 1) == nil {
				t.Fatal("the copy took a write beside the original")
			}

			c.Kill(0)
			clustertest.MustRun(t, "vouch", "--dir", dir)
			copied.live = original.live
			copied.write("s", 1)
			copied.verify("vouching")
		})
	}
}

func TestACopyTakesOverFromAnOriginalThatWasKilledOnThisMachine(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the lock on a key")
	}
	c := clustertest.Start(t, 2)
	original := newLedger(t, c.Nodes[0])
	original.write("r", 2)
	c.Kill(0)
	_, copied := startCopy(t, c, c.Folder(0))
	copied.live = original.live
	copied.write("s", 1)
	copied.verify("the move")
}
