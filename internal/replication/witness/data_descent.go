package witness

import (
	"crypto/ed25519"
	"slices"

	"tidewater/internal/base/vfs"
)

// Descent tells copies of an archive's data apart by their eras, since sequences and epochs go back with a restore.
// It is the zero value for a copy that has no era.
type Descent struct {
	eras []uint64
	// Began names the era that began the copy's history: the last that accepted a loss, or else the first.
	// Wrote names that of its last write, unless Began is later.
	Began, Wrote uint64
	// Writer is the node's key in the last era, or nil if the copy does not say.
	Writer ed25519.PublicKey
}

// DescentOf reads a data folder whose store has reached seq.
func DescentOf(data vfs.FS, seq uint64) (d Descent, _ error) {
	s, err := loadState(data)
	d.Writer = s.Writer
	for i, e := range s.Lineage {
		if d.eras = append(d.eras, e.fullName()); i == 0 || e.Loss {
			d.Began, d.Wrote = e.fullName(), e.fullName()
		} else if e.Start < seq {
			d.Wrote = e.fullName()
		}
	}
	return d, err
}

// Passed reports whether the copy has been through an era.
func (d Descent) Passed(era uint64) bool { return slices.Contains(d.eras, era) }

// WroteBefore orders copies whose histories have parted. Incarnations follow the clock, and so rise across a restore too.
func (d Descent) WroteBefore(other Descent) bool {
	return d.Wrote%(1<<incarnationBits) < other.Wrote%(1<<incarnationBits)
}
