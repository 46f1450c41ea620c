package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater/internal/config"
	"tidewater/internal/roster"
	"tidewater/internal/steward"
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
