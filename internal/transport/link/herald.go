package link

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

// Most pairs seldom talk, so each peer would learn only by a late reply that this machine halts, or has a poor uplink.
// The herald tells the distant ones, which then choose other relays, keepers and copies. Near peers have time in any case.
const (
	// A change is told to tellAtOnce peers every tellEvery, since the machine or its line may be overloaded. The machines
	// of one host halt together, so they share that number.
	tellAtOnce, tellEvery = 100, 200 * time.Millisecond
	// Changes are at least changeEvery apart.
	changeEvery = 15 * time.Second
)

type herald struct {
	core  *Core
	alarm *alarm

	mu         sync.Mutex
	nextChange time.Duration
	untold     []*link
}

// poorRate returns the rate to announce in place of another. It is zero unless the line is poor, and follows only large changes.
func poorRate(announced uint32, rate int64) uint32 {
	switch was := int64(announced); {
	case rate > was/3 && rate < was*3:
		return announced
	case rate < wire.PoorRate:
		return uint32(rate)
	}
	return 0
}

func (h *herald) ring(now time.Duration) {
	for _, l := range h.step(now) {
		l.withSession(func(s *session) {
			s.noticeLocked()
			if !isPoor(s.core.pacer.rate.Load()) && l.toldPoor.Swap(false) {
				s.writeLocked(controlKind, forHandshake, s.appendLoadLocked(nil, now))
			}
		})
	}
}

func isPoor(rate int64) bool { return rate != 0 && rate < wire.PoorRate }

// step changes the machine's standing if that is due, and returns the next peers to tell.
func (h *herald) step(now time.Duration) (tell []*link) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m, was := h.core, h.core.standing.Load()
	halting, rate := m.halts.halting(now, was.halting), poorRate(was.poorRate, m.pacer.rate.Load())
	switch {
	case halting == was.halting && rate == was.poorRate:
	case now < h.nextChange:
		h.alarm.by(now, h.nextChange)
	default:
		m.changeStanding(func(s *standing) { s.halting, s.poorRate = halting, rate })
		h.untold = fromNext(m.linksThat((*link).heralded), h.untold)
		h.nextChange = now + changeEvery
	}
	if len(h.untold) == 0 && !isPoor(m.pacer.rate.Load()) { // a peer that avoids this machine would get no datagram that says so
		h.untold = m.linksThat(func(l *link) bool { return l.toldPoor.Load() && l.state() == wire.Up })
	}
	n := min(len(h.untold), divideUp(tellAtOnce, m.table.Load().neighbours))
	if tell, h.untold = h.untold[:n], h.untold[n:]; n > 0 {
		h.alarm.by(now, now+tellEvery)
	} else if halting {
		h.alarm.by(now, now+changeEvery)
	}
	return tell
}

// fromNext rotates a list of peers to begin with those that were still untold, so that frequent changes do not leave them out.
func fromNext(peers, untold []*link) []*link {
	if len(untold) == 0 {
		return peers
	}
	i := max(slices.Index(peers, untold[0]), 0)
	return slices.Concat(peers[i:], peers[:i])
}

// heralded reports whether the two ends tell each other of changes.
func (l *link) heralded() bool {
	return l.roundTrip() >= farTrip && !wire.Path{RTT: l.roundTrip()}.Remote()
}

// halts reports whether the peer has said so, and would say if it no longer did.
func (l *link) halts() bool { return l.halting.Load() && l.heralded() }
