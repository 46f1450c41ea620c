package store

import (
	"errors"
	"fmt"

	"tidewater/internal/vfs"
)

func (seg *segment) damaged() bool { return seg.damage.Load() != nil }

// findDamage checks every page of the inputs of a failed merge, and reports whether any is damaged.
func (s *Store) findDamage(snap *Snapshot, inputs []candidate) (found bool) {
	for _, c := range inputs {
		seg := snap.origins[c.part].segment
		if err := seg.verify(); errors.Is(err, vfs.ErrCorrupt) && c.live > 0 {
			seg.damage.Store(&err)
			found = true
		}
	}
	return found
}

// reportDamage returns the damage that it has not returned before.
func (s *Store) reportDamage() (err error) {
	s.current.Load().eachSegment(func(seg *segment) {
		if seg.damaged() && !seg.reported.Swap(true) {
			err = errors.Join(err, *seg.damage.Load())
		}
	})
	if err != nil {
		return fmt.Errorf("%w. Merges now leave it out, and whatever needs the damaged page fails. "+
			"Restart the node if it has a mirror, and otherwise restore a backup", err)
	}
	return nil
}
