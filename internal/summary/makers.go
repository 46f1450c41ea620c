package summary

import (
	"errors"

	"tidewater/internal/summary/tier"
)

// ErrCannotMake is the failure of Makers that all answer, and so may yet give their entries. They may be
// short of memory or disk, or out of each other's reach.
var ErrCannotMake = errors.New("the machines that store the records cannot make their tiers")

// Size is how many records go into a tier, and about the bytes of their entries.
type Size struct{ Records, Bytes int64 }

// Makers are the machines that have a Source. They pass its entries among themselves, so that its owner gets only finished layers.
type Makers interface {
	// Divide takes at least the records that were written after a sequence. It returns even shares of them, one for each
	// tier. They are as few as leaves each about the largest size, and no more than most.
	Divide(after uint64, largest Size, most int) ([]Size, error)
	// Make has the options of each share, and the shape of the tier below, or nil. It calls take for one tier after another,
	// which calls next for one layer after another, as it is sent, from one goroutine at a time.
	Make(options []tier.Options, below *tier.Shape, take func(share int, plan *tier.Plan, next func() ([]byte, error)) error) error
}
