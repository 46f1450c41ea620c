package link

import (
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// A reply that is late has been lost, or has met a machine that stands still. Its time does not say which. But a peer numbers its
// datagrams, so a loss leaves a gap, and a stall leaves none. A path is lossless while neither it nor this machine's other
// paths show gaps. It then gets no parity and no try in case of a loss, and a late reply is given the time of a stall.
// journal/stalls-and-losses.md has the measurements.
const (
	// Each datagram that comes earns one credit, and each gap costs lossCost. So only paths that lose under one in lossCost stay lossless.
	lossCost = 8192
	// Paths are lossless from trustFrom on. The credit starts at zero, so a process begins by expecting losses.
	trustFrom               = 2048
	leastCredit, mostCredit = -lossCost, trustFrom + 2*lossCost
	// A path that has lost something is lossy for lossMemory. Meanwhile it earns and costs nothing, so that a few bad ones do not count against all.
	lossMemory = 5 * time.Minute

	// stallSlack is how long a reply on a lossless path may take beyond the round trip.
	stallSlack = wire.HaltTime
)

// lossCredit is what all of a machine's paths have shown.
type lossCredit struct{ atomic.Int32 }

func (c *lossCredit) lossless() bool { return c.Load() >= trustFrom }

// earn may miss another's change that is made at the same moment, which the next one makes up for.
func (c *lossCredit) earn(credit int32) {
	if was := c.Load(); credit < 0 || was < mostCredit {
		c.Store(min(max(was+credit, leastCredit), mostCredit))
	}
}

// pathLosses is a session's part in that.
type pathLosses struct {
	lossyUntil time.Duration
	// missing is the datagram whose lack alone made the path lossy, or zero. It may only have been overtaken.
	missing uint64
}

// losslessLocked is false if either end has met the limit of its uplink, where any burst may overflow a queue.
func (s *session) losslessLocked(now time.Duration) bool {
	return now >= s.lossyUntil && s.core.credit.lossless() && s.core.pacer.rate.Load() == 0 && load(s.link.uplink.Load()).rate() == 0
}

// countLocked takes the number of an authentic datagram, and the highest that had come before it.
// Those that left before this end had the connection's key were not lost on the way.
func (s *session) countLocked(packet, highest uint64, now time.Duration) {
	switch {
	case packet == s.missing:
		s.pathLosses = pathLosses{}
		s.core.credit.earn(lossCost)
	case highest != 0 && packet > highest+1:
		first := now >= s.lossyUntil
		s.noteLossyLocked(now)
		s.missing = (highest + 1) * bit(first && packet == highest+2)
	case now >= s.lossyUntil:
		s.core.credit.earn(1)
	}
}

// noteLossyLocked follows proof that something was lost, either way.
func (s *session) noteLossyLocked(now time.Duration) {
	if now >= s.lossyUntil {
		s.core.credit.earn(-lossCost)
	}
	s.pathLosses = pathLosses{lossyUntil: now + lossMemory}
}
