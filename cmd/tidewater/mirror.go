package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/api"
	"tidewater/internal/config"
	"tidewater/internal/mirror"
	"tidewater/internal/roster"
	"tidewater/internal/steward"
	"tidewater/internal/vfs"
)

type mirrorInitOptions struct{ dir, card, addr string }

func newMirrorCommand() *cobra.Command {
	var o mirrorInitOptions
	cmd := &cobra.Command{
		Use: "init", Short: "Make the folder of a node's mirror, on a second machine", Args: cobra.NoArgs,
		Long: `A mirror stores each of a node's writes before it is acknowledged, so that the
loss of either disk loses nothing. While it is away, the node takes no writes.`,
		Example: "  tidewater mirror init --dir harbor-mirror --card card.json --addr spare.example.org:7702",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runMirrorInit(o, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &o.dir, "the folder to make")
	requiredFlag(cmd, &o.card, "card", "a copy of "+steward.CardFile+" from the node's folder")
	requiredFlag(cmd, &o.addr, "addr", "HOST:PORT at which the node will reach the mirror")
	return newGroupCommand("mirror", "Set up a mirror", cmd)
}

func runMirrorInit(o mirrorInitOptions, out io.Writer) error {
	if err := roster.CheckAddr(o.addr); err != nil {
		return err
	}
	card, err := steward.ReadCard(o.card)
	if err != nil {
		return err
	}
	key, err := config.CreateMirror(o.dir, config.Mirror{Archive: card.Archive, Listen: config.ListenFor(o.addr), NodeKey: config.PublicKey(card.Key)})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, `Made the mirror of %s.
Next:
  1. Run here: tidewater serve --dir %s
  2. Set these in the node's %s, and restart the node:
mirror = %q
mirror_key = %q
`, card.Archive, o.dir, config.SettingsFile, o.addr, key)
	return err
}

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
