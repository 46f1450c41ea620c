// Package mirror keeps a second, searchable copy of a node's records on another machine.
//
// The node ships each commit of its log once that is durable, so the mirror's store is always the node's
// as of some batch. Each side flushes and merges for itself. Files are copied only when one side is
// further behind than the other's log reaches, or is damaged.
//
//	Restorer  on the node, before it opens its disk: copies from the mirror if that is ahead
//	Leader    on the running node: ships commits, and tells each write when the mirror has it
//	Follower  on the mirror: stores what is shipped, and knows whether it may answer searches
//
// These three are cores: they start no goroutine and read no clock. They talk over a Conn,
// which Dial and Serve make of a socket. Each connection is one session, and ends at the first error.
package mirror

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrAway refuses a write while the mirror cannot store it.
	ErrAway = errors.New("the archive's mirror is not connected")
	// ErrFull refuses new records, so that the mirror can still store deletes.
	ErrFull = errors.New("the disk of the archive's mirror is too full for these records")
	// ErrSuperseded ends a process once a newer one with its key has taken over the mirror.
	ErrSuperseded = errors.New("a newer process with this node's key has taken over its mirror")
	// ErrBehind asks for a running node to be closed and restored.
	ErrBehind = errors.New("the mirror has writes that this node's disk lacks")
	// ErrDiverged means that each side has something that the other lacks, or may have.
	ErrDiverged = errors.New("the node and its mirror hold different histories, and neither was changed. " +
		"Stop both, and move away the data folder of the one that you do not want. If that is the node's, run `tidewater accept-loss` there before you start them")

	errConnecting = errors.New("connecting")
)

// idle is what a Tick returns when it has nothing to do until it is woken.
const idle = time.Hour

// away returns ErrAway with its cause.
func away(cause error) error {
	if errors.Is(cause, ErrAway) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrAway, cause)
}
