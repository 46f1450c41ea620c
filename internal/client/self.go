package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"tidewater/internal/base/sockets"
)

// Own returns a client for the process that holds a node's port, by which it reaches that port.
// listen is the port's address, and secure says whether it serves HTTPS.
func Own(listen string, secure bool) Client {
	scheme := "http"
	if secure {
		scheme = "https"
	}
	_, port, _ := net.SplitHostPort(listen)
	return Client{URL: scheme + "://localhost:" + port, transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return sockets.Dial(ctx, new(net.Dialer), listen)
		},
		// The other end is this process, whose certificate is for its public name and may have expired.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // see above
	}}
}
