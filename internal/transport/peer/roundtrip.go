package peer

import (
	"time"

	"tidewater/internal/transport/link"
)

// The resend limit is the longest that the kernel waits before it sends a segment again. Without one that wait doubles
// with each try, and a connection stays silent for seconds after a partition has healed. But a limit under the round trip
// has every segment sent again before it can be acknowledged, and the kernel then ends a busy connection as if it were
// cut. So the limit follows the round trip, which a full queue can lengthen at any time.
const (
	leastResendLimit = time.Second // the least that Linux takes
	// remeasureAfter is the age at which a connection that is sending reads its round trip again.
	remeasureAfter = 500 * time.Millisecond
)

// resendLimit leaves room for the longest expected round trip to double before the next reading.
func resendLimit(longestTrip time.Duration) time.Duration {
	return min((2*longestTrip).Truncate(leastResendLimit)+leastResendLimit, link.AckTimeout)
}

// RoundTrip returns the kernel's estimate, which costs no traffic, and fits the resend limit to it.
func (s *socket) RoundTrip() (usual time.Duration) {
	s.measured = time.Now()
	_ = s.raw.Control(func(fd uintptr) { // fails only once closed
		var longest time.Duration
		usual, longest = kernelRoundTrip(fd)
		s.fitResendLimit(fd, longest)
	})
	return max(usual, time.Microsecond)
}

func (s *socket) fitResendLimit(fd uintptr, longestTrip time.Duration) {
	if limit := resendLimit(longestTrip); limit != s.resendLimit {
		s.resendLimit = limit
		limitResendWait(fd, limit)
	}
}

// followRoundTrip goes with each write.
func (s *socket) followRoundTrip() {
	if time.Since(s.measured) >= remeasureAfter {
		s.RoundTrip()
	}
}
