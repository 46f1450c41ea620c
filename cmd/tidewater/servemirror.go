package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"

	"tidewater/internal/api"
	"tidewater/internal/config"
	"tidewater/internal/datadir"
	"tidewater/internal/mirror"
	"tidewater/internal/vfs"
	"tidewater/internal/witness"
)

// loadMirror reads a mirror's folder, and returns what runs it.
func loadMirror(dir string, logTo io.Writer) (run func(context.Context) error, err error) {
	cfg, err := config.LoadMirror(dir)
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.NewTextHandler(logTo, nil)).With("mirror_of", cfg.Archive)
	return func(ctx context.Context) error {
		listener, err := net.Listen("tcp", cfg.Listen)
		if err != nil {
			return err
		}
		log.Info("started", "listen", cfg.Listen)
		defer log.Info("stopped")
		server := &mirror.Server{Data: dataOf(dir), Key: cfg.Key, Node: cfg.NodeKey[:], InStep: func() { noteInStep(dir) }, Log: log}
		return server.Serve(ctx, listener)
	}, nil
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

// serveMirrored is serveNode for a node with a mirror. Until the two are level it
// only tells clients what it is waiting for.
func serveMirrored(ctx context.Context, dir string, cfg *config.Config, log *slog.Logger) error {
	acknowledged, err := witness.ReadAcknowledged(vfs.OS(dir))
	if err != nil {
		return err
	}
	disk := mirror.NewDisk(mirror.Config{
		Data: dataOf(dir), Key: cfg.Key, Mirror: cfg.MirrorKey[:], Acknowledged: acknowledged.Seq(), Log: log.With("mirror", cfg.Mirror),
		Dial: func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", cfg.Mirror)
		},
	})
	return serveOver(ctx, disk.Run, func(ctx context.Context) error {
		if err := api.ServeRecovering(ctx, vfs.OS(dir), cfg, disk.Current(), disk.Problem, log); err != nil || ctx.Err() != nil {
			return err
		}
		return serveNode(ctx, dir, cfg, disk, log)
	})
}
