package node

import (
	"fmt"

	"tidewater/internal/storage/store"
)

// Snapshot returns the node's own records, which the caller releases. It fails
// while the disk is not known to hold every acknowledged write.
func (n *Node) Snapshot() (*store.Snapshot, error) {
	if err := n.member.Reads(); err != nil {
		return nil, fmt.Errorf("this node cannot answer for its records: %w", err)
	}
	return n.member.Store.Snapshot(), nil
}
