package main

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/api"
	"tidewater/internal/cluster"
	"tidewater/internal/config"
	"tidewater/internal/mirror"
	"tidewater/internal/node"
)

func newServeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "serve --dir NODE_DIR",
		Short: "Run one node in the foreground",
		Long:  "Run one node or mirror in the foreground, until it is interrupted or terminated. It logs to standard error.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return serve(cmd.Context(), dir, cmd.ErrOrStderr()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	return cmd
}

func serve(ctx context.Context, dir string, logTo io.Writer) error {
	if config.IsMirror(dir) {
		return serveMirror(ctx, dir, logTo)
	}
	cfg, err := config.Load(dir)
	if err != nil {
		return err
	}
	release, err := cluster.Claim(dir)
	if err != nil {
		return err
	}
	defer release()
	log := slog.New(slog.NewTextHandler(logTo, &slog.HandlerOptions{Level: cfg.LogLevel})).With("archive", cfg.Archive)
	for _, path := range cfg.Exposed {
		log.Warn("other users of this machine can read a secret; run chmod 600 on it", "file", path)
	}
	if cfg.Mirror != "" {
		return serveMirrored(ctx, dir, cfg, log)
	}
	return serveNode(ctx, dir, cfg, nil, log)
}

func serveNode(ctx context.Context, dir string, cfg *config.Config, mirrored *mirror.Disk, log *slog.Logger) error {
	n, err := node.Open(dir, cfg, mirrored, log)
	if err != nil {
		return err
	}
	log.Info("started", "listen", cfg.Listen, "peer_listen", cfg.PeerListen)

	// The node outlives its clients, so that searches and writes in progress can finish.
	nodeCtx, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.Run(nodeCtx) })
	group.Go(func() error {
		defer stopNode()
		return api.Serve(ctx, cfg, n, log)
	})
	err = errors.Join(group.Wait(), n.Close())
	log.Info("stopped")
	return err
}
