package witness

import (
	"time"

	"tidewater/internal/base/clock"
)

// A register's first claim may need a witness that has just stopped, which in turn can be judged only by this node's listing.
// So a node whose register is slow to begin stands in for it, and publishes as it did before it paired. Until that claim no write
// is made, and the node answers from its store under its own lease. A beat needs the same lease, and vouches for no more.

// standInAfter is how long a node that has just paired publishes nothing, if its register does not begin.
const standInAfter = 3 * time.Second

// standIn is a pairer's state of that.
type standIn struct {
	// since is when the pairing became fresh, and incarnation in which. That is zero while it is not fresh.
	since       time.Duration
	incarnation uint64
	given       uint64 // to Courier.StandIn, last
}

func (pr *pairer) stepStandIn(now clock.Instant, status *Status, incarnation uint64) {
	s := &pr.standIn
	if pr.pairing != fresh {
		s.incarnation = 0
	} else if s.incarnation == 0 {
		s.since, s.incarnation = now.Mono, incarnation
	}
	var next uint64
	unbegun := status.Paired && !pr.logged.Open && pr.logged.LogEpoch <= s.incarnation
	if unbegun && status.Answers && status.Incarnation == s.incarnation && now.Mono >= s.since+standInAfter {
		next = s.incarnation
	}
	if next != s.given {
		s.given = next
		pr.cfg.Courier.StandIn(next)
	}
}
