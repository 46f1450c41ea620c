package store

import (
	"sync/atomic"

	"tidewater/internal/model/property"
)

// Stats describes a store. The counters start at zero when it opens.
type Stats struct {
	Records      int64 // live records
	Public       int64 // those of them that anyone may see
	Segments     int
	Damaged      int // segments that were found damaged, and have not been mended
	Unpurged     int // segments that a purge has yet to rewrite
	SegmentBytes int64
	BufferBytes  int // heap held by records that are in no segment yet

	Commits       uint64 // syncs of the log, each for one or more batches
	Flushes       uint64
	Merges        uint64
	MergedRecords uint64
	Scrubbed      uint64 // pieces of segments, of up to 1 MiB, that the scrub has read
	Stalls        uint64 // times that a writer had to flush or merge first
}

type counters struct {
	flushes, stalls atomic.Uint64
}

// Stats returns the current figures without waiting for any write.
func (s *Store) Stats() Stats {
	snap := s.Snapshot()
	defer snap.Release()
	stats := Stats{
		Records:       snap.Records(),
		Public:        snap.For(property.Public).Records(),
		BufferBytes:   snap.bufferBytes(),
		Commits:       s.wal.commits.Load(),
		Flushes:       s.counters.flushes.Load(),
		Merges:        s.rewriter.merges.Load(),
		MergedRecords: snap.rewritten,
		Scrubbed:      s.scrubber.scrubbed.Load(),
		Unpurged:      snap.lineup.unpurged,
		SegmentBytes:  snap.lineup.bytes,
		Stalls:        s.counters.stalls.Load(),
	}
	snap.eachSegment(func(seg *segment) {
		stats.Segments++
		if seg.suspect.Load() {
			stats.Damaged++
		}
	})
	return stats
}

// SegmentBytes is a quicker way to that figure of Stats.
func (s *Store) SegmentBytes() int64 { return s.current.Load().lineup.bytes }
