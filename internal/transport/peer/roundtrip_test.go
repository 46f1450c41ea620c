package peer

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"tidewater/internal/transport/link"
)

func TestTheResendLimitIsShortOnNearLinksAndNeverUnderTheRoundTrip(t *testing.T) {
	for trip := time.Duration(0); trip < link.AckTimeout; trip += 10 * time.Millisecond {
		if limit := resendLimit(trip); limit <= trip || trip < 500*time.Millisecond && limit != leastResendLimit {
			t.Fatalf("with a round trip of %v the limit is %v", trip, limit)
		}
	}
}

func TestASendingLinkFitsItsResendLimitToTheRoundTrip(t *testing.T) {
	a := newAlliance(t, 1)
	node := start(t, a, 0)
	tcp, err := net.Dial("tcp", a.Roster.Members[0].Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	s, _, err := node.secure(t.Context(), tcp, tls.Client)
	if err != nil {
		t.Fatal(err)
	}
	s.socket.resendLimit, s.socket.measured = link.AckTimeout, time.Now().Add(-remeasureAfter) // as after a spell of long round trips
	if _, err := s.Write([][]byte{{0}}, false); err != nil || s.socket.resendLimit != leastResendLimit {
		t.Errorf("the limit on loopback is %v: %v", s.socket.resendLimit, err)
	}
}
