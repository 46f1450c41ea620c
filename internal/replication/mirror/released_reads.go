package mirror

import "math"

// Only beside a member of release 0.3.0 does a mirror answer without being paired.

// Showable returns the last batch that a read at the node may show, so that no later read at the mirror lacks it. It rises only
// in a Tick, or with the Standing.
func (l *Leader) Showable() uint64 {
	if !l.Status().Awaited || l.paired.Load() {
		return math.MaxUint64
	}
	return max(l.confirmed.Load(), l.cfg.Standing().ShowsAlone)
}
