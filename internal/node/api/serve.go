package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	stdlog "log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"tidewater/internal/base/logs"
	"tidewater/internal/base/memory"
	"tidewater/internal/node/config"
)

const maxHeaderSize = 1 << 20 // room for a detailed outline in a URL

// Serve answers clients until ctx ends, then lets requests in progress finish.
func Serve(ctx context.Context, cfg *config.Config, n Node, log *slog.Logger) error {
	s := newServer(cfg, n, log)
	return serve(ctx, cfg, log, s.handler(), s.transit)
}

func serve(ctx context.Context, cfg *config.Config, log *slog.Logger, handler http.Handler, transit *memory.Budget) error {
	b, err := listenWithBacklog(cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	srv := newHTTPServer(handler, transit, log)
	defer srv.Close()
	failed := make(chan error, 1)
	go func() { failed <- srv.Serve(withTLS(cfg, b)) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving clients: %w", err)
	case <-ctx.Done():
	}
	if err := drain(ctx, srv, b.lookout, stillFor); err != nil {
		log.Warn("cutting off requests that did not finish", "error", err)
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving clients: %w", err)
	}
	return nil
}

// newHTTPServer returns a server for the connections of a backlog.
func newHTTPServer(handler http.Handler, transit *memory.Budget, log *slog.Logger) *http.Server {
	srv := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second,
		ReadTimeout:       time.Minute,     // writes extend both of these
		WriteTimeout:      5 * time.Minute, // client.SetWriteDeadline needs there to be one
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderSize,
		ConnContext:       withClient,
		ErrorLog:          stdlog.New(connectionLog{logs.Bounded(log)}, "", 0),
	}
	chargeHeads(srv, transit)
	return srv
}

// withTLS adds TLS to a listener if the node has a certificate.
func withTLS(cfg *config.Config, listener net.Listener) net.Listener {
	if cfg.Certificate == nil {
		return listener
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cfg.Current().Certificate, nil }
	return tls.NewListener(listener, &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12})
}
