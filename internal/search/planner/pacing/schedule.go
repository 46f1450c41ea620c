package pacing

import "time"

// Schedule has the time limits of the stage that asks, and sizes its waves to fit them. Points in time are on the monotonic clock.
type Schedule struct {
	Shape
	// Began is when the stage did, and Ends when it stops waiting. That only moves earlier.
	Began, Ends time.Duration
	// Slowest is the longest round trip to a target that has been looked at.
	Slowest time.Duration
	// Lag is how long messages waited for this process to read them when the search began.
	Lag time.Duration
	// Tight says that a target's best match is near its bound, once its keys are proved.
	Tight bool
}

// Midway is when half of the stage's time has passed.
func (s *Schedule) Midway() time.Duration { return s.Began + (s.Ends-s.Began)/2 }

// Round is the time allowed for one ask and its reply.
func (s *Schedule) Round() time.Duration { return s.Slowest + Tuned.Turnaround + 2*s.Lag }

// FetchAt is when to stop waiting for slow first replies before asking for what the page still lacks. It and WorstCaseAt
// are as late as the deadline allows, since a slow reply may yet make those asks needless. But however distant one
// member is, half of the time is left for the others.
func (s *Schedule) FetchAt() time.Duration {
	return min(max(s.Ends-2*s.Round(), min(s.Began+s.Round(), s.Ends-s.Round()), min(s.Began+s.Slowest, s.Midway())), s.Ends)
}

// WorstCaseAt is when to ask for all that the page would need if every open ask failed.
func (s *Schedule) WorstCaseAt() time.Duration {
	return max(min(s.FetchAt()+s.Round(), s.Ends-s.Round()), s.FetchAt())
}

// Patience is how long the next wave waits for a member at a given round trip.
func Patience(rtt, lag time.Duration) time.Duration { return rtt + rtt/8 + Tuned.WaveWait + 3*lag }

// Overdue returns how long the reply of a machine may take, by its round trip and the wait in its queue.
func Overdue(rtt, load time.Duration) time.Duration { return rtt + rtt/4 + 2*load + Tuned.HedgeSlack }

// KeeperTrip returns the longest round trip to a keeper whose proofs can still be waited for. They must leave time for an
// ask and its retry, unless they take hardly any.
func (s *Schedule) KeeperTrip(now time.Duration) time.Duration {
	return max(s.Ends-s.Round()-s.Slowest-now, Tuned.CheapTrip)
}
