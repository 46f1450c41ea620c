package peer

import (
	"testing"
	"time"

	"tidewater/internal/transport/wire"
)

func TestTheResendLimitIsShortOnNearLinksAndNeverUnderTheRoundTrip(t *testing.T) {
	for trip := time.Duration(0); trip < ackTimeout; trip += 10 * time.Millisecond {
		if limit := resendLimit(trip); limit <= trip || trip < 500*time.Millisecond && limit != leastResendLimit {
			t.Fatalf("with a round trip of %v the limit is %v", trip, limit)
		}
	}
}

func TestASendingLinkFitsItsResendLimitToTheRoundTrip(t *testing.T) {
	a := newAlliance(t, 2)
	node, other := start(t, a, 0), start(t, a, 1)
	node.reaches(t, other)
	l := node.linkTo(1)
	l.mu.Lock()
	s := l.conn.socket
	s.resendLimit, s.measured = ackTimeout, time.Now().Add(-remeasureAfter) // as after a spell of long round trips
	l.mu.Unlock()
	node.Send(1, wire.Gossip, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.resendLimit != leastResendLimit {
		t.Errorf("the limit on loopback is %v", s.resendLimit)
	}
}
