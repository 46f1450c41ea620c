package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestTheOldCopyOfAMovedNodeExitsWhileItsMirrorServesTheNewOne(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	n, place, dir := c.Nodes[0], newOutsider(t, "unused"), filepath.Join(t.TempDir(), "moved")
	newLedger(t, n).write("r", 1)
	c.Stop(0)
	check(t, os.CopyFS(dir, os.DirFS(c.Folder(0))))
	relisten(t, dir, n.PeerAddr, place.addr, strings.TrimPrefix(n.URL, "http://"), place.listen)
	clustertest.MustRun(t, "steward", "move", "--dir", c.Dir, n.Archive, place.addr, "--url", c.Nodes[1].URL)
	serveFolder(t, dir)
	moved := cluster.Node{Archive: n.Archive, URL: place.node.URL, Token: n.Token}
	newLedger(t, moved).write("s", 1)
	wantFailure(t, exitFailure, "left behind", "serve", "--dir", c.Folder(0))
}
