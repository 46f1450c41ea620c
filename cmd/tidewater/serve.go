package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/api"
	"tidewater/internal/config"
	"tidewater/internal/mirror"
	"tidewater/internal/node"
	"tidewater/internal/vfs"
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
	release, err := claimToServe(dir)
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
	n, err := openNode(ctx, dir, cfg, mirrored, log)
	if n == nil {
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

// openNode keeps the process up, and saying why it is not ready, while its disk is
// damaged, full or without its mirror. If ctx ends first it returns nothing.
func openNode(ctx context.Context, dir string, cfg *config.Config, mirrored *mirror.Disk, log *slog.Logger) (*node.Node, error) {
	const retryAfter = 3 * time.Second
	for ctx.Err() == nil {
		n, problem := node.Open(dir, cfg, mirrored, log)
		var retry chan struct{}
		switch {
		case errors.Is(problem, vfs.ErrCorrupt):
			problem = fmt.Errorf("%w. Stop the node and restore a backup, or run `tidewater accept-loss`", problem)
		case errors.Is(problem, syscall.ENOSPC), errors.Is(problem, mirror.ErrAway):
			retry = make(chan struct{})
			time.AfterFunc(retryAfter, func() { close(retry) })
		default:
			return n, problem
		}
		log.Error("recovering", "error", problem)
		if err := api.ServeRecovering(ctx, cfg, retry, func() error { return problem }, log); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
