package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"tidewater/internal/node"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/vfs"
)

// loadMirror reads a mirror's folder, and returns what runs it.
func loadMirror(dir string, logTo io.Writer) (run func(context.Context) error, err error) {
	cfg, err := config.LoadMirror(dir)
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.NewTextHandler(logTo, nil)).With("mirror_of", cfg.Archive)
	return func(ctx context.Context) error {
		m, err := node.OpenMirror(dir, cfg, func() bool { return mend(dir, log) }, log)
		if err != nil {
			return err
		}
		log.Info("started", "listen", cfg.Listen)
		defer log.Info("stopped")
		return serveOver(ctx, func(ctx context.Context) error {
			return m.Run(ctx, func(lastWrite uint64) { noteInStep(dir, lastWrite) })
		},
			func(ctx context.Context) error { return serveMirrorStatus(ctx, cfg.StatusListen, m) })
	}, nil
}

// serveMirrorStatus serves a mirror's /readyz and /metrics at addr, unless that is empty, until ctx ends.
func serveMirrorStatus(ctx context.Context, addr string, m *node.Mirror) error {
	if addr == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) { m.WriteMetrics(w) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := m.Ready(); err != nil {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(map[string]string{"code": "ServiceUnavailable", "description": err.Error()})
		}
	})
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// dataOf returns the data folder of the node or mirror in dir.
func dataOf(dir string) vfs.FS { return vfs.OS(filepath.Join(dir, config.DataDir)) }

// checkFormats refuses the folder of a node or mirror if a later version wrote any file in it.
func checkFormats(dir string) error {
	if err := datadir.CheckFormats(vfs.OS(dir), dataOf(dir)); err != nil {
		return fmt.Errorf("nothing in %s was changed: %w", dir, err)
	}
	return nil
}
