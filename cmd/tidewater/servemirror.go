package main

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/api"
	"tidewater/internal/config"
	"tidewater/internal/mirror"
	"tidewater/internal/vfs"
)

func serveMirror(ctx context.Context, dir string, logTo io.Writer) error {
	cfg, err := config.LoadMirror(dir)
	if err != nil {
		return err
	}
	release, err := claimToServe(dir)
	if err != nil {
		return err
	}
	defer release()
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(logTo, nil)).With("mirror_of", cfg.Archive)
	log.Info("started", "listen", cfg.Listen)
	defer log.Info("stopped")
	server := &mirror.Server{Data: dataOf(dir), Key: cfg.Key, Node: cfg.NodeKey[:], Log: log}
	return server.Serve(ctx, listener)
}

// dataOf returns the data folder of the node or mirror in dir.
func dataOf(dir string) vfs.FS { return vfs.OS(filepath.Join(dir, config.DataDir)) }

// serveMirrored is serveNode for a node with a mirror. Until the two are level it
// only tells clients what it is waiting for.
func serveMirrored(ctx context.Context, dir string, cfg *config.Config, log *slog.Logger) error {
	disk := mirror.NewDisk(mirror.Config{
		Data: dataOf(dir), Key: cfg.Key, Mirror: cfg.MirrorKey[:], Log: log.With("mirror", cfg.Mirror),
		Dial: func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", cfg.Mirror)
		},
	})
	// The mirror's session outlives the node, so that writes in progress can finish.
	diskCtx, stopDisk := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return disk.Run(diskCtx) })
	group.Go(func() error {
		defer stopDisk()
		if err := api.ServeRecovering(ctx, cfg, disk.Current(), disk.Problem, log); err != nil || ctx.Err() != nil {
			return err
		}
		return serveNode(ctx, dir, cfg, disk, log)
	})
	return group.Wait()
}
