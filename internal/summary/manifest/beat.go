package manifest

import (
	"encoding/binary"
	"fmt"
	"time"

	"tidewater/internal/base/wire"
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

// LinkSize is the bytes of a link, unless its head is of the released form.
const LinkSize = 12

// Link is one hash of a chain, followed by zeros.
type Link [16]byte

// Beat is the owner's word that a version covers every write acknowledged
// before the time of Index. Index 0 stands for the head itself.
type Beat struct {
	Index uint32
	Link  Link // hashing it Index times gives the head's anchor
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

// Chain says how the links of one version's beats are hashed. Each hash is of the owner, the version and the index too,
// so that a guess is good for only one link of one chain.
type Chain struct {
	Version  Version
	owner    wire.NodeID
	released bool
}

// Chain returns the chain of the head's beats.
func (h *Head) Chain() Chain { return Chain{h.Version, h.Owner, h.form == releasedForm} }

// LinkSize returns how many bytes of a Link the chain uses.
func (c Chain) LinkSize() int {
	if c.released {
		return len(Link{})
	}
	return LinkSize
}

// Leads reports whether later is on the chain. held must be the head's FirstBeat, or have passed this check. It takes
// one hash for each step.
func (c Chain) Leads(held, later Beat) bool {
	return later == held || held.Index < later.Index && later.Index <= MaxBeat && c.walk(later, held.Index) == held
}

// Check is Leads with an error.
func (c Chain) Check(held, later Beat) error {
	if !c.Leads(held, later) {
		return fmt.Errorf("beat %d after %d: %w", later.Index, held.Index, ErrForged)
	}
	return nil
}

// walk returns the beat with an index no higher than b's.
func (c Chain) walk(b Beat, index uint32) Beat {
	var in [len(b.Link) + 16]byte
	salt := in[len(b.Link):]
	binary.LittleEndian.PutUint64(salt, uint64(c.Version))
	binary.LittleEndian.PutUint32(salt[8:], uint32(c.owner))
	for ; b.Index > index; b.Index-- {
		if c.released {
			b.Link = sumOf(b.Link[:])
			continue
		}
		copy(in[:], b.Link[:])
		binary.LittleEndian.PutUint32(salt[12:], b.Index)
		b.Link = sumOf(in[:])
		clear(b.Link[LinkSize:])
	}
	return b
}
