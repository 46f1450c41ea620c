package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/replication/salvage"
)

func newAcceptLossCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "accept-loss", Short: "Let a stopped node go on from whatever its disk holds", Args: cobra.NoArgs,
		Long: `A node whose data lacks writes that it acknowledged stays in recovery. If no
newer copy exists, stop it and run this: its next start goes on from the disk
as it is. The missing records stay lost, and records deleted since come back.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return runAcceptLoss(dir, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	return cmd
}

func runAcceptLoss(dir string, out io.Writer) error {
	settings, err := config.LoadSettings(dir)
	if err != nil {
		return err
	}
	if err := checkFormats(dir); err != nil {
		return err
	}
	release, err := claimToRepair(dir)
	if err != nil {
		return err
	}
	defer release()
	if err := steward.NoteUse(dir); err != nil {
		return err
	}
	data := filepath.Join(dir, config.DataDir)
	shelves, hangUp := accessFor(dir)
	defer hangUp()
	damage, err := salvage.AcceptLoss(vfs.OS(dir), vfs.OS(data), shelves, rand.Reader)
	if errors.Is(err, vfs.ErrCorrupt) {
		return fmt.Errorf("%w; restore a backup, or move %s away and run this again to start empty", err, data)
	} else if err != nil {
		return fmt.Errorf("%w; run this again once that is put right", err)
	}
	for _, cause := range damage {
		fmt.Fprintln(out, "Set aside:", cause)
	}
	_, err = fmt.Fprintf(out, "At its next start, %s goes on from what its disk holds.\n", settings.Archive)
	return err
}
