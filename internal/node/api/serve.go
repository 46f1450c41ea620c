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

const (
	maxHeaderSize = 1 << 20          // room for a detailed outline in a URL
	drainTime     = 11 * time.Second // outlasts the longest search
)

// Serve answers clients until ctx ends, then lets requests in progress finish.
func Serve(ctx context.Context, cfg *config.Config, n Node, log *slog.Logger) error {
	s := newServer(cfg, n, log)
	return serve(ctx, cfg, log, s.handler(), s.transit)
}

func serve(ctx context.Context, cfg *config.Config, log *slog.Logger, handler http.Handler, transit *memory.Budget) error {
	listener, err := listen(cfg)
	if err != nil {
		return err
	}
	srv := newHTTPServer(handler, transit, log)
	defer srv.Close()
	failed := make(chan error, 1)
	go func() { failed <- srv.Serve(listener) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving clients: %w", err)
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
	defer cancel()
	if err := srv.Shutdown(drain); err != nil {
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

func listen(cfg *config.Config) (net.Listener, error) {
	listener, err := listenWithBacklog(cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for clients: %w", err)
	}
	if cfg.Certificate != nil {
		current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cfg.Current().Certificate, nil }
		return tls.NewListener(listener, &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12}), nil
	}
	return listener, nil
}
