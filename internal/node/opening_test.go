package node

import (
	"log/slog"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/config"
	"tidewater/internal/transport/peer"
)

func TestLinksMayCallBeforeTheMemberIsOpen(t *testing.T) {
	a := &alliance{Alliance: rostertest.New(2, 1), t: t}
	disk, other := vfs.NewMem(), wire.NodeID(1)
	p := &process{machine: &machine{alliance: a}}
	connect := func(c peer.Config) (mesh, error) {
		c.LinkDown(other.FirstMachine())
		c.Parted(other, nil)
		c.Handle(wire.ReturnAddress{Machine: other.FirstMachine()}, wire.Witness, nil)
		if c.CatchUp(nil) == nil || !c.Defers() {
			t.Error("a member that is not open took a step of the roster, or would take the place of another process")
		}
		return links{p, wire.Over(carrier{p})}, nil
	}
	cfg := &config.Config{Settings: config.Defaults(), Key: a.Keys[0], Roster: a.Seed}
	n, err := open(disk, vfs.Sub(disk, config.DataDir), whereabouts{}, connect, cfg, slog.New(slog.DiscardHandler))
	if err == nil {
		err = n.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
}
