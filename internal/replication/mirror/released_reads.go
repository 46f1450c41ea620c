package mirror

import "math"

// These serve a mirror that its node has named without pairing.

// Showable returns the last batch that a read at the node may show, so that no later read at the mirror lacks it. It rises only
// in a Tick, or with the Standing.
func (l *Leader) Showable() uint64 {
	if !l.Status().Awaited || l.paired.Load() {
		return math.MaxUint64
	}
	return max(l.confirmed.Load(), l.cfg.Standing().ShowsAlone)
}
