package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"

	"tidewater/internal/config"
)

// ServeRecovering stands in for a node that cannot open its disk yet. Until ctx ends
// or retry is closed, every request gets a 503. Only /readyz says why.
func ServeRecovering(ctx context.Context, cfg *config.Config, retry <-chan struct{}, why func() error, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-retry:
			cancel()
		case <-ctx.Done():
		}
	}()
	s := &server{log: log}
	return serve(ctx, cfg, log, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cause := errors.New("see /readyz")
		if r.URL.Path == "/readyz" {
			cause = cmp.Or(why(), errors.New("opening the disk"))
		}
		w.Header().Set("Connection", "close")
		s.fail(w, r, problemf(http.StatusServiceUnavailable, "recovering: %v", cause))
	}))
}
