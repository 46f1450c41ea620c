package client

import (
	"cmp"
	"net/http"

	"tidewater/internal/model/schema"
)

// WithThumbnails returns a client that reads records with the pictures that they hold, as a copy needs.
func (c Client) WithThumbnails() Client {
	c.transport = withThumbnails{cmp.Or(c.transport, http.DefaultTransport)}
	return c
}

type withThumbnails struct{ next http.RoundTripper }

func (t withThumbnails) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Add("Prefer", schema.InlineThumbnails)
	return t.next.RoundTrip(req)
}
