package client

import (
	"context"
	"fmt"
	"net/http"

	"tidewater/internal/model/schema"
)

// Network returns the members as the node sees them.
func (c Client) Network(ctx context.Context) (network schema.Network, err error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/network", nil)
	if err != nil {
		return network, err
	}
	if err = c.decode(reply, &network); err == nil && network.Archive == "" {
		err = fmt.Errorf("%s did not answer like a Tidewater node: it names no archive", Shown(c.URL))
	}
	return network, err
}
