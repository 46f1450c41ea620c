package client

import (
	"context"
	"net/http"

	"tidewater/internal/node/schema"
)

// Network returns the members as the node sees them.
func (c Client) Network(ctx context.Context) (network schema.Network, err error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/network", nil)
	if err != nil {
		return network, err
	}
	err = c.decode(reply, &network)
	return network, err
}
