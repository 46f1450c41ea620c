package gossip

import (
	"slices"
	"time"
)

// A beat's age is summed hop by hop. The sum must include the time in flight, or a frame that sat for a minute in a
// paused node's socket would seem recent. So every frame carries a timestamp from the sender's monotonic clock, and echoes
// the receiver's last timestamp. The receiver takes the echo, on its own clock, as the moment at which the frame's ages
// were true, and adds all the time since.
//
// The sender adds to the echo the time for which it held the timestamp, since that time has passed for the receiver too. So
// a hop overstates an age by at most the timestamp's own time in flight, however seldom the receiver sends.

// drift allows for clocks that run at different rates: one part in drift of the time held is not added to an echo. Two
// clocks differ by that much if NTP slews both at its limit, in opposite directions.
const drift = 1000

// echo is a lower bound on a neighbour's monotonic clock.
type echo struct {
	timestamp, received time.Duration
}

// at returns a time that the neighbour's clock has reached when ours reads now.
func (e echo) at(now time.Duration) time.Duration {
	held := now - e.received
	return e.timestamp + held - held.Abs()/drift
}

// observe takes a timestamp, unless an earlier one that travelled faster gives a tighter bound.
func (e *echo) observe(timestamp, now time.Duration) {
	if timestamp > e.at(now) {
		*e = echo{timestamp, now}
	}
}

// spread holds the ages at which the latest pushes arrived.
type spread struct {
	ages [32]time.Duration
	next int
}

func (s *spread) observe(age time.Duration) {
	s.ages[s.next] = age
	s.next = (s.next + 1) % len(s.ages)
}

// estimate returns how long news takes to reach the farthest member. It starts from
// the upper quartile, which one lying parent among several cannot move far.
func (s *spread) estimate() time.Duration {
	ages := s.ages
	slices.Sort(ages[:])
	return ages[len(ages)*3/4] / 4 * 5
}
