package command

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/testing/clustertest"
)

func TestVouchWorksOnAFullDisk(t *testing.T) {
	home := vfs.NewMem()
	data := vfs.Sub(home, "data")
	check(t, vfs.NewReserve(data, datadir.ReserveFile).Fill(datadir.ReserveSize(0)))
	check(t, vfs.WriteFile(home, "mark", nil))
	home.SetCapacity(home.Used())
	check(t, vouchFor(home, data, false))
}

func TestVouchFailsUntilARefillHasEnded(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, vouch := newLedger(t, c.Nodes[0]), []string{"vouch", "--dir", c.Folder(0)}
	l.write("r", 1)
	c.Stop(0)
	c.Stop(c.MirrorOf(0))
	check(t, os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir)))
	c.Launch(0)
	l.waitsFor("mirror")
	wantFailure(t, exitFailure, "has not opened its data", vouch...)
	c.Up()
	clustertest.MustRun(t, vouch...)
}
