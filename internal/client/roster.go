package client

import (
	"context"
	"net/http"

	"tidewater/internal/membership/roster"
)

// RosterFile returns the chain of rosters that the node holds.
func (c Client) RosterFile(ctx context.Context) ([]byte, error) {
	_, file, err := c.do(ctx, readPatience, http.MethodGet, "/roster", nil)
	return file, err
}

// SubmitRoster has the node store and spread one signed entry.
func (c Client) SubmitRoster(ctx context.Context, entry []byte) error {
	_, _, err := c.do(ctx, readPatience, http.MethodPost, "/roster", entry)
	return err
}

// RosterVersions returns, by archive, the version of the roster that the node knows each member to store.
// A removed node knows less, and returns roster.ErrRemovedNode too.
func (c Client) RosterVersions(ctx context.Context) (map[string]uint64, error) {
	network, err := c.Network(ctx)
	if err == nil && !network.Has(network.Archive) {
		err = roster.ErrRemovedNode
	}
	versions := make(map[string]uint64, len(network.Members))
	for _, m := range network.Members {
		versions[m.Archive] = m.RosterVersion
	}
	return versions, err
}
