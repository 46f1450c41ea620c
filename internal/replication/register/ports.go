package register

import (
	"errors"
	"math"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// ErrUnfit is what Log.Add returns for entries that only a copy of the leader's files can bring, such as one whose staged file is missing.
var ErrUnfit = errors.New("the entries need files that this machine lacks")

// KeepAll has Log.Add drop nothing.
const KeepAll = math.MaxUint64

// Log is a machine's own log. It is safe for concurrent use, and only Add, Sync and Show may wait.
type Log interface {
	// Mark returns the last mark that was added, with Shown as it is now.
	Mark() entry.Mark
	// Last returns the sequence of the last entry, which may be pending and not yet synced.
	Last() uint64
	// RunOf returns the run that has a sequence up to Last, however old that is.
	RunOf(seq uint64) entry.Run
	// Entries returns all entries after a sequence, which is no lower than the mark's Floor.
	Entries(after uint64) ([]entry.Entry, error)
	// Add drops the pending entries after keep, appends others, and takes the fields of mark that are not zero, but for Shown.
	// It does all of that or none, in memory.
	Add(keep uint64, entries []entry.Entry, mark entry.Mark) error
	// Sync makes durable, in one frame, all that was added or proposed before the call, and what is shown.
	// After an error it may be called again.
	Sync() error
	// Show applies the entries up to a sequence, which are synced.
	Show(seq uint64) error
}

// Link is the connection to the archive's other machine. No method blocks.
type Link interface {
	// Up reports whether a session is open in which the other machine takes the register's messages.
	Up() bool
	// Send queues a message, which it may keep. Messages arrive in order, and may be lost when the session ends.
	Send(body []byte)
	// Refill asks for this machine's store to be closed, and replaced by a copy of the other's.
	Refill()
}

// Witnesses is a machine's way to them. It also keeps the archive's manifest, which witnesses store with each tail.
// No method blocks, or calls the Machine.
type Witnesses interface {
	// Send sends a request, which it may change and does not keep. It adds the last manifest to an Append.
	Send(to Key, m *Message)
	Path(to Key) wire.Path
	// Spares returns members that could join some witnesses of an archive, best first.
	Spares(archive Key, kept []Key) []Key
	// Cover signs a manifest that covers the whole log, and names a setup, as the leader of an epoch. A Sole machine has no setup to name.
	Cover(now clock.Instant, epoch uint64, s *Setup) error
	// Outdated reports whether the witnesses should have a newer manifest, although there has been no write.
	Outdated(now clock.Instant) bool
	// Resign ends all signing until the next Cover.
	Resign()
}
