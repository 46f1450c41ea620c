package client

import (
	"cmp"
	"net/http"

	"tidewater/internal/model/schema"
)

// WithThumbnails returns a client that reads records with the pictures that they hold, as a copy needs.
func (c Client) WithThumbnails() Client { return c.adding("Prefer", schema.InlineThumbnails) }

// adding returns a client whose requests have a further header, unless its value is empty.
func (c Client) adding(name, value string) Client {
	if value != "" {
		c.transport = withHeader{cmp.Or(c.transport, http.DefaultTransport), name, value}
	}
	return c
}

type withHeader struct {
	next        http.RoundTripper
	name, value string
}

func (t withHeader) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Add(t.name, t.value)
	return t.next.RoundTrip(req)
}
