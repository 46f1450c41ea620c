// Package client calls a node's HTTP API.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// Client talks to one node.
type Client struct {
	URL   string // or several, with commas between; see either.go
	Token string // a reader or write token, if the node needs one

	transport http.RoundTripper // nil for the default
}

// Error is a node's refusal of a request.
type Error struct {
	Status      int
	Description string
	// MaxBytes, unless it is zero, says that the node would take a write of that size now.
	MaxBytes int
	body     []byte
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Description, e.Status) }

// MayPass reports whether a request that failed is worth sending again. Unanswered says whether one that got no answer is.
func MayPass(err error, unanswered bool) bool {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status >= http.StatusBadGateway && refusal.Status <= http.StatusGatewayTimeout || refusal.Status == http.StatusTooManyRequests
	}
	return unanswered
}

func (c Client) decode(reply []byte, into any) error {
	if err := json.Unmarshal(reply, into); err != nil {
		return fmt.Errorf("%s did not answer like a Tidewater node: %w", Shown(c.URL), err)
	}
	return nil
}

// Ready returns nil if the node is ready, and otherwise why it is not.
func (c Client) Ready(ctx context.Context) error {
	_, _, err := c.do(ctx, readPatience, http.MethodGet, "/readyz", nil)
	return err
}

// Places returns the node's GeoJSON file of named places.
func (c Client) Places(ctx context.Context) ([]byte, error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/places", nil)
	return reply, err
}

// Thesaurus returns the node's equivalent terms as CSV, which is empty if it has none.
func (c Client) Thesaurus(ctx context.Context) ([]byte, error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/thesaurus", nil)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		return nil, nil
	}
	return reply, err
}

// Get returns a record, or nil if there is none with that id.
func (c Client) Get(ctx context.Context, archive, id string) ([]byte, error) {
	_, reply, err := c.do(ctx, readPatience, http.MethodGet, "/collections/"+url.PathEscape(archive)+"/items/"+url.PathEscape(id), nil)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		return nil, nil
	}
	return reply, err
}

// Bulk inserts or replaces one Feature a line, and returns the write's token.
// After an Error with status 503, the same call may be made again.
func (c Client) Bulk(ctx context.Context, archive string, lines []byte) (token string, err error) {
	header, _, err := c.do(ctx, writePatience, http.MethodPost, "/collections/"+archive+"/bulk", lines)
	return header.Get("Tidewater-Write"), err
}
