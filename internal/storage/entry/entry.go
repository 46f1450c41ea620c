// Package entry defines the items of an archive's log. The store keeps them, and package register decides which are shown.
package entry

// Kind says what an entry does. The store defines the kinds that have a body.
type Kind uint8

// Setup is the kind of an entry that changes no record. It gives a change of the archive's setup a place in the log.
const Setup Kind = 3

// Entry is one item of the log. It is immutable, and the same at both of an archive's machines.
type Entry struct {
	// Epoch and Process are those of the leader that made it. Both are zero for a write that no register took part in.
	Epoch, Process uint64
	Seq            uint64
	Kind           Kind
	Body           []byte
}

// Run is a stretch of the log that one leader made. It begins at the sequence First, and lasts until the next run.
type Run struct{ Epoch, Process, First uint64 }

// Made reports whether the run's leader made an entry.
func (r Run) Made(e Entry) bool { return r.Epoch == e.Epoch && r.Process == e.Process }

// Mark is what a machine notes about its log. It is synced in one frame with the entries that it goes with.
type Mark struct {
	// Epoch is that of the leader whose log this is a beginning of. It may be later than that of the last entry.
	Epoch uint64
	// Floor is the sequence up to which both machines have every entry. The log keeps those above it, for the other.
	Floor uint64
	// Shown is the sequence up to which entries are applied. Later ones are pending, and may yet be dropped.
	Shown uint64
	// Note is the register's promise and setups. The store keeps the last one, and does not read it.
	Note []byte
}
