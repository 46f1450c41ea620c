package core

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/search/planner"
	"tidewater/internal/summary/gossip"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// Planning is what either machine of an archive needs in order to plan searches. It is safe for concurrent use.
type Planning struct {
	Machine   wire.MachineID
	View      *view.Table
	Gossip    *gossip.Gossip
	Planner   *planner.Planner
	Admission *admission.Controller

	unconfirmed func(clock.Instant) time.Time // nil at a mirror
}

func newPlanning(self wire.MachineID, chain *roster.Chain) Planning {
	return Planning{Machine: self, View: view.New(chain.Current()), Admission: admission.New(self.Member(), func() int { return len(chain.Current().Members) })}
}

// openGossip takes the fields of a gossip.Config in which the two machines differ.
func (p *Planning) openGossip(cfg *Config, g gossip.Config) (err error) {
	g.Self, g.Ordinal, g.Key, g.View = p.Machine.Member(), p.Machine.Ordinal(), cfg.Key, p.View
	g.FS, g.KeptBytes, g.Lag, g.Started = vfs.Sub(cfg.Data, datadir.KeptDir), cfg.KeptBytes, cfg.Lag, cfg.Clock()
	g.Net, g.StopReading, g.Wake = cfg.Net, cfg.StopReading, func() { cfg.Wake(Gossiping) }
	if p.Gossip, err = gossip.New(g); err != nil {
		return fmt.Errorf("opening the kept filters: %w", err)
	}
	return nil
}

func (p *Planning) openPlanner(cfg *Config, net wire.Net, judgeSelf func(*manifest.Pruner) (manifest.Judgement, bool), disowned func(wire.MachineID) bool, random *rand.Rand) {
	p.Planner = planner.New(planner.Config{
		Self: p.Machine, View: p.View, Layers: p.Gossip.Layers(), Net: net, JudgeSelf: judgeSelf, Lag: cfg.Lag, Rand: random,
		BadReply: cfg.BadReply, Workers: cfg.Cores, Admission: p.Admission, Clock: cfg.Clock, Within: cfg.Within,
		UnconfirmedSince: p.unconfirmed, Disowned: disowned, Today: func() record.Time { return p.Gossip.Today(cfg.Clock()).Latest },
	})
}

// receive takes a message if it is for gossip or the planner.
func (p *Planning) receive(now clock.Instant, from wire.MachineID, kind wire.Kind, body []byte) (taken bool, _ error) {
	switch {
	case kind == wire.Ask && ask.OpOf(body) == ask.OpRecall:
		return true, p.Planner.Recall(from, body)
	case kind == wire.Gossip || kind == wire.Bulk:
		return true, p.Gossip.Receive(now, from, body)
	case kind == wire.Answer:
		return true, p.Planner.Receive(now, from, body)
	}
	return false, nil
}

// LinkDown says that messages to a peer may have been lost.
func (p *Planning) LinkDown(peer wire.MachineID) { p.Planner.LinkDown(peer) }

// withLoopback returns a network on which a planner asks its own machine like any other.
func (p *Planning) withLoopback(others wire.Net, receive func(wire.ReturnAddress, wire.Kind, []byte) error) wire.Net {
	own := wire.Over(loopback{receive, others})
	return wire.Switch(func(to wire.MachineID) wire.Net {
		if to == p.Machine {
			return own
		}
		return others
	})
}

type loopback struct {
	receive func(from wire.ReturnAddress, kind wire.Kind, body []byte) error
	others  wire.Net
}

func (l loopback) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	return l.receive(wire.ReturnAddress{Machine: to}, kind, body) == nil
}

// Path has the machine's own uplink.
func (l loopback) Path(self wire.MachineID) wire.Path {
	line := l.others.Path(self)
	return wire.Path{State: wire.Up, Rate: line.Rate, Used: line.Used, OutboundOnly: line.OutboundOnly, Halting: line.Halting, UsualWaitMS: line.UsualWaitMS}
}
