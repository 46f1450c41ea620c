package client

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
)

// Queryables returns the names that the node lists for filters, in order.
func (c Client) Queryables(ctx context.Context) ([]string, error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/queryables", nil)
	if err != nil {
		return nil, err
	}
	var schema struct{ Properties map[string]json.RawMessage }
	err = c.decode(reply, &schema)
	return slices.Sorted(maps.Keys(schema.Properties)), err
}
