package answer

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/storage/store"
)

// generation is how many deleted ids are remembered at least. Twice as many take about 8 MiB.
const generation = 1 << 17

// lately remembers when records were deleted, so that a planner can tell one that was replaced from one that was deleted and written again.
type lately struct {
	mu sync.Mutex
	// Every delete since known is in one of the maps, which give its time by the hash of its id.
	known        time.Duration
	newer, older map[uint64]time.Duration
	turned       time.Duration // when newer was begun
}

func (l *lately) note(ids idset.Set, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if l.newer == nil || len(l.newer) == generation {
			l.known, l.turned = max(l.known, l.turned), now
			l.older, l.newer = l.newer, map[uint64]time.Duration{}
		}
		l.newer[id] = now
	}
}

// mayHaveLost reports whether the record of one of some hits may have been deleted since a time.
func (l *lately) mayHaveLost(hits []store.Hit, since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return since <= l.known || slices.ContainsFunc(hits, func(hit store.Hit) bool {
		id := hashID(hit.ID)
		return max(l.newer[id], l.older[id]) >= since
	})
}
