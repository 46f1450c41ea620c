package tuning

import (
	"sync/atomic"
	"time"
)

const (
	// A node is strained once its asks wait for strainedFrom to be read, in the mean, and fully so from strainedFully.
	// That is well before admission refuses any.
	strainedFrom, strainedFully = 400 * time.Microsecond, 1200 * time.Microsecond
	// The mean is of about strainAsks. One counts for at most longestRead, and all are forgotten after strainMemory with none.
	strainAsks, longestRead, strainMemory = 16, 4 * time.Millisecond, 2 * time.Second
)

// Strain measures how short of CPU the searches on a crowded machine are. It is safe for concurrent use, and may then lose a reading.
type Strain struct{ mean, noted atomic.Int64 }

// Note takes how long an ask has waited to be read.
func (s *Strain) Note(now, waited time.Duration) {
	mean := s.meanAt(now)
	s.mean.Store(int64(mean + (min(waited, longestRead)-mean)/strainAsks))
	s.noted.Store(int64(now))
}

func (s *Strain) meanAt(now time.Duration) time.Duration {
	if now-time.Duration(s.noted.Load()) > strainMemory {
		return 0
	}
	return time.Duration(s.mean.Load())
}

// Of returns a part of most: none without strain, and all of it under full strain.
func (s *Strain) Of(now, most time.Duration) time.Duration {
	const span = strainedFully - strainedFrom
	return most * min(max(s.meanAt(now)-strainedFrom, 0), span) / span
}
