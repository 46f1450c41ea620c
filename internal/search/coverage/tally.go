package coverage

import (
	"sync"
	"time"
)

// tallyHours is how far a Tally looks back, beside the hour that has begun.
const tallyHours = 24

// Tally counts, for the last day, a planner's searches and those from which each archive was missing. Its zero value is empty,
// and it is safe for concurrent use. Times are on the monotonic clock.
type Tally struct {
	mu    sync.Mutex
	hours [tallyHours + 1]tallied
}

type tallied struct {
	hour     int64
	searches uint64
	missing  map[string]uint64
}

// Add counts a search. It blames no archive that was left out for the client's limit, or by a planner too busy or late to ask any.
// Nor does it keep a name that is no member's, which any client's token could bring.
func (t *Tally) Add(now time.Duration, r *Report, member func(archive string) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	hour := int64(now / time.Hour)
	h := &t.hours[hour%int64(len(t.hours))]
	if h.missing == nil || h.hour != hour {
		*h = tallied{hour: hour, missing: map[string]uint64{}}
	}
	h.searches++
	for _, m := range r.Missing {
		if m.Reason != OverBudget && (r.Asked > 0 || m.Reason == Unreachable || m.Reason == Unsupported) && member(m.Archive) {
			h.missing[m.Archive]++
		}
	}
}

// Day returns how many searches there were, and from how many each archive was missing.
func (t *Tally) Day(now time.Duration) (searches uint64, missing map[string]uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	missing = map[string]uint64{}
	for _, h := range t.hours {
		if int64(now/time.Hour)-h.hour <= tallyHours {
			searches += h.searches
			for archive, count := range h.missing {
				missing[archive] += count
			}
		}
	}
	return searches, missing
}
