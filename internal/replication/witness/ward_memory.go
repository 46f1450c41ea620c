package witness

import (
	"cmp"

	"tidewater/internal/base/memory"
	"tidewater/internal/replication/register"
)

// A witness keeps in memory the entries that one machine of an archive lacks. All of its wards share one budget. Each Report says
// how much of that the archive may have, and its leader refuses writes beyond what a quorum have said.

const (
	// backlogShare is the budget's part of the memory target. Saving or loading the entries takes three times their size.
	backlogShare = 6
	// leastShare is the part of the budget that an archive may always have, so that one whose machines both run is never held up.
	leastShare = 16
)

// memoryFor returns how many bytes of entries a ward may hold.
func (w *Wards) memoryFor(r *register.Ward) int {
	budget := int(cmp.Or(w.cfg.Memory, memory.DefaultTarget) / backlogShare)
	return r.Room(max(budget-w.heldBytes()+r.Bytes(), budget/leastShare))
}

// hasMemoryFor reports whether a ward may take a message's entries. If not, the witness is as good as away for that archive.
func (w *Wards) hasMemoryFor(r *register.Ward, m *register.Message) bool {
	more := r.Growth(m)
	return more <= 0 || r.Bytes()+more <= w.memoryFor(r)+register.Overrun
}
