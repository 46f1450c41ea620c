package planner

import (
	"sync"
	"time"

	"tidewater/internal/pace"
	"tidewater/internal/wire"
)

// lags averages the lag that members report. A report counts only as far as another
// member has lately reported as much, so one member cannot make the network look congested.
// It is safe for concurrent use.
type lags struct {
	mean pace.Mean

	mu sync.Mutex
	// highest are the two highest reports of different members, the higher first.
	highest [2]lagReport
}

type lagReport struct {
	from    wire.NodeID
	lag, at time.Duration
}

func (l *lags) at(now time.Duration) time.Duration { return l.mean.At(now) }

func (l *lags) add(now time.Duration, from wire.NodeID, lag time.Duration) {
	l.mean.Add(now, min(lag, l.note(lagReport{from, lag, now})))
}

// note keeps a report if it is among the highest, and returns the highest lag of any other member.
func (l *lags) note(r lagReport) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, second := &l.highest[0], &l.highest[1]
	for i := range l.highest {
		if r.at-l.highest[i].at > l.mean.Memory {
			l.highest[i].lag = 0
		}
	}
	place := second
	if r.from == first.from {
		place = first
	}
	if r.lag >= place.lag {
		*place = r
	}
	if second.lag > first.lag {
		*first, *second = *second, *first
	}
	if r.from == first.from {
		return second.lag
	}
	return first.lag
}
