package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/replication/register"
)

// VersionConfirmed reports whether a later process will exceed this one's versions, even on a disk that has gone back.
// Witnesses see to that. For a node that is alone or was vouched for only the clock does, once it has reached the incarnation's tick.
func (w *Witness) VersionConfirmed(now clock.Instant) bool {
	status := w.Status()
	if !status.Answers || !w.ShowsVersion(now) {
		return false
	}
	if register.TickAt(now.Wall) > status.Incarnation {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.member.roster.Members) > 1 && !w.vouched
}
