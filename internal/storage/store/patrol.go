package store

import (
	"errors"
	"sync"
	"time"
)

const (
	// PatrolEvery is how often Patrol should be called. More often does no harm.
	PatrolEvery = 5 * time.Second
	// scrubCatchUp is the most time that a late call makes up for.
	scrubCatchUp = time.Minute
)

// patrol is the state of the work that no write calls for.
type patrol struct {
	mu            sync.Mutex
	last          time.Duration // zero before the first round
	resumed       bool          // it has looked for a purge that a restart cut short
	purging       bool
	lastOldFile   uint64 // of the eras before that purge
	shelvesPurged uint64 // the table's PurgeDone, as it was last seen
	// ruinedFor is how long some segment has been suspect, and retryAt what it must reach for the next retryRuined.
	ruinedFor, retryAt time.Duration
}

// Patrol checks the next share of the store's files for damage, looks for a request to purge, and for a segment
// whose deleted records are few but large. It leaves the repairs to Maintain. Now is the time since any moment
// that stays the same over restarts: it says which bytes are due, so that nothing needs saving.
func (s *Store) Patrol(now time.Duration) error {
	p := &s.patrol
	if s.enter() != nil {
		return nil
	}
	defer s.working.RUnlock()
	if !p.mu.TryLock() {
		return nil
	}
	defer p.mu.Unlock()
	if since := now - p.last; since >= 0 && since < PatrolEvery/2 {
		return nil
	}
	from := max(p.last, now-scrubCatchUp)
	if p.last == 0 {
		from = now
	}
	p.last = now
	defer s.retryRuined(p, max(now-from, 0))
	return errors.Join(s.wal.carrySetups(), s.followPurge(p), s.scrubber.scrub(from, now), s.scrubber.weigh())
}
