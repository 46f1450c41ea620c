package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/wire"
)

// The warmer connects to every member ahead of need. Its pause between dials
// grows with congestion, the time that handshakes take beyond their round trips.
// An idle machine then warms 1,000 links in seconds, while processes that share
// one slow down until queueing for its CPUs is short. The pause is
// congestion²/warmScale, but at most warmFactor times congestion, so that
// warming goes on while other work keeps the machine busy.
const (
	warmScale         = 3 * time.Millisecond
	warmFactor        = 3
	assumedCongestion = 8 * time.Millisecond // until measured
	maxCongestion     = 500 * time.Millisecond
	// With this many dials under way the warmer waits, leaving the gate to those that carry a message.
	maxWarmDials = 16
	// introduceWithin bounds the wait for Introduced, since a large cold mesh warms slowly.
	introduceWithin = 3 * time.Second
	// A first ask takes three more round trips for its connection, and a search asks in several stages. From distantTrip on that
	// misses the usual deadline, so the wait is then up to introduceFarWithin.
	distantTrip        = 50 * time.Millisecond
	introduceFarWithin = 5 * time.Minute
)

func (m *Mesh) noteHandshake(took, roundTrip time.Duration) {
	sample := min(max(took-2*roundTrip, 0), maxCongestion)
	m.congestion.Store((3*m.congestion.Load() + int64(sample)) / 4)
}

func (m *Mesh) warmPause() time.Duration {
	congestion := time.Duration(m.congestion.Load())
	return min(congestion*congestion/warmScale, warmFactor*congestion)
}

// pausing reports whether the last dial to reach a peer did so less than a pause ago.
func (m *Mesh) pausing() bool {
	last := m.lastReached.Load()
	return last != nil && time.Since(*last) < m.warmPause()
}

// Introduced reports whether this process has had its chance to connect to every
// member. Until then, some may take it to be down still, and not wait for its answers, and searches
// between it and distant members may time out. Once it is true it stays so.
func (m *Mesh) Introduced() bool {
	if began := m.warmingSince.Load(); began != nil && !m.introduced.Load() {
		waited := time.Since(*began)
		m.introduced.CompareAndSwap(false, waited >= introduceFarWithin || waited >= introduceWithin && !m.anyFar())
	}
	return m.introduced.Load()
}

func (m *Mesh) anyFar() bool {
	return slices.ContainsFunc(m.table.Load().links, func(l *link) bool { return l != nil && time.Duration(l.rtt.Load()) >= distantTrip })
}

func (m *Mesh) warmAll() {
	m.warmingSince.Store(new(time.Now()))
	for {
		select {
		case <-m.joined:
		case <-m.ctx.Done():
			return
		}
		// A member that misses the first pass may just be starting, and is not yet called down.
		m.warmPass(true)
		m.awaitDials()
		m.introduced.Store(true)
		for m.anyCold() && clock.Sleep(m.ctx, time.Second) {
			m.warmPass(false)
		}
	}
}

func (m *Mesh) anyCold() bool {
	return slices.ContainsFunc(m.table.Load().links, func(l *link) bool { return l != nil && l.state() == wire.Cold })
}

// awaitDials lets the dials under way finish, but for those that a paused peer holds up.
func (m *Mesh) awaitDials() {
	began := time.Now()
	for _, l := range m.table.Load().links {
		for l != nil && l.dialing() && time.Since(began) < gateHold {
			if !clock.Sleep(m.ctx, gateHold/25) {
				return
			}
		}
	}
}

func (l *link) dialing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.attempt != nil
}

// warmPass dials each cold link once, in random order so that few dials cross.
func (m *Mesh) warmPass(tentative bool) {
	links := m.table.Load().links
	for _, i := range rand.Perm(len(links)) {
		l := links[i]
		if l == nil || l.state() != wire.Cold {
			continue
		}
		for len(m.dials) >= maxWarmDials {
			if !clock.Sleep(m.ctx, gateHold/10) {
				return
			}
		}
		l.mu.Lock()
		dialed := l.dialLocked(tentative)
		l.mu.Unlock()
		if dialed && !clock.Sleep(m.ctx, m.warmPause()) {
			return
		}
	}
}
