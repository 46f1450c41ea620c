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

// linkToRelays dials a few machines at a time, and returns once one of them is up and relays, or none will be. Each that is up
// takes this machine for running, so it draws more only in place of those that are down or silent.
func (m *Mesh) linkToRelays(ctx context.Context, callee wire.MachineID) {
	const tries, most, drawEvery, poll = 3, 60, time.Second, 10 * time.Millisecond
	var others []wire.MachineID
	for _, member := range m.cfg.Chain.Current().Members {
		for _, machine := range member.Machines {
			if machine.ID != callee && machine.ID != m.Self() && !roster.IsNoAddr(machine.Addr()) {
				others = append(others, machine.ID)
			}
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(most, len(others))]
	relays := func(id wire.MachineID) bool {
		return m.Path(id).State == wire.Up && m.Path(id).Offers.Has(wire.OffersRelay)
	}
	var dialled []wire.MachineID
	var drawnAt time.Time
	for !slices.ContainsFunc(dialled, relays) {
		count := map[wire.LinkState]int{}
		for _, id := range dialled {
			count[m.Path(id).State]++
		}
		next := others[len(dialled):min(len(dialled)+max(tries-count[wire.Up], 0), len(others))]
		if count[wire.Cold] == 0 || time.Since(drawnAt) >= drawEvery {
			for _, id := range next {
				m.Connect(id)
			}
			dialled, drawnAt = append(dialled, next...), time.Now()
		}
		if count[wire.Cold]+len(next) == 0 || !clock.Sleep(ctx, poll) {
			return
		}
	}
}

type visit struct {
	net.Conn
	leave func() error
}

func (v visit) Close() error { return errors.Join(v.Conn.Close(), v.leave()) }
