package command

import (
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

func TestANodeIsNotRefilledUnderTheCharterThatItHasLeft(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, dir, saved, second := newLedger(t, c.Nodes[0]), c.Folder(0), t.TempDir(), newCharter(t, c)
	l.write("early", 1)
	copyRoster(t, dir, saved)
	useRoster := func(from string) {
		c.Stop(0)
		copyRoster(t, from, dir)
		check(t, os.RemoveAll(filepath.Join(dir, "roster")))
	}
	useRoster(second)
	c.Launch(0)
	l.write("late", 1)

	useRoster(saved)
	check(t, os.RemoveAll(filepath.Join(dir, config.DataDir)))
	c.Launch(0)
	l.waitsFor("another alliance")

	useRoster(second)
	c.Launch(0)
	l.write("last", 1)
	l.verify("the refill")
}

func TestAPairedNodeMovesToANewCharter(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	l.write("early", 2)
	c.Stop(0)
	copyRoster(t, newCharter(t, c), dir)
	check(t, os.RemoveAll(filepath.Join(dir, "roster")))
	c.Launch(0)
	c.VouchOnceAsked(0, "those of another charter")
	l.write("late", 1)
	l.verify("a new charter")
}

func TestANewCharterLosesNoWriteThatOnlyTheMirrorHas(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, mirror, second := newLedger(t, c.Nodes[0]), c.MirrorOf(0), newCharter(t, c)
	l.write("early", 1)
	c.Stop(0)
	l.node.URL = c.Nodes[0].MirrorURL
	l.write("alone", 1)
	l.node.URL = c.Nodes[0].URL
	c.Kill(mirror) // before it has noted that the write is shown
	launchUnderSecond := func(machine int) {
		copyRoster(t, second, c.Folder(machine))
		check(t, os.RemoveAll(filepath.Join(c.Folder(machine), "roster")))
		c.Launch(machine)
	}

	file := filepath.Join(c.Folder(0), config.SettingsFile)
	settings, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, regexp.MustCompile(`(?m)^mirror.*$`).ReplaceAll(settings, nil), 0o600))
	launchUnderSecond(0)
	l.waitsFor("may have taken writes")
	c.Stop(0)
	check(t, os.WriteFile(file, settings, 0o600))

	c.Launch(0)
	time.Sleep(3 * time.Second) // longer than a start waits for a mirror that it can do without
	l.waitsFor("may have taken writes")
	c.Launch(mirror)
	l.waitsFor("Copy the steward's current roster.pem")
	c.Stop(mirror)
	launchUnderSecond(mirror)
	c.VouchOnceAsked(0, "those of another charter")
	l.write("late", 1)
	l.verify("a new charter")
}

// newCharter returns the steward's folder of a new alliance, whose only member is a cluster's first node.
func newCharter(t *testing.T, c *clustertest.Cluster) string {
	dir, second := c.Folder(0), t.TempDir()
	key, err := config.ReadKey(filepath.Join(dir, config.KeyFile))
	check(t, err)
	card := steward.Card{Archive: c.Nodes[0].Archive, Key: key.Public().(ed25519.PublicKey), Addr: c.Nodes[0].PeerAddr}
	check(t, card.Write(filepath.Join(dir, "card.json")))
	clustertest.MustRun(t, "steward", "init", "--dir", second)
	clustertest.MustRun(t, "steward", "found", "--dir", second, "--name", "Second", filepath.Join(dir, "card.json"))
	return second
}

func TestARestoreAfterAMoveOfTheRunningNodeIsNotLeftBehind(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, backup := newLedger(t, c.Nodes[0]), filepath.Join(t.TempDir(), "backup")
	l.write("early", 1)
	clustertest.MustRun(t, "backup", "--dir", c.Folder(0), "--to", backup)
	c.Stop(0)
	c.Up()
	l.write("late", 1)
	host, port, err := net.SplitHostPort(c.Nodes[0].PeerAddr)
	check(t, err)
	sameSocket := net.JoinHostPort(host, "0"+port)
	clustertest.MustRun(t, "steward", "move", "--dir", c.Dir, c.Nodes[0].Archive, sameSocket, "--url", c.Nodes[0].URL)
	c.Stop(0)
	clustertest.MustRun(t, "restore", "--dir", c.Folder(0), "--from", backup)
	c.Up()
	l.verify("the restore")
}

func TestTheOldCopyOfAMovedMirrorExits(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	n, place := c.Nodes[0], newOutsider(t, "unused")
	old, moved := c.Folder(c.MirrorOf(0)), filepath.Join(t.TempDir(), "moved")
	c.Stop(c.MirrorOf(0))
	c.Stop(0)
	check(t, os.CopyFS(moved, os.DirFS(old)))
	settings, err := os.ReadFile(filepath.Join(moved, config.MirrorSettingsFile))
	check(t, err)
	settings = []byte(strings.NewReplacer(n.MirrorAddr, place.addr, strings.TrimPrefix(n.MirrorURL, "http://"), place.listen).Replace(string(settings)))
	check(t, os.WriteFile(filepath.Join(moved, config.MirrorSettingsFile), settings, 0o600))
	relisten(t, c.Folder(0), n.MirrorAddr, place.addr)
	serveFolder(t, moved)
	c.Launch(0)
	clustertest.MustRun(t, "mirror", "card", "--dir", moved, "--addr", place.addr)
	clustertest.MustRun(t, "steward", "admit-mirror", "--dir", c.Dir, filepath.Join(moved, "card.json"), "--url", c.Nodes[1].URL)
	newLedger(t, n).write("r", 1)
	c.Kill(0)

	wantFailure(t, exitFailure, "already running at "+place.addr, "serve", "--dir", old)
	wantComplete(t, c.Nodes[1].URL, n.Archive)
}
