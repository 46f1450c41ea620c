package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"tidewater/internal/node/config"
)

// Own returns a client for the process that holds a node's port, by which it reaches that port.
func Own(cfg *config.Config) Client {
	scheme := "http"
	if cfg.Certificate != nil {
		scheme = "https"
	}
	_, port, _ := net.SplitHostPort(cfg.Listen)
	return Client{URL: scheme + "://localhost:" + port, transport: &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, cfg.Listen)
		},
		// The other end is this process, whose certificate is for its public name and may have expired.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // see above
	}}
}
