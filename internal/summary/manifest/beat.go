package manifest

import (
	"fmt"
	"time"
)

const (
	// Lease is how long a beat lets a planner eliminate with its version. The
	// promise is 30 s; the margin is for clocks that run at different rates.
	Lease = 29 * time.Second
	// BeatEvery is the time between two links of a chain.
	BeatEvery = 3 * time.Second
	// MaxBeat is the last index of a chain. An idle owner then signs a new
	// version, and no link takes more hashes than this to check.
	MaxBeat = 1024
)

// Beat is the owner's word that a version covers every write acknowledged
// before the time of Index. Index 0 stands for the head itself.
type Beat struct {
	Index uint32
	Link  partDigest // hashing it Index times gives the head's anchor
}

// FirstBeat returns the beat that signing the head amounts to.
func (h *Head) FirstBeat() Beat {
	if h.Addendum > 0 {
		return Beat{Index: MaxBeat + h.Addendum, Link: h.anchor}
	}
	return Beat{Link: h.anchor}
}

// Wall returns the time that b vouches for, by the clock by which its head was signed at the given time.
func (b Beat) Wall(signed int64) int64 {
	if b.Index > MaxBeat {
		return signed
	}
	return signed + int64(b.Index)*BeatEvery.Microseconds()
}

// Check reports whether later is on the same chain as b, which must be a
// head's FirstBeat or have passed Check. It takes one hash for each step.
func (b Beat) Check(later Beat) error {
	if later.Index < b.Index || later.Index > MaxBeat && later != b || walk(later.Link, later.Index-b.Index) != b.Link {
		return fmt.Errorf("beat %d after %d: %w", later.Index, b.Index, ErrForged)
	}
	return nil
}

// walk goes the given number of steps toward a chain's anchor.
func walk(link partDigest, steps uint32) partDigest {
	for range steps {
		link = sumOf(link[:])
	}
	return link
}
