package command

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/node"
	"tidewater/internal/node/api"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
)

// loadMirror reads a mirror's folder, and returns what runs it.
func loadMirror(dir string, limits memory.Limits, hangUps <-chan os.Signal, logTo io.Writer) (run func(context.Context) error, err error) {
	cfg, err := config.LoadMirror(dir)
	if err != nil {
		return nil, err
	}
	listenAsHost(dir, cfg)
	clients, err := cfg.ForClients(dir)
	if err != nil {
		return nil, err
	}
	clients.Memory = limits
	log := slog.New(slog.NewTextHandler(logTo, nil)).With("mirror_of", cfg.Archive)
	return func(ctx context.Context) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go reloadOn(ctx, hangUps, clients, log, func() {})
		m, err := node.OpenMirror(dir, cfg, clients, func() bool { return mend(dir, log) }, log)
		if err != nil {
			return err
		}
		log.Info("started", "listen", cfg.Listen)
		defer log.Info("stopped")
		go learnFromHost(ctx, dir, m)
		return serveOver(ctx, func(ctx context.Context) error {
			return m.Run(ctx, func(lastWrite uint64) { noteInStep(dir, lastWrite) })
		}, func(serving context.Context) error {
			err := serveMirrorClients(serving, clients, m, stop, log)
			if ctx.Err() != nil {
				m.Finish()
			}
			return err
		})
	}, nil
}

// serveMirrorClients serves the API of a mirror that has an address for it, until ctx ends.
func serveMirrorClients(ctx context.Context, cfg *config.Config, m *node.Mirror, failed func(), log *slog.Logger) error {
	if cfg.Listen == "" {
		<-ctx.Done()
		return nil
	}
	clients, err := api.Listen(cfg, vfs.OS(cfg.Dir), m.Ready, failed, log)
	if err != nil {
		return err
	}
	for m.Chain() == nil && clock.Sleep(ctx, 50*time.Millisecond) {
	}
	if m.Chain() != nil {
		clients.Serve(m)
	}
	<-ctx.Done()
	return clients.Close()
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
