// Package client calls a node's HTTP API.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"tidewater/internal/node/config"
)

// Client talks to one node.
type Client struct {
	URL   string
	Token string // a reader or write token, if the node needs one
}

// Error is a node's refusal of a request.
type Error struct {
	Status      int
	Description string
	body        []byte
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Description, e.Status) }

// CheckURL returns an error unless a node's URL has a scheme that a node serves.
func CheckURL(url string) error {
	scheme, rest, found := strings.Cut(url, "://")
	if !found {
		rest = url
	} else if strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https") {
		return nil
	}
	return fmt.Errorf("the node's URL must start with http:// or https://, as in http://%s", rest)
}

// do returns the header and body of a 2xx reply, and an *Error for any other.
func (c Client) do(ctx context.Context, method, path string, body []byte) (http.Header, []byte, error) {
	if err := CheckURL(c.URL); err != nil {
		return nil, nil, err
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, fmt.Errorf("the node's URL is not valid: %w", err)
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if config.IsLoopback(req.URL.Host) { // where compressing a page costs more than it saves
		req.Header.Set("Accept-Encoding", "identity")
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return nil, nil, context.Canceled
	}
	if err != nil {
		return nil, nil, fmt.Errorf("no node answered; check that one is running at %s, or give another --url: %w", c.URL, err)
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the reply of %s: %w", c.URL, err)
	}
	if resp.StatusCode/100 != 2 {
		var problem struct{ Description string }
		if json.Unmarshal(reply, &problem) != nil || problem.Description == "" {
			problem.Description = c.URL + " did not answer like a Tidewater node"
		}
		return nil, nil, &Error{resp.StatusCode, problem.Description, reply}
	}
	return resp.Header, reply, nil
}

func (c Client) decode(reply []byte, into any) error {
	if err := json.Unmarshal(reply, into); err != nil {
		return fmt.Errorf("%s did not answer like a Tidewater node: %w", c.URL, err)
	}
	return nil
}

// Ready returns nil if the node is ready, and otherwise why it is not.
func (c Client) Ready(ctx context.Context) error {
	_, _, err := c.do(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// Places returns the node's GeoJSON file of named places.
func (c Client) Places(ctx context.Context) ([]byte, error) {
	_, reply, err := c.do(ctx, http.MethodGet, "/places", nil)
	return reply, err
}

// Get returns a record, or nil if there is none with that id.
func (c Client) Get(ctx context.Context, archive, id string) ([]byte, error) {
	_, reply, err := c.do(ctx, http.MethodGet, "/collections/"+url.PathEscape(archive)+"/items/"+url.PathEscape(id), nil)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		return nil, nil
	}
	return reply, err
}

// Bulk inserts or replaces one Feature a line, and returns the write's token.
// After an Error with status 503, the same call may be made again.
func (c Client) Bulk(ctx context.Context, archive string, lines []byte) (token string, err error) {
	header, _, err := c.do(ctx, http.MethodPost, "/collections/"+archive+"/bulk", lines)
	return header.Get("Tidewater-Write"), err
}
