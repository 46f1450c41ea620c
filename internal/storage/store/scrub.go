package store

import (
	"errors"
	"sync/atomic"
	"time"
)

// scrubber reads the store's files a share at a time, to find damage and segments that are mostly dead bytes.
// It repairs nothing. The patrol calls it, one call at a time.
type scrubber struct {
	current *current
	saver   *saver
	wake    func()

	weighed  int // the part that was weighed last
	scrubbed atomic.Uint64
}

const (
	// Every byte is checked once in scrubPeriod, which doubles until that takes no more than scrubRate bytes
	// a second. It is no whole day, so that a node which is off every night does not always miss the same bytes.
	scrubPeriod = 25 * time.Hour
	scrubRate   = 1 << 20
)

// scrub checks what is due after one time and by another. A damaged segment is reported when it is mended.
func (sc *scrubber) scrub(after, until time.Duration) (err error) {
	snap := sc.current.hold()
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
				err = errors.Join(err, sc.saver.scrubBeside(seg))
			}
			sc.scrubbed.Add(1)
		}
	}
	if first, end := due(1, 1); first < end {
		err = errors.Join(err, sc.saver.scrubLogs(), sc.saver.scrubShelved())
	}
	return err
}

// weigh takes the next segment with new deletions, and has it rewritten if they take too many of its bytes.
func (sc *scrubber) weigh() error {
	snap := sc.current.hold()
	defer snap.Release()
	for range snap.lineup.segments {
		sc.weighed = (sc.weighed + 1) % len(snap.lineup.segments)
		seg, deleted := snap.lineup.segments[sc.weighed], snap.parts[sc.weighed].Deleted
		if seg.weighed == deleted.Len() || seg.suspect.Load() {
			continue
		}
		seg.weighed = deleted.Len()
		share, err := seg.DeadShare(deleted)
		if share*wasteShare >= 1 {
			seg.hollow.Store(true)
			sc.wake()
		}
		return err
	}
	return nil
}
