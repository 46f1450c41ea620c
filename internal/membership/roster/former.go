package roster

import (
	"slices"

	"tidewater/internal/base/wire"
)

// Former yields the ID and the archive of each member that was removed.
func (r *Roster) Former(yield func(wire.NodeID, string) bool) {
	for _, gone := range r.removed {
		if !yield(gone.id, gone.archive) {
			return
		}
	}
}

// WasContested is Member.Contested for a member that was removed.
func (r *Roster) WasContested(id wire.NodeID) bool {
	return slices.ContainsFunc(r.contested, func(run [2]uint64) bool {
		return slices.ContainsFunc(r.removed, func(gone removal) bool { return gone.id == id && run[0] <= gone.admitted && gone.admitted <= run[1] })
	})
}
