package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/link"
)

// Visit is DialCircuit for a machine that has no Mesh. It links to a few machines, drawn at random, until the connection is
// closed. Nobody can dial it meanwhile, and it ignores their messages. Of the Config it takes Key, Chain, Log, Limits and Listen's host.
func Visit(ctx context.Context, cfg Config, to wire.MachineID) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(cfg.Listen) // without one, dials leave from any address
	cfg.Listen, cfg.RelayLimit = net.JoinHostPort(host, "0"), link.NoRelay
	cfg.CatchUp = func([]byte) error { return errors.New("this machine is not open") }
	cfg.Handle, cfg.Parted = func(wire.ReturnAddress, wire.Kind, []byte) {}, func(wire.NodeID, []byte) {}
	cfg.LinkDown, cfg.Defers = func(wire.MachineID) {}, func() bool { return true }
	m, err := New(cfg)
	if err != nil {
		return nil, err
	}
	close(m.alone)
	m.receiveDatagrams()
	leave := sync.OnceValue(m.finish)
	m.linkToRelays(ctx, to)
	conn, err := m.DialCircuit(ctx, to)
	if err != nil {
		return nil, errors.Join(err, leave())
	}
	return visit{conn, leave}, nil
}

// linkToRelays dials a few machines, and returns once one of them is up and relays, or none will be.
func (m *Mesh) linkToRelays(ctx context.Context, callee wire.MachineID) {
	const tries, poll = 3, 10 * time.Millisecond
	var others []wire.MachineID
	for _, member := range m.cfg.Chain.Current().Members {
		for _, machine := range member.Machines {
			if machine.ID != callee && machine.ID != m.Self() && !roster.IsNoAddr(machine.Addr()) {
				others = append(others, machine.ID)
			}
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(tries, len(others))]
	for _, id := range others {
		m.Connect(id)
	}
	relays := func(id wire.MachineID) bool {
		return m.Path(id).State == wire.Up && m.Path(id).Offers.Has(wire.OffersRelay)
	}
	dialling := func(id wire.MachineID) bool { return m.Path(id).State == wire.Cold }
	for slices.ContainsFunc(others, dialling) && !slices.ContainsFunc(others, relays) && clock.Sleep(ctx, poll) {
	}
}

type visit struct {
	net.Conn
	leave func() error
}

func (v visit) Close() error { return errors.Join(v.Conn.Close(), v.leave()) }
