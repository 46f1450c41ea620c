package link

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
)

// This file is what a machine does for two others that cannot reach each other. It copies the chunks of their
// circuit, and passes on their datagrams, each of which comes inside one of its own, called an envelope.
// It has neither their TLS keys nor the key exported from those, so it can neither read nor forge what it carries.

const (
	// NoRelay is the RelayLimit of a machine that relays nothing.
	NoRelay = -1
	// DefaultRelayLimit is 50 Mbit/s. Whatever its limit, a machine relays no more than half of its uplink.
	DefaultRelayLimit = 6_250_000
)

// relayBudget limits what a machine relays. Envelopes may take three quarters of the limit, and one sender's half of it.
// The rest of them are dropped. Circuits share what envelopes leave, and are slowed by holding their credit back.
type relayBudget struct {
	mu             sync.Mutex // also guards link.envelopes
	all, envelopes ratelimit.Bucket
}

// relayShare returns some quarters of the limit. A second of it may come at once.
func (m *Core) relayShare(quarters int64) ratelimit.Limit {
	limit := cmp.Or(m.cfg.RelayLimit, DefaultRelayLimit)
	limit = min(limit, cmp.Or(m.pacer.rate.Load()/2, limit))
	limit = max(limit*quarters/4, 1)
	return ratelimit.Limit{PerSecond: limit, Burst: max(limit, relayedLimit)}
}

func (m *Core) admitsEnvelope(from *link, now time.Duration, bytes int64) bool {
	b := &m.relayBudget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !m.relayShare(2).Take(&from.envelopes, now, bytes) || !m.relayShare(3).Take(&b.envelopes, now, bytes) {
		return false
	}
	m.relayShare(4).Borrow(&b.all, now, bytes)
	return true
}

// chargeCircuit counts bytes that are relayed, and returns how long it will be until the budget is out of debt.
func (m *Core) chargeCircuit(now time.Duration, bytes int) time.Duration {
	b, limit := &m.relayBudget, m.relayShare(4)
	b.mu.Lock()
	defer b.mu.Unlock()
	limit.Borrow(&b.all, now, int64(bytes))
	return limit.When(b.all, 0) - now
}

func (s *session) receiveEnvelope(t chunkType, value []byte, in *arrival) bool {
	m := s.core
	if t == forwardedChunk {
		m.receiveDatagram(value, &arrival{way: byEnvelope, via: s.link, at: in.at, now: in.now})
		return true
	}
	r := wire.NewReader(value)
	to, datagram := m.linkTo(readMachine(&r)), r.Take(r.Len())
	if r.Err() != nil || to == nil || len(datagram) > relayedLimit {
		return false
	}
	out := to.outlet.Load()
	if h, ok := parseHeader(datagram); !ok || h.from != s.link.id || out == nil {
		return false
	}
	if m.cfg.RelayLimit == NoRelay || !m.admitsEnvelope(s.link, in.now, int64(len(datagram))) {
		m.relayRefused.Add(1)
		return true
	}
	b := newBatch()
	defer batches.Put(b)
	b.add(forwardedChunk, datagram)
	m.sent.add(forRelay, 1, 1, len(b.bytes))
	out.send(b, in.now)
	return true
}

// hop is a relay's part in a circuit, on the connection to one of its ends.
type hop struct {
	session *session
	id      uint64
	other   *hop
	credit  atomic.Int64 // the bytes that this end may still send
}

// maxRelayDebt is how far over its limit a relay may be, and still take a new circuit.
const maxRelayDebt = 2 * time.Second

// splice passes a call on to a machine with which this one has a connection of its own.
func (s *session) splice(id uint64, to wire.MachineID, service Service, now time.Duration) (ok bool) {
	m := s.core
	if m.cfg.RelayLimit == NoRelay || m.chargeCircuit(now, 0) > maxRelayDebt {
		m.relayRefused.Add(1)
		return false
	}
	near, far := &hop{session: s, id: id}, new(hop)
	near.other, far.other = far, near
	near.credit.Store(circuitWindow)
	far.credit.Store(circuitWindow)
	m.linkTo(to).withSession(func(onward *session) {
		if far.session = onward; onward != s && !onward.watcher().is(jammed) {
			far.id, ok = onward.addLegLocked(far)
		}
	})
	if !ok {
		return false
	}
	m.hops.Add(1)
	s.link.mu.Lock()
	ok = s.putLegLocked(id, near)
	if s.link.mu.Unlock(); !ok {
		far.close()
		return false
	}
	m.hops.Add(1)
	m.chargeCircuit(now, messageCost)
	if !far.session.writeLeg(far.id, forRelay, openChunk, nil, uint64(s.link.id), uint64(service), 1) {
		near.close()
	}
	return true
}

func (h *hop) takeData(data []byte, now time.Duration) {
	h.session.core.chargeCircuit(now, len(data)+messageCost)
	if len(data) == 0 || h.credit.Add(-int64(len(data))) < 0 || !h.other.session.writeLeg(h.other.id, forRelay, dataChunk, data) {
		h.close()
		h.other.close()
	}
}

func (h *hop) takeCredit(bytes int, now time.Duration) {
	m := h.session.core
	pass := func() {
		if h.other.credit.Add(int64(bytes)) > circuitWindow {
			h.close()
			h.other.close()
		}
		h.other.session.writeLeg(h.other.id, forRelay, creditChunk, nil, uint64(bytes))
	}
	if wait := m.chargeCircuit(now, 0); wait > 0 && bytes > 0 {
		m.cfg.Host.AfterFunc(wait, pass)
	} else {
		pass()
	}
}

func (h *hop) ended(error) {
	h.session.core.hops.Add(-1)
	h.other.close()
}

func (h *hop) close() {
	if h.session.writeLeg(h.id, forRelay, closeChunk, nil) {
		h.session.core.hops.Add(-1)
	}
}
