package planner

import (
	"time"

	"tidewater/internal/wire"
)

// admission decides how much work the planner's searches may cause. It is all that the stages know of overload.
type admission interface {
	// admit returns how many requests may be sent now: between d.need and d.want, or none.
	admit(now time.Duration, d demand) int
	// reported takes the lag that a member reported with a reply that a search was waiting for.
	reported(now time.Duration, from wire.NodeID, lag time.Duration)
	// timedOut notes that a search ran out of time.
	timedOut(now, waited time.Duration)

	// lag returns how long messages have lately waited to be read.
	lag(now time.Duration) time.Duration
	// margin returns how long this process may have to wait for a CPU before it can write a reply.
	margin(now time.Duration) time.Duration
	// overloaded reports whether ordinary searches are being turned away.
	overloaded(now time.Duration) bool
}

// demand is some work that a search wants to do, counted in requests.
type demand struct {
	need, want int
	members    int           // of the roster
	lag        time.Duration // when the search began

	// asks says that these are asks for records, and not preparation. The rest is set only then.
	asks bool
	// asked and probed count the search's requests so far.
	asked, probed int
	// cutShort says that probes which would have paid were not allowed, or did not come back in time.
	cutShort bool
	// longestWait, unless nil, returns the longest wait that a member which the search cannot do without has reported since a given time.
	longestWait func(since time.Duration) time.Duration
}

// demand returns a demand for work that is done whole or not at all.
func (j *job) demand(requests int) demand {
	return demand{need: requests, want: requests, members: len(j.roster.Members), lag: j.lag}
}
