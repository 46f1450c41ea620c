package command

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/sockets"
	"tidewater/internal/node"
	"tidewater/internal/node/api"
	"tidewater/internal/node/config"
)

// loadShelf reads a shelf's folder, and returns what runs it.
func loadShelf(dir string, _ memory.Limits, _ <-chan os.Signal, logTo io.Writer) (run func(context.Context) error, err error) {
	cfg, err := config.LoadShelf(dir)
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.NewTextHandler(logTo, nil)).With("shelf_of", cfg.Archive)
	return func(ctx context.Context) error {
		s, err := node.OpenShelf(dir, cfg, log)
		if err != nil {
			return err
		}
		log.Info("started", "listen", cfg.Listen)
		defer log.Info("stopped")
		status := api.ShelfHandler(dir, s, log)
		return serveOver(ctx, s.Run, func(ctx context.Context) error { return serveStatus(ctx, cfg.StatusListen, status) })
	}, nil
}

// serveStatus serves a shelf's status port at addr, unless that is empty, until ctx ends.
func serveStatus(ctx context.Context, addr string, status http.Handler) error {
	if addr == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := sockets.Listen(addr)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: status, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
