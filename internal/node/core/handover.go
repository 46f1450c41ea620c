package core

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/register"
)

// A paired node whose disk refuses a write leaves the lead to its mirror, until it is fit to lead again.

const (
	// moreRoom is the least that a full disk must gain for that, so that the lead does not go back and forth.
	moreRoom = 4 << 20
	// unfitTime is how long any other failure counts.
	unfitTime = time.Minute
)

var errFailingDisk = errors.New("this machine's disk is full or failing, so it counts as away. Free some space or repair the disk; it then catches up by itself")

// fitAgain is what a node waits for before it leads again.
type fitAgain struct {
	room int64
	at   time.Duration
}

// offerLead takes the refusal of a write with so many bytes of records, and returns what its client is told.
func (m *Member) offerLead(refusal error, bytes int64) error {
	_, ofDisk := errors.AsType[*fs.PathError](refusal)
	var next fitAgain
	switch {
	case !m.mirrorCouldTake(bytes):
		return refusal
	case vfs.NoRoom(refusal):
		next.room = m.cfg.Data.Room() + max(bytes, moreRoom)
		if next.room > 2*register.Limit+bytes { // it has run out of its quota or of files, which Room does not show
			next = fitAgain{at: m.cfg.Clock().Mono + unfitTime}
		}
	case ofDisk || m.Witness.Status().Unsaved:
		next.at = m.cfg.Clock().Mono + unfitTime
	default:
		return refusal
	}
	if !m.standAside(next, "until this node's disk can take writes", refusal) {
		return refusal
	}
	return fmt.Errorf("%w; the archive's mirror is taking the lead", refusal)
}

// standAside reports whether the lead is on offer.
func (m *Member) standAside(next fitAgain, howLong string, cause error) bool {
	offered := m.Register.Offer()
	if offered && m.unfit.CompareAndSwap(nil, &next) {
		m.cfg.Log.Warn("leaving the lead to the mirror, "+howLong, "error", cause)
	}
	return offered
}

// startUnfit has a node that starts on a full disk leave the lead with its mirror, if that has it.
func (m *Member) startUnfit() {
	if m.cfg.Mirror != nil {
		m.unfit.Store(&fitAgain{room: moreRoom})
		m.Register.Unfit()
	}
}

func (m *Member) mirrorCouldTake(bytes int64) bool {
	return m.Leader != nil && !m.cfg.Sealed && m.Leader.TakesWrites() && m.Leader.AdmitPaired(max(bytes, 1), 0) == nil
}

// renewOffer comes before a write is routed. Only a write makes the mirror take over, and none may have come during the last offer.
func (m *Member) renewOffer() {
	if m.unfit.Load() != nil && m.mirrorCouldTake(0) {
		m.Register.Offer()
	}
}

// reviewFitness lets a node that has offered the lead take it back.
func (m *Member) reviewFitness() {
	next := m.unfit.Load()
	if next != nil && m.keepReserve() == nil && m.cfg.Data.Room() >= next.room && m.cfg.Clock().Mono >= next.at {
		m.unfit.Store(nil)
		m.Register.Fit()
	}
}

// read is register.Machine.Read, and names a failing disk as the cause of a missing lease.
func (r *replica) read(now clock.Instant) (pending uint64, err error) {
	if pending, err = r.Register.Read(now); err != nil && r.Register.Status().Failing {
		err = errFailingDisk
	}
	return pending, err
}
