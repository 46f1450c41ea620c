package api

import (
	"time"

	"tidewater/internal/idset"
)

const (
	// recentFor is how long the ids of a finished write stay in recentIDs.
	recentFor = 2 * time.Second
	// mostListed is the most ids that a write may have there. A larger one counts as having every id.
	mostListed = 1024
)

// recentIDs counts, for each id, the writes that are under way or finished a moment ago. It shows at once that
// a write shares no id with them. Comparing each write with every other would make a backlog feed itself.
type recentIDs struct {
	writes   map[uint64]int32
	large    int             // writes whose ids are not listed
	finished []finishedWrite // those still counted, in order
	dropped  time.Time       // when the last write that is no longer counted finished
}

func (r *recentIDs) count(ids idset.Set, change int32) {
	if len(ids) > mostListed {
		r.large += int(change)
		return
	}
	if r.writes == nil {
		r.writes = map[uint64]int32{}
	}
	for _, id := range ids {
		if r.writes[id] += change; change < 0 && r.writes[id] == 0 {
			delete(r.writes, id)
		}
	}
}

// add counts a write, and reports whether it is sure that no other with one of its ids
// is under way, or has finished since it arrived.
func (r *recentIDs) add(ids idset.Set, arrived time.Time) (alone bool) {
	for len(r.finished) > 0 && arrived.Sub(r.finished[0].at) > recentFor {
		r.count(r.finished[0].ids, -1)
		r.dropped, r.finished[0] = r.finished[0].at, finishedWrite{}
		r.finished = r.finished[1:]
	}
	before := len(r.writes)
	r.count(ids, 1)
	return r.large == 0 && len(r.writes) == before+len(ids) && r.dropped.Before(arrived)
}
