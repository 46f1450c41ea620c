package link

import (
	"cmp"
	"time"
)

// A peer that seems distant or halting is avoided, so no traffic would show that it has recovered. While a link holds
// either against its peer it therefore pings, ever more seldom. The answer brings a round trip, and word that the peer halts no more.
const (
	// A round trip is in doubt if it is over the connection's least by half and by farTrip, or is doubtfulTrip or more.
	// The latter may be of a connection that was made through a full queue.
	doubtfulTrip = 400 * time.Millisecond
	// freshTrip is how long a reading is reason enough to drop a reply.
	freshTrip = 2 * time.Second
	// The wait between reviews starts in proportion to the alliance, and doubles so many times.
	reviewDoublings = 3
	// A peer says unasked when it halts no more, unless it takes this one to be near. And all machines of an alliance may halt.
	// So the reviews of halts are far enough apart for all of them together to take under a ping a second.
	haltReviewPerMember = 2 * time.Second
)

// review is a session's part in that.
type review struct {
	leastTrip  time.Duration
	measuredAt time.Duration
	doubt      doubt
	reviews    uint8 // since that began
	nextReview Timer // nil while none is due
}

// setTripLocked takes a reading of the round trip.
func (c *Conn) setTripLocked(trip, now time.Duration) {
	c.link.rtt.Store(int64(trip))
	if s := c.session; s != nil {
		s.leastTrip, s.measuredAt = min(trip, cmp.Or(s.leastTrip, trip)), now
		s.planReviewLocked()
	}
}

// sureTripLocked returns the round trip if that has just been read, and otherwise the least that it has been.
func (s *session) sureTripLocked(now time.Duration) time.Duration {
	if now-s.measuredAt < freshTrip {
		return s.link.roundTrip()
	}
	return s.leastTrip
}

// doubt is a reason for reviews.
type doubt uint8

const (
	noDoubt doubt = iota
	ofHalts
	ofTrip
)

func (s *session) doubtLocked() doubt {
	switch {
	case s.conn.cause != nil:
	case s.link.roundTrip() >= min(s.leastTrip*3/2+farTrip, doubtfulTrip):
		return ofTrip
	case s.link.halts():
		return ofHalts
	}
	return noDoubt
}

// planReviewLocked follows each thing that is learnt of the peer.
func (s *session) planReviewLocked() {
	if doubt := s.doubtLocked(); doubt != s.doubt {
		if s.nextReview != nil {
			s.nextReview.Stop()
		}
		s.doubt, s.nextReview, s.reviews = doubt, nil, 0
	}
	if s.doubt == noDoubt || s.nextReview != nil {
		return
	}
	m := s.core
	wait := m.longestIdleWait() << s.reviews
	if s.doubt == ofHalts {
		wait = max(wait, time.Duration(m.table.Load().roster.Slots())*haltReviewPerMember)
	}
	var timer Timer
	timer = m.cfg.Host.AfterFunc(m.random.within(wait), func() {
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		if s.nextReview == timer {
			s.nextReview, s.reviews = nil, min(s.reviews+1, reviewDoublings)
			s.reviewLocked(m.now())
			s.planReviewLocked()
		}
	})
	s.nextReview = timer
}

// reviewLocked asks nothing of a slow server, which is pinged for all its links together.
func (s *session) reviewLocked(now time.Duration) {
	switch {
	case s.watcher().slow():
	case s.link.proven.Load():
		s.pingLocked(now)
	default:
		s.pingByStreamLocked(now)
	}
}

// doubtTripLocked follows a reply that was dropped as late. An old reading may be to blame.
func (s *session) doubtTripLocked(p *parcel, now time.Duration) {
	if now-s.measuredAt >= freshTrip && now-p.arrived < s.leastTrip && !s.core.pacer.crowded() {
		s.reviewLocked(now)
	}
}
