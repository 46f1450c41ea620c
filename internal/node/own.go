package node

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// Snapshot returns the archive's records, which the caller releases. It fails
// while the disk is not known to hold every acknowledged write.
func (n *host) Snapshot() (*store.Snapshot, error) {
	records, err := n.awaitShown()
	if err != nil {
		return nil, fmt.Errorf("this node cannot answer for its records: %w", err)
	}
	return records.Snapshot(), nil
}

// awaitShown returns the store once it shows all that any of the archive's machines has shown.
func (n *host) awaitShown() (*store.Store, error) {
	const poll = 2 * time.Millisecond
	records, pending, err := n.archive.Readable()
	for began := time.Now(); err == nil && records.Seq() < min(pending, records.Last()); records, _, err = n.archive.Readable() {
		if time.Since(began) > core.WriteWait {
			return nil, errors.New("a write is still in doubt")
		}
		time.Sleep(poll)
	}
	return records, err
}
