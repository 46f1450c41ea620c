package link

import (
	"errors"
	"time"

	"tidewater/internal/base/wire"
)

// Call opens a circuit to a machine, through each of a few relays in turn until one has a way there.
// done is called once, from an event. Its circuit is the caller's to close.
func (m *Core) Call(to wire.MachineID, service Service, done func(*Circuit, error)) {
	m.call(call{to: to, service: service, done: done}, maxHomes+1)
}

// call is the opening of a circuit.
type call struct {
	to      wire.MachineID
	service Service
	// eager hands the circuit over before the far end has accepted it. That saves a round trip, but only one relay is tried.
	eager bool
	done  func(*Circuit, error)
}

// call may be made under any lock.
func (m *Core) call(k call, relays int) {
	m.cfg.Host.AfterFunc(0, func() { k.through(m.homes.relaysFor(k.to, relays)) })
}

func (k call) through(relays []*link) {
	for i, relay := range relays {
		var c *Circuit
		if relay.withSession(func(s *session) { c = k.openLocked(s, relays[i+1:]) }); c == nil {
			continue
		}
		if relay.core.homes.watch(relay, relay.core.now()); k.eager {
			k.done(c, nil)
		}
		return
	}
	k.done(nil, errNoWay)
}

// openLocked returns nil if the session can have no further circuit. If the relay refuses, the call goes on to the others.
func (k call) openLocked(s *session, others []*link) *Circuit {
	c := newCircuit(s, k.service, s.core.now())
	id, ok := s.addLegLocked(c)
	if !ok {
		return nil
	}
	c.mu.Lock()
	timeout := s.core.cfg.Host.AfterFunc(ConnectTimeout, func() { c.fail(errNoAnswer) })
	c.id, c.called, c.answered = id, true, func(err error) {
		switch timeout.Stop(); {
		case k.eager:
		case err == nil:
			s.core.homes.noteWay(s.link)
			k.done(c, nil)
		case errors.Is(err, errNoAnswer):
			k.done(nil, err)
		default:
			k.through(others)
		}
	}
	c.mu.Unlock()
	s.writeLocked(circuitKind, forEnvelope, appendChunk(nil, openChunk, nil, id, uint64(k.to), uint64(k.service), 0))
	return c
}

func newCircuit(s *session, service Service, spoke time.Duration) *Circuit {
	return &Circuit{session: s, service: service, spoke: spoke, credit: circuitWindow, wake: func() {}}
}

// acceptCircuit takes one that a relay says is from a member.
func (s *session) acceptCircuit(id uint64, from wire.MachineID, service Service) bool {
	c := newCircuit(s, service, never)
	c.id = id
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.core.linkTo(from) == nil || service > OtherService || !s.putLegLocked(id, c) {
		return false
	}
	s.core.cfg.Host.Secure(c, nil)
	s.writeLocked(circuitKind, forEnvelope, appendChunk(nil, creditChunk, nil, id, 0))
	return true
}

// callsLocked reports whether the connection carries a circuit that this end has called.
func (s *session) callsLocked() bool {
	for _, l := range s.circuits {
		if c, isEnd := l.(*Circuit); isEnd && c.called {
			return true
		}
	}
	return false
}

// Connect dials a machine, unless that has a connection. A core that has not been started has no other relays.
func (m *Core) Connect(to wire.MachineID) {
	if l := m.linkTo(to); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.dialLocked(firm)
	}
}
