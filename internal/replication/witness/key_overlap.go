package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// The original of a cloned witness goes on vouching for what it holds until its lease ends. If the clone stored something newer
// meanwhile, a write quorum and a read quorum could overlap in this member and still miss each other. So a process that is taking over
// confirms only what its disk knew at its start, which the original knows too, until that lease is over.

// stepOverlap dates the end of the original's lease. Sole says that a read quorum hold this process's claim.
func (su *succession) stepOverlap(now clock.Instant, sole bool) {
	switch {
	case !su.takingOver || !sole:
		su.overlapEnds = 0
	case su.overlapEnds == 0:
		su.overlapEnds = now.Mono + rules.KeyLease
		su.originalEnds = su.overlapEnds
	}
}

// overlaps reports whether the original may still be vouching.
func (su *succession) overlaps(now clock.Instant) bool {
	return su.takingOver && (su.overlapEnds == 0 || now.Mono < su.overlapEnds)
}

// outrunsOriginal reports whether an owner's message has a pledge that this process may not confirm yet.
func (su *succession) outrunsOriginal(now clock.Instant, in *received) bool {
	if !su.overlaps(now) {
		return false
	}
	h, shared := in.stamps[header], su.shared[in.from][header]
	return h.exists() && (!shared.exists() || h.Major > shared.Major)
}

// outrunsOriginalsWrites is the same for the last write that an owner tells of.
func (su *succession) outrunsOriginalsWrites(now clock.Instant, owner wire.NodeID, told stamp) bool {
	return su.overlaps(now) && told.outranks(su.shared[owner][progress])
}

func (su *succession) originalVotedUntil(now clock.Instant) time.Duration {
	if su.takingOver && su.overlapEnds == 0 {
		return now.Mono
	}
	return su.originalEnds
}
