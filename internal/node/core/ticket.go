package core

import (
	"cmp"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/witness"
	"tidewater/internal/storage/mirror"
)

// pledgePoll is how often a write looks whether the pledge that it waits for has been stored.
const pledgePoll = 50 * time.Millisecond

// Ticket is a write's wait for the mirror, and then for the witnesses. One goroutine at a time may use it.
type Ticket struct {
	member  *Member
	seq     uint64
	deleted []string

	shipped   *mirror.Ticket // nil unless the mirror is awaited
	asked     clock.Instant  // no later than the request that the mirror last answered; zero if it was not awaited
	process   uint64         // of the mirror, which stored the write
	held      time.Duration  // by the searches that the mirror answered
	leased    time.Duration  // to other processes of the mirror
	committed bool
	witnessed *witness.Ticket // nil unless writes are witnessed
	// Witnessed is set once a write quorum of witnesses have stored the write.
	Witnessed bool
}

// Step sends what is due. Until it is done, it must be called again after wait, or as soon as wake
// is called, which must not block. The write may be acknowledged once Step is done without an error, and Held has passed.
func (t *Ticket) Step(now clock.Instant, wake func()) (wait time.Duration, done bool, err error) {
	if t.shipped != nil {
		receipt := t.shipped.Receipt(wake)
		if receipt == nil {
			return time.Second, false, nil
		}
		if t.shipped, t.asked, t.process, t.held = nil, receipt.Asked, receipt.Process, max(t.held, receipt.Held); receipt.Err != nil {
			return 0, true, receipt.Err
		}
	}
	if !t.committed {
		if err := t.commit(now); err != nil {
			return 0, true, err
		}
	}
	if t.witnessed != nil && !t.Witnessed {
		if wait, done, err = t.witnessed.Step(now, wake); !done || err != nil {
			return wait, done, err
		}
		// The mirror may have restarted from an old folder since, and passed its check before the witnesses had the write.
		if t.Witnessed = true; t.asked != (clock.Instant{}) && now.Age(t.asked) >= witness.MirrorTime {
			t.shipped = t.member.Leader.Ship(t.deleted)
			return t.Step(now, wake)
		}
	}
	ends, known := t.member.Witness.LeasesEnd(t.process, t.witnessed, len(t.deleted) > 0)
	// A node that has lost its pledge, as by a reset, no longer knows of the leases. The status shows that first.
	if t.member.Leader != nil && !t.member.Witness.Status().Writes {
		return 0, true, witness.ErrRecovering
	}
	t.leased = max(t.leased, ends)
	return pledgePoll, known, nil
}

// commit tells the mark and the witnesses of the write. That follows the mirror, since a node that is restored from there must lack none that they know of.
func (t *Ticket) commit(now clock.Instant) (err error) {
	t.witnessed, err = t.member.Witness.Committed(now, t.seq)
	t.committed = true
	return err
}

// AwaitsMirror reports whether the write is on its way to the mirror, over a link that has not fallen silent.
func (t *Ticket) AwaitsMirror() bool { return t.shipped != nil }

// Held returns when, on the monotonic clock, no process of the mirror can answer without the write, and no search that
// one answered can return a record that it deleted.
func (t *Ticket) Held() time.Duration { return max(t.held, t.leased) }

// Abandon ends a wait that is not done, and returns the error for the write.
func (t *Ticket) Abandon() error {
	if t.shipped != nil {
		return fmt.Errorf("%w: it has not stored the write in time", cmp.Or(t.member.Leader.Status().Problem, mirror.ErrAway))
	}
	if t.witnessed != nil {
		t.witnessed.Abandon()
	}
	return witness.ErrUnwitnessed
}
