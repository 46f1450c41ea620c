package core

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
)

// What a member does under a home lease, and while it owes one. Package witness keeps both.

// ErrOwed is within the outcome of a delete or a hiding that has taken effect, and may not be acknowledged yet.
var ErrOwed = errors.New("an earlier process with this node's key was not seen to end, and may still show the records to its own clients")

// homeLease is witness.HomeLease.Since, for a member that may use it.
func (m *Member) homeLease(now clock.Instant) (since clock.Instant, left time.Duration) {
	if !m.queues() || !m.Witness.Status().Answers {
		return since, 0
	}
	return m.Witness.Home.Since(now)
}

// unconfirmedSince is a planner.Config's.
func (m *Member) unconfirmedSince(now clock.Instant) time.Time {
	if since, left := m.homeLease(now); left > 0 && !m.Witness.Leased(now) {
		return time.UnixMicro(since.Wall).UTC()
	}
	return time.Time{}
}

func (m *Member) readsAtHome() bool {
	_, left := m.homeLease(m.cfg.Clock())
	return left > 0
}

var errNoLease = errors.New("this node has neither its witnesses' lease nor a home lease, so a copy of it may have deleted records")

// Shows returns nil while a member with no register may send records straight from its store. A successor waits out both leases.
func (m *Member) Shows() error {
	if m.Witness.Leased(m.cfg.Clock()) || m.readsAtHome() {
		return nil
	}
	return errNoLease
}

// debt returns the member's. A register has none: it begins only once that is paid, and no home lease begins until it is closed.
func (m *Member) debt(now clock.Instant) witness.Debt {
	if m.paired() {
		return witness.Debt{}
	}
	return m.Witness.Home.Debt(now)
}

// noteDeletes is called for each stored write that waits for searches.
func (w *Write) noteDeletes() {
	if w.deleted[0] != answer.AnyID {
		w.member.hasDeleted.Store(true)
	}
}

// owed returns why a write that has had its round may still not be acknowledged, or nil.
func (w *Write) owed() error {
	if len(w.deleted) == 0 || w.registered {
		return nil
	}
	const remedy = "If you know that it has ended, run `tidewater vouch --ended --dir NODE_DIR`"
	switch d := w.member.debt(w.at.cfg.Clock()); {
	case d == witness.Debt{} || !d.Foreign && !w.member.hasDeleted.Load():
		return nil
	case !d.Unheard:
		return fmt.Errorf("%w. Deletes and hidings take effect at once, and are acknowledged in %v. %s", ErrOwed, d.Left.Round(time.Second), remedy)
	}
	return fmt.Errorf("%w. Deletes and hidings take effect at once, and are acknowledged once the witnesses that it had at its vouch or accept-loss are back. %s", ErrOwed, remedy)
}

// Local implements Archive.
func (m *Member) Local() (l schema.Local) {
	now := m.cfg.Clock()
	l.CutOff = m.queues() && m.Witness.Status().Writes && !m.Witness.Leased(now)
	l.Withholds = m.queues() && m.Reads() != nil && !m.readsAtHome()
	l.Queued, l.QueuedSince, _ = m.backlog.read()
	if l.UnconfirmedSince = m.unconfirmedSince(now); !l.UnconfirmedSince.IsZero() {
		_, left := m.homeLease(now)
		l.HomeLeaseEnds = time.UnixMicro(now.Add(left).Wall).UTC()
	}
	// The remedy for a debt is a vouch, which at a node that is not confirmed would also pass an old disk.
	if d := m.debt(now); m.Reads() == nil {
		if l.OwesDeletes = d != (witness.Debt{}); !d.Unheard {
			l.OwedSeconds = int64((d.Left + time.Second - 1) / time.Second)
		}
	}
	return l
}
