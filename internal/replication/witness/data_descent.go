package witness

import (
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
}

// DescentOf reads a data folder whose store has reached seq.
func DescentOf(data vfs.FS, seq uint64) (d Descent, _ error) {
	s, err := loadState(data)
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
