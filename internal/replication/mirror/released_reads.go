package mirror

import "math"

// Only beside a member of release 0.3.0 does a mirror answer without being paired.

// Showable returns the last batch that a read at the node may show, so that no later read at the mirror lacks it. It rises only
// in a Tick. While the mirror is away all may be shown, since the archive would otherwise be missing until that is back.
func (l *Leader) Showable() uint64 {
	if s := l.Status(); !s.Awaited || s.Problem != nil || l.paired.Load() || !l.named.Load() && !l.cfg.Standing().Named {
		return math.MaxUint64
	}
	return l.confirmed.Load()
}
