package cpu

import (
	"sync"
	"time"
)

// shareSpan is the least time over which a share is measured.
const shareSpan = 50 * time.Millisecond

// Share measures how many cores the process has lately had. It is safe for concurrent use.
type Share struct {
	// Used returns the process's CPU time so far.
	Used func() time.Duration

	mu          sync.Mutex
	since, used time.Duration
	cores       float64
}

// NewShare returns the Share of this process.
func NewShare() *Share { return &Share{Used: timeUsed, used: timeUsed()} }

// At takes the time on a clock that was zero at NewShare.
func (s *Share) At(now time.Duration) (cores float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if span := now - s.since; span >= shareSpan {
		used := s.Used()
		s.since, s.used, s.cores = now, used, float64(used-s.used)/float64(span)
	}
	return s.cores
}
