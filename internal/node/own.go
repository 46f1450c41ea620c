package node

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// Snapshot returns the node's own records, which the caller releases. It fails
// while the disk is not known to hold every acknowledged write.
func (n *Node) Snapshot() (*store.Snapshot, error) {
	if err := n.awaitShown(); err != nil {
		return nil, fmt.Errorf("this node cannot answer for its records: %w", err)
	}
	return n.member.Store.Snapshot(), nil
}

// awaitShown returns nil once the store shows all that any of the archive's machines has shown.
func (n *Node) awaitShown() error {
	const poll = 2 * time.Millisecond
	pending, err := n.member.Pending()
	for began := time.Now(); err == nil && n.member.Store.Seq() < min(pending, n.member.Store.Last()); err = n.member.Reads() {
		if time.Since(began) > core.WriteWait {
			return errors.New("a write is still in doubt")
		}
		time.Sleep(poll)
	}
	return err
}
