package command

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/tuning"
	"tidewater/internal/base/vfs"
	"tidewater/internal/node"
	"tidewater/internal/node/api"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/steward"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

func newServeCommand() *cobra.Command {
	var dir string
	var memoryMiB uint32
	var hosted bool
	cmd := &cobra.Command{
		Use:   "serve --dir NODE_DIR",
		Short: "Run one node in the foreground",
		Long:  "Run one node, mirror or shelf in the foreground, until it is interrupted or terminated. It logs to standard error.\nSIGHUP makes a node read its tokens and TLS certificate again, and restart if its settings name another mirror.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			limits := memory.ReadLimits(int64(memoryMiB) << 20)
			memory.KeepNear(limits.Target, pagecache.Shared().Outgrown)
			// With more cores, garbage comes faster, and more requests are in progress for a collection to scan.
			cores := int64(runtime.GOMAXPROCS(0))
			garbage := min(cores*cores*8<<20, limits.Target/2)
			if memory.AllowGarbage(garbage); tuning.On() {
				tuning.AdviseHugePages(garbage)
			}
			ctx := cmd.Context()
			vfs.GiveWayTo(pagecache.Shared())
			go pagecache.Shared().Run(ctx)
			if hosted {
				ctx = whileHosted(ctx, dir, cmd.InOrStdin())
			}
			return serve(ctx, dir, limits, cmd.ErrOrStderr())
		},
	}
	dirFlag(cmd, &dir, "the node's folder")
	cmd.Flags().Uint32Var(&memoryMiB, "memory-mib", 0, "collect garbage sooner to stay under this much memory, unless the work in hand needs more (default 768)")
	cmd.Flags().BoolVar(&hosted, "hosted", false, "end with standard input, as a mirror that a node hosts does")
	cmd.Flags().Lookup("hosted").Hidden = true
	return cmd
}

// hangUpsUntil returns the SIGHUPs that come before ctx ends.
func hangUpsUntil(ctx context.Context) <-chan os.Signal {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	context.AfterFunc(ctx, func() { signal.Stop(hangUps) })
	return hangUps
}

// errOtherMirror ends a node's run, after which it is loaded again.
var errOtherMirror = errors.New("the settings name another mirror")

func serve(ctx context.Context, dir string, limits memory.Limits, logTo io.Writer) error {
	serving, served := context.WithCancel(context.WithoutCancel(ctx))
	defer served()
	hangUps := hangUpsUntil(serving)
	load := loadNode
	if config.IsMirror(dir) {
		load = loadMirror
	} else if config.IsShelf(dir) {
		load = loadShelf
	}
	run, err := load(dir, limits, hangUps, logTo) // first, so that a folder which is neither is left as it is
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
	return serveOver(ctx, func(ctx context.Context) error {
		runHosted(ctx, dir, logTo)
		return nil
	}, func(ctx context.Context) error {
		var former func(context.Context) error
		for {
			err := run(ctx)
			if refused, _ := errors.AsType[*net.OpError](err); former != nil && refused != nil && refused.Op == "listen" {
				slog.New(slog.NewTextHandler(logTo, nil)).Error("going back to the former settings, so the mirror stays as it was", "error", err)
				run, former = former, nil
				continue
			}
			if !errors.Is(err, errOtherMirror) {
				return err
			}
			former = run
			if run, err = load(dir, limits, hangUps, logTo); err != nil {
				return err
			}
		}
	})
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
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		go reloadOn(ctx, hangUps, cfg, log, func() {
			if !cfg.MirrorChanged() {
				return
			}
			if _, err := config.Load(dir); err != nil {
				log.Error("not restarting, so the mirror stays as it was", "error", err)
				return
			}
			log.Info("restarting, since " + errOtherMirror.Error())
			stop(errOtherMirror)
		})
		if err := serveNode(ctx, dir, cfg, log); err != nil || !errors.Is(context.Cause(ctx), errOtherMirror) {
			return err
		}
		return errOtherMirror
	}, nil
}

// reloadOn reads a node's tokens and certificate again at each signal, and then calls reloaded, until ctx ends.
func reloadOn(ctx context.Context, signals <-chan os.Signal, cfg *config.Config, log *slog.Logger, reloaded func()) {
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
			reloaded()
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	process := node.NewProcess(dir, cfg, func() bool { return mend(dir, log) }, log)
	clients, err := api.Listen(cfg, vfs.OS(dir), process.Problem, stop, log)
	if err != nil {
		return err
	}
	var following sync.WaitGroup
	following.Go(func() { clients.Sources.Run(ctx) })
	defer func() { // so that no source's command outlives the node
		stop()
		following.Wait()
	}()
	for {
		n, err := process.Start(ctx)
		if n == nil {
			return errors.Join(err, clients.Close())
		}
		log.Info("started", "listen", cfg.Listen, "peer_listen", cfg.PeerListen)
		process.Close(serveOver(ctx, n.Run, func(serving context.Context) error {
			clients.Serve(n)
			n.NoteInStep(serving, func(lastWrite uint64) { noteInStep(dir, lastWrite) })
			if cause := context.Cause(serving); errors.Is(cause, core.ErrRestart) {
				clients.Withdraw(n)
			} else if errors.Is(cause, errOtherMirror) {
				clients.Withdraw(n)
				n.Finish()
			} else if _ = clients.Close(); ctx.Err() != nil { // its error is returned above
				n.Finish()
			}
			return nil
		}))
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
