package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/tuning"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/steward"
	"tidewater/internal/node"
	"tidewater/internal/node/api"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
)

func newServeCommand() *cobra.Command {
	var dir string
	var memoryMiB uint32
	cmd := &cobra.Command{
		Use:   "serve --dir NODE_DIR",
		Short: "Run one node in the foreground",
		Long:  "Run one node or mirror in the foreground, until it is interrupted or terminated. It logs to standard error.\nSIGHUP makes a node read its tokens and TLS certificate again.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			limits := memory.ReadLimits(int64(memoryMiB) << 20)
			memory.KeepNear(limits.Target)
			// With more cores, garbage comes faster, and more requests are in progress for a collection to scan.
			cores := int64(runtime.GOMAXPROCS(0))
			garbage := min(cores*cores*8<<20, limits.Target/2)
			if memory.AllowGarbage(garbage); tuning.On() {
				tuning.AdviseHugePages(garbage)
			}
			addThreadsForDisk(dir)
			return serve(cmd.Context(), dir, limits, cmd.ErrOrStderr())
		},
	}
	dirFlag(cmd, &dir, "the node's folder")
	cmd.Flags().Uint32Var(&memoryMiB, "memory-mib", 0, "collect garbage sooner to stay under this much memory, unless the work in hand needs more (default 768)")
	return cmd
}

func serve(ctx context.Context, dir string, limits memory.Limits, logTo io.Writer) error {
	hangUps := make(chan os.Signal, 1) // a mirror has nothing to reload, and ignores them
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)
	load := func(dir string, logTo io.Writer) (func(context.Context) error, error) {
		return loadNode(dir, limits, hangUps, logTo)
	}
	if config.IsMirror(dir) {
		load = loadMirror
	}
	run, err := load(dir, logTo) // first, so that a folder which is neither is left as it is
	if err != nil {
		return err
	}
	if err := checkFormats(dir); err != nil {
		return err
	}
	release, err := claimToServe(dir)
	if err != nil {
		return err
	}
	defer release()
	return run(ctx)
}

// loadNode reads a node's folder, and returns what runs it.
func loadNode(dir string, limits memory.Limits, hangUps <-chan os.Signal, logTo io.Writer) (run func(context.Context) error, err error) {
	cfg, err := config.Load(dir)
	if err != nil {
		return nil, err
	}
	cfg.Memory = limits
	log := slog.New(slog.NewTextHandler(logTo, &slog.HandlerOptions{Level: cfg.LogLevel})).With("archive", cfg.Archive)
	for _, path := range cfg.Exposed {
		log.Warn("other users of this machine can read a secret; run chmod 600 on it", "file", path)
	}
	if notice := cfg.PledgeNotice(); notice != "" {
		log.Warn(notice)
	}
	return func(ctx context.Context) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go reloadOn(ctx, hangUps, cfg, log)
		return serveNode(ctx, dir, cfg, log)
	}, nil
}

// reloadOn reads a node's tokens and certificate again at each signal, until ctx ends.
func reloadOn(ctx context.Context, signals <-chan os.Signal, cfg *config.Config, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		if err := cfg.Reload(); err != nil {
			log.Error("cannot reload, so the tokens and certificate stay as they were", "error", err)
		} else {
			log.Info("reloaded the tokens and certificate", "reader_tokens", len(cfg.Current().ReaderTokens))
		}
	}
}

// serveOver runs base until serve has returned, so that requests in progress can finish.
// serve's context also ends if base fails.
func serveOver(ctx context.Context, base, serve func(context.Context) error) error {
	baseCtx, stopBase := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return base(baseCtx) })
	group.Go(func() error {
		defer stopBase()
		return serve(ctx)
	})
	return group.Wait()
}

func serveNode(ctx context.Context, dir string, cfg *config.Config, log *slog.Logger) error {
	if err := steward.NoteUse(dir); err != nil {
		return err
	}
	for {
		var n *node.Node
		opened := config.NoteOpening(dir)
		err := restoreFromMirror(ctx, dir, cfg, log)
		if err == nil {
			n, err = openNode(ctx, dir, cfg, log)
		}
		opened()
		if n == nil {
			if ctx.Err() != nil {
				err = errors.Join(err, node.NoteStop(dir, cfg))
			}
			return err
		}
		log.Info("started", "listen", cfg.Listen, "peer_listen", cfg.PeerListen)
		err = serveOver(ctx, n.Run, func(serving context.Context) error {
			err := api.Serve(serving, cfg, n, log)
			if ctx.Err() != nil {
				n.Finish()
			}
			return err
		})
		if closeErr := n.Close(); closeErr != nil || !errors.Is(err, node.ErrRestart) {
			log.Info("stopped")
			return errors.Join(err, closeErr)
		}
		log.Warn(err.Error())
	}
}

// mend repairs damage to a node's store if that costs no record, and reports whether it did.
func mend(dir string, log *slog.Logger) bool {
	damage, err := store.Mend(vfs.Sub(dataOf(dir), datadir.StoreDir))
	if err != nil {
		log.Error("cannot mend the store", "error", err)
		return false
	}
	for _, cause := range damage {
		log.Error("mended a file; check the disk", "error", cause)
	}
	return len(damage) > 0
}

// openNode keeps the process up, and saying why it is not ready, while its disk is
// damaged or full. If ctx ends first it returns nothing.
func openNode(ctx context.Context, dir string, cfg *config.Config, log *slog.Logger) (*node.Node, error) {
	const retryAfter = 3 * time.Second
	for ctx.Err() == nil {
		n, problem := node.Open(dir, cfg, log)
		if errors.Is(problem, vfs.ErrCorrupt) && mend(dir, log) {
			continue
		}
		var retry chan struct{}
		switch {
		case errors.Is(problem, roster.ErrDamaged): // which says what to do
		case errors.Is(problem, vfs.ErrCorrupt) && cfg.Mirror != "":
			datadir.Suspect(dataOf(dir))
			problem = fmt.Errorf("%w. Restart the node, and it repairs itself from its mirror", problem)
		case errors.Is(problem, vfs.ErrCorrupt):
			problem = fmt.Errorf("%w. Stop the node and restore a backup, or run `tidewater accept-loss`", problem)
		case vfs.NoRoom(problem):
			retry = make(chan struct{})
			time.AfterFunc(retryAfter, func() { close(retry) })
		default:
			return n, problem
		}
		log.Error("recovering", "error", problem)
		if err := api.ServeRecovering(ctx, vfs.OS(dir), cfg, retry, func() error { return problem }, log); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
