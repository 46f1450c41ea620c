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

// successor is a process's state of that wait.
type successor struct {
	// overlapEnds is rules.KeyLease after a read quorum held its claim, and zero until then.
	overlapEnds time.Duration
	// originalEnds is the last overlapEnds that was not zero.
	originalEnds time.Duration
	shared       map[wire.NodeID][slots]stamp // by owner
}

func (w *Witness) openOverlap() {
	w.shared = map[wire.NodeID][slots]stamp{}
	for _, d := range w.state.Wards {
		held := d.Stamps
		if d.manifest == nil || d.manifest.Seq < held[progress].Minor { // it was only told of that write, maybe during an earlier process's wait
			held[progress] = stamp{}
		}
		w.shared[d.Owner] = held
	}
}

func (w *Witness) stepOverlap(now clock.Instant) {
	switch {
	case !w.takingOver || !w.sole:
		w.overlapEnds = 0
	case w.overlapEnds == 0:
		w.overlapEnds = now.Mono + rules.KeyLease
		w.originalEnds = w.overlapEnds
	}
}

// overlaps reports whether the original may still be vouching.
func (w *Witness) overlaps(now clock.Instant) bool {
	return w.takingOver && (w.overlapEnds == 0 || now.Mono < w.overlapEnds)
}

// outrunsOriginal reports whether an owner's message has a pledge that this process may not confirm yet.
func (w *Witness) outrunsOriginal(now clock.Instant, in *received) bool {
	if !w.overlaps(now) {
		return false
	}
	h, shared := in.stamps[header], w.shared[in.from][header]
	return h.exists() && (!shared.exists() || h.Major > shared.Major)
}

// outrunsOriginalsWrites is the same for the last write that an owner tells of.
func (w *Witness) outrunsOriginalsWrites(now clock.Instant, owner wire.NodeID, told stamp) bool {
	return w.overlaps(now) && told.outranks(w.shared[owner][progress])
}

func (w *Witness) originalVotedUntil(now clock.Instant) time.Duration {
	if w.takingOver && w.overlapEnds == 0 {
		return now.Mono
	}
	return w.originalEnds
}
