// Package register keeps the log of an archive that has two machines, so that either may lead it.
package register

import (
	"errors"

	"tidewater/internal/storage/entry"
)

// ErrUnfit is what Log.Add returns for entries that only a copy of the leader's files can bring, such as one whose staged file is missing.
var ErrUnfit = errors.New("the entries need files that this machine lacks")

// Log is a machine's own log. It is safe for concurrent use, and only Sync and Show may wait for the disk.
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
	// Sync makes durable, in one frame, all that was added or proposed before the call. After an error it may be called again.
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
