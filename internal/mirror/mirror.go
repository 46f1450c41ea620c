// Package mirror keeps a second copy of a node's vital files on another machine.
//
// The node works on a Disk, which repeats each change on the mirror, and whose
// syncs succeed only once both machines have synced. So whatever the node makes
// durable before it acknowledges or publishes is on both. The mirror, a Server,
// only stores: it builds no index and answers no search.
//
// Each connection is a session. It begins with both sides checking their files
// and the one that is behind copying from the other, and ends at the first error.
// Between sessions the node's changes fail, as on a broken disk.
package mirror

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/pinned"
)

var (
	// ErrAway refuses a change while the mirror cannot store it.
	ErrAway = errors.New("the archive's mirror is not connected")
	// ErrSuperseded ends a process once a newer one with its key has taken over the mirror.
	ErrSuperseded = errors.New("a newer process with this node's key has taken over its mirror")
	// ErrDiverged means that each side has something that the other lacks, or may have.
	ErrDiverged = errors.New("the node and its mirror hold different histories, and neither was changed. " +
		"Stop both, and move away the data folder of the one that you do not want")
)

const (
	// protocol carries the version of the calls, which are those of the type service.
	protocol = "tidewater-mirror/1"
	// chunkSize is the most file content in one call.
	chunkSize = 1 << 20
	// A session ends after silence without an answer to a ping.
	pingEvery = time.Second
	silence   = 5 * time.Second
)

// away returns ErrAway with its cause.
func away(cause error) error {
	if errors.Is(cause, ErrAway) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrAway, cause)
}

func tlsConfig(key ed25519.PrivateKey, other ed25519.PublicKey) (*tls.Config, error) {
	return pinned.Config(key, protocol, func(shown ed25519.PublicKey) bool { return shown.Equal(other) })
}
