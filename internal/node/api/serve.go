package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/config"
	"tidewater/internal/node/port"
)

const (
	// A node that is stopping cuts its requests off once none has got anywhere for stillFor, which outlasts the longest search.
	stillFor = 11 * time.Second
	// longestDrain outlasts the longest upload, and its wait for witnesses.
	longestDrain = uploadTime + 2*time.Minute
)

// Serve answers clients until ctx ends, then lets requests in progress finish.
func Serve(ctx context.Context, cfg *config.Config, n Node, log *slog.Logger) error {
	s := newServer(cfg, n, log)
	return serve(ctx, cfg, log, s.handler(), s.transit)
}

func serve(ctx context.Context, cfg *config.Config, log *slog.Logger, handler http.Handler, transit *memory.Budget) error {
	b, err := port.Listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	srv := port.NewServer(handler, transit, log)
	defer srv.Close()
	failed := make(chan error, 1)
	go func() { failed <- srv.Serve(withTLS(cfg, b)) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving clients: %w", err)
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestDrain)
	defer cancel()
	if err := b.Drain(draining, srv, stillFor); err != nil {
		log.Warn("cutting off requests that did not finish", "error", err)
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving clients: %w", err)
	}
	return nil
}

// withTLS adds TLS to a listener if the node has a certificate.
func withTLS(cfg *config.Config, listener net.Listener) net.Listener {
	if cfg.Certificate == nil {
		return listener
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cfg.Current().Certificate, nil }
	return tls.NewListener(listener, &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12})
}
