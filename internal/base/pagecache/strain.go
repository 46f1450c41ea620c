package pagecache

import (
	"math"
	"sync/atomic"
	"time"
)

// A few searches make a third of all reads. On a disk that cannot keep up, they would take the many cheap ones down with
// them. So while cheap readings wait too long, a dear one pauses before each batch, and the longer the more it has read.
// The processes that share a disk need no word between them, since all see the same waits.

const (
	// cheapReads is the most that a cheap reading has asked of the disk.
	cheapReads = 24
	// strainStep is how often the strain changes: up if one cheap batch in lateShare took busyDisk, and otherwise down.
	strainStep, lateShare = 100 * time.Millisecond, 8
	// A reading of n reads pauses for about strain × n²/2 in all. So the least strain costs half a second at 1,000 reads, and the most at 100.
	leastStrain, mostStrain = time.Microsecond, 100 * time.Microsecond
	// mostPause lets a search with a late deadline finish even on a disk that is always slow.
	mostPause = 200 * time.Millisecond
)

// strain is how much dear readings yield. The disk's lock guards all but its level.
type strain struct {
	level         atomic.Int64 // a time.Duration
	since         time.Time
	batches, late int // cheap ones, since then
}

// note follows a batch.
func (s *strain) note(cheap bool, sent time.Time) {
	now := time.Now()
	if cheap {
		if s.batches++; now.Sub(sent) >= busyDisk {
			s.late++
		}
	}
	steps := now.Sub(s.since) / strainStep
	if steps == 0 {
		return
	}
	level := time.Duration(s.level.Load())
	if s.late > 1 && s.late*lateShare >= s.batches {
		level = min(max(2*level, leastStrain), mostStrain)
	} else if level = time.Duration(float64(level) * math.Pow(0.8, float64(steps))); level < leastStrain/2 {
		level = 0
	}
	s.level.Store(int64(level))
	s.since, s.batches, s.late = now, 0, 0
}

// yield pauses for the reads that a reading has made since it last did.
func (r *Reader) yield(c *Cache) error {
	pause := time.Duration(c.disk.strain.level.Load()) * time.Duration((r.reads-r.yielded)*max(r.reads-cheapReads, 0))
	if pause == 0 {
		r.yielded = r.reads
	}
	if !r.Yields || pause < time.Millisecond {
		return nil
	}
	r.yielded = r.reads
	over := make(chan struct{})
	defer time.AfterFunc(min(pause, mostPause), func() { close(over) }).Stop()
	return r.receive(c, over)
}
