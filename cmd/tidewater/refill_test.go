package main

import (
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/membership/steward"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/cluster"
	"tidewater/internal/testing/cluster/clustertest"
)

func TestANodeIsNotRefilledUnderTheCharterThatItHasLeft(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, dir, saved, second := newLedger(t, c.Nodes[0]), c.Folder(0), t.TempDir(), t.TempDir()
	l.write("early", 1)
	copyRoster(t, dir, saved)
	useRoster := func(from string) {
		c.Stop(0)
		copyRoster(t, from, dir)
		check(t, os.RemoveAll(filepath.Join(dir, "roster")))
	}
	key, err := config.ReadKey(filepath.Join(dir, config.KeyFile))
	check(t, err)
	card := steward.Card{Archive: c.Nodes[0].Archive, Key: key.Public().(ed25519.PublicKey), Addr: c.Nodes[0].PeerAddr}
	check(t, card.Write(filepath.Join(dir, "card.json")))
	clustertest.MustRun(t, "steward", "init", "--dir", second)
	clustertest.MustRun(t, "steward", "found", "--dir", second, "--name", "Second", filepath.Join(dir, "card.json"))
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

func TestARestoreAfterAMoveOfTheRunningNodeIsNotLeftBehind(t *testing.T) {
	t.Parallel()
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
