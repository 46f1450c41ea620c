package roster

import "tidewater/internal/base/wire"

// Former yields the ID and the archive of each member that was removed.
func (r *Roster) Former(yield func(wire.NodeID, string) bool) {
	for _, gone := range r.removed {
		if !yield(gone.id, gone.archive) {
			return
		}
	}
}
