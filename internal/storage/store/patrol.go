package store

import (
	"errors"
	"sync"
	"time"
)

const (
	// PatrolEvery is how often Patrol should be called. More often does no harm.
	PatrolEvery = 5 * time.Second
	// Every byte is checked once in scrubPeriod, which doubles until that takes no more than scrubRate bytes
	// a second. It is no whole day, so that a node which is off every night does not always miss the same bytes.
	scrubPeriod = 25 * time.Hour
	scrubRate   = 1 << 20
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
	weighed       int    // the part that was weighed last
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
	return errors.Join(s.wal.carrySetups(), s.followPurge(p), s.scrub(from, now), s.weigh(p))
}

// scrub checks what is due after one time and by another. A damaged segment is reported when it is mended.
func (s *Store) scrub(after, until time.Duration) (err error) {
	snap := s.Snapshot()
	defer snap.Release()
	period := scrubPeriod
	for snap.lineup.bytes > scrubRate*int64(period/time.Second) {
		period *= 2
	}
	// due returns the pieces of a file, counted on through the periods. Its number puts it out of step with others.
	due := func(file uint64, pieces int) (first, end int64) {
		phase := float64(file*0x9e3779b97f4a7c15>>40) / (1 << 24)
		reached := func(t time.Duration) int64 { return int64((t.Seconds()/period.Seconds() + phase) * float64(pieces)) }
		return reached(after), reached(until)
	}
	for _, seg := range snap.lineup.segments {
		pieces := seg.Pieces()
		for n, end := due(seg.file, pieces); n < end && !seg.suspect.Load(); n++ {
			piece := int(n % int64(pieces))
			if _, damage := seg.Scrub(piece); damage == nil && piece == 0 {
				err = errors.Join(err, s.saver.scrubBeside(seg))
			}
			s.counters.scrubbed.Add(1)
		}
	}
	if first, end := due(1, 1); first < end {
		err = errors.Join(err, s.saver.scrubLogs(), s.saver.scrubShelved())
	}
	return err
}

// weigh takes the next segment with new deletions, and has it rewritten if they take too many of its bytes.
func (s *Store) weigh(p *patrol) error {
	snap := s.Snapshot()
	defer snap.Release()
	for range snap.lineup.segments {
		p.weighed = (p.weighed + 1) % len(snap.lineup.segments)
		seg, deleted := snap.lineup.segments[p.weighed], snap.parts[p.weighed].Deleted
		if seg.weighed == deleted.Len() || seg.suspect.Load() {
			continue
		}
		seg.weighed = deleted.Len()
		share, err := seg.DeadShare(deleted)
		if share*wasteShare >= 1 {
			seg.hollow.Store(true)
			s.wake()
		}
		return err
	}
	return nil
}
