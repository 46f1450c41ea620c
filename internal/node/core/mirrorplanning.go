package core

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/search/planner"
	"tidewater/internal/summary/gossip"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// seat is a mirror's Planning. It lasts while the roster keeps every machine's ID, however often the store is reopened.
type seat struct {
	Planning
	deputy *planner.Deputy
	chain  *roster.Chain
	net    wire.Net
	taken  time.Duration
	rest   rest
	// next is a roster that is stored, and needs another seat.
	next atomic.Pointer[roster.Roster]
}

// Planning returns the mirror's, with its rosters, or nil unless a steward has admitted the mirror. RosterChanged is called when it is another.
func (m *Mirror) Planning() (*Planning, *roster.Chain) {
	if s := m.seat.Load(); s != nil {
		return &s.Planning, s.chain
	}
	return nil, nil
}

// CatchUp stores roster steps, from the node or another member.
func (m *Mirror) CatchUp(entries ...[]byte) error {
	m.seating.Lock()
	defer m.seating.Unlock()
	if s := m.seat.Load(); s != nil && s.chain == m.Chain() {
		return s.Gossip.Submit(entries...)
	}
	grew, err := m.Chain().Extend(entries...)
	if grew {
		m.rosterChanged(m.Chain().Current())
	}
	return err
}

func (m *Mirror) rosterChanged(r *roster.Roster) {
	m.cfg.Wake(Mirroring)
	m.cfg.RosterChanged(r)
}

// reseat gives the mirror the seat that its roster calls for, and reports whether that is another.
func (m *Mirror) reseat() bool {
	m.seating.Lock()
	defer m.seating.Unlock()
	old := m.seat.Load()
	if old != nil && old.chain == m.Chain() && old.next.Load() != nil {
		if err := m.openChain(old.next.Load().File()); err != nil {
			m.cfg.Failed(err)
		}
	}
	self, admitted := m.Self()
	if old == nil && !admitted || old != nil && admitted && old.Machine == self && old.chain == m.Chain() {
		return false
	}
	var s *seat
	if admitted {
		var err error
		if s, err = m.newSeat(self); err != nil {
			m.cfg.Failed(err)
		}
	}
	m.seat.Store(s)
	return true
}

func (m *Mirror) newSeat(self wire.MachineID) (*seat, error) {
	s := &seat{Planning: newPlanning(self, m.Chain()), chain: m.Chain(), taken: m.cfg.Clock().Mono}
	random := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(m.process+stream, uint64(s.taken))) }
	err := s.openGossip(&m.cfg, gossip.Config{
		Chain: s.chain, Publisher: mirrorPublisher{m}, Rand: random(1), RosterChanged: m.rosterChanged,
		Restarts: func(old, next *roster.Roster) bool {
			if !next.Keeps(old) {
				s.next.Store(next)
				m.cfg.Wake(Mirroring)
			}
			return !next.Keeps(old)
		},
	})
	if err != nil {
		return nil, err
	}
	s.net = s.withLoopback(m.cfg.Net, m.Receive)
	s.openPlanner(&m.cfg, s.net, m.judgeOwn, nil, random(2))
	hasView := func() bool { return s.rest.wake(m.cfg.Clock().Mono) && s.Gossip.Heard() }
	s.deputy = planner.NewDeputy(s.Planner, hasView, func() { m.cfg.Wake(Gossiping) })
	return s, nil
}

// plansYet keeps a mirror that has just started from being ready until it has its view.
func (m *Mirror) plansYet() error {
	const patience = 5 * time.Second
	if s := m.seat.Load(); s != nil && !s.Gossip.Heard() && m.cfg.Clock().Mono < s.taken+patience {
		return errors.New("waiting to hear from the other members")
	}
	return nil
}

// mirrorPublisher is whichever publisher the mirror has, as gossip sees it.
type mirrorPublisher struct{ *Mirror }

func (m mirrorPublisher) with(do func(*manifest.Publisher)) {
	if p := m.Publisher(); p != nil {
		do(p)
	}
}

func (m mirrorPublisher) Tick(now clock.Instant) (release manifest.Release, wait time.Duration) {
	wait = Idle
	m.with(func(p *manifest.Publisher) { release, wait = p.Tick(now) })
	return release, wait
}

func (m mirrorPublisher) Held(owner wire.NodeID, slice int) (held []*tier.Slice) {
	m.with(func(p *manifest.Publisher) { held = p.Held(owner, slice) })
	return held
}

func (m mirrorPublisher) SetConditions(c manifest.Conditions) {
	m.with(func(p *manifest.Publisher) { p.SetConditions(c) })
}

// SetKeeping does nothing, since a mirror keeps no layers.
func (mirrorPublisher) SetKeeping(manifest.Keeping) {}

// SetRoster does nothing. The node may have stored a later roster, so the mirror's manifests confirm none; see standIn.
func (mirrorPublisher) SetRoster(*roster.Roster) {}
