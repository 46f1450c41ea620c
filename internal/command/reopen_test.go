package command

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestACleanStopAfterALoadLeavesAManifestThatRulesOut(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 4)
	c.Settle()
	var lines []byte
	for i := range 10_000 {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"w%[1]d"}}`+"\n", i)
	}
	clustertest.Write(t, c.Nodes[0], lines)
	c.Stop(0)
	clustertest.MustRun(t, "search", "--url", c.Nodes[1].URL, "w9999x", clustertest.PatientFlag)
	if clustertest.Run(t, "search", "--url", c.Nodes[1].URL, "w9999").Code == 0 {
		t.Error("the stopped node is ruled out for a word that it holds")
	}
}

func TestNoVersionFallsWhenANodeReopensToCopyFromItsMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true, Unadmitted: true}) // so that no mirror gossips
	c.Up()
	l, old := newLedger(t, c.Nodes[0]), t.TempDir()
	l.write("early", 1)
	c.Stop(0)
	check(t, os.CopyFS(old, os.DirFS(c.Folder(0))))
	c.Launch(0)
	l.write("late", 1)
	l.outlastWitnesses()
	c.Stop(c.MirrorOf(0))
	c.Stop(0)
	check(t, errors.Join(os.RemoveAll(c.Folder(0)), os.CopyFS(c.Folder(0), os.DirFS(old))))
	c.Launch(0)
	version := func() (shown uint64) {
		clustertest.Eventually(t, "the node lists the members", func() bool {
			network, err := l.node.Network(t.Context())
			if err == nil {
				shown = network.Members[3].ManifestVersion
			}
			return err == nil
		})
		return shown
	}
	clustertest.Eventually(t, "it holds a version of a0003", func() bool { return version() > 0 })
	before := version()
	for i := 1; i < 4; i++ { // so that gossip cannot bring that back
		c.Kill(i)
		c.Kill(c.MirrorOf(i))
	}
	c.Launch(c.MirrorOf(0))
	clustertest.Eventually(t, "the node has opened again", func() bool {
		network, err := l.node.Network(t.Context())
		return err == nil && !network.Members[3].Fresh && !network.Members[3].Synced && network.Members[3].RosterVersion == 0
	})
	if after := version(); after != 0 && after < before {
		t.Errorf("the version fell from %d to %d", before, after)
	}
}

func TestAMirroredNodeStartsAfterASecondTakeover(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l := newLedger(t, c.Nodes[0])
	for _, name := range []string{"first", "second"} {
		successor := t.TempDir()
		clustertest.MustRun(t, "steward", "init", "--dir", successor)
		copyRoster(t, c.Dir, successor)
		clustertest.MustRun(t, "steward", "set-stewards", "--dir", successor)
		c.Stop(0)
		copyRoster(t, successor, c.Folder(0))
		c.Launch(0)
		c.VouchOnceAsked(0, "stewards were changed")
		l.write(name, 1)
	}
	l.verify("two takeovers")
}
