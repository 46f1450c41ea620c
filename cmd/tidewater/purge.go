package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/node/config"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
)

func newPurgeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "purge", Short: "Remove every trace of deleted and replaced records from a node's files", Args: cobra.NoArgs,
		Long: `A deleted record is never served again, but its bytes can stay on the disk. This
has the running node or mirror write all its records anew, which takes about
30 s for each million, and remove its old files and those set aside as damaged.
Searches and writes go on. So does the purge if this command is interrupted.

Purge the node first and then its mirror. Backups keep what they held.`,
		Example: "  tidewater purge --dir harbor",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runPurge(cmd.Context(), dir, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the folder of the node or its mirror")
	return cmd
}

const checkPair = "Check that the node is ready and can reach the mirror, and run this again"

func runPurge(ctx context.Context, dir string, out io.Writer) error {
	const poll = 250 * time.Millisecond
	reminder := "Backups"
	if !config.IsMirror(dir) {
		settings, err := config.LoadSettings(dir)
		if err != nil {
			return err
		}
		if settings.Mirror != "" {
			reminder = "Now purge the mirror too. Backups"
		}
	}
	if err := refuseRoot(dir); err != nil {
		return err
	}
	if pid, _ := config.Running(dir); pid != 0 && config.IsMirror(dir) && !awaitInStep(ctx, dir) {
		return errors.New("this mirror is not in step with its node, so it may lack the deletes, and nothing was purged. " + checkPair)
	}
	files := vfs.Sub(dataOf(dir), datadir.StoreDir)
	if err := store.RequestPurge(files); err != nil {
		return fmt.Errorf("ask for a purge: %w", err)
	}
	for done := false; !done; {
		release, err := config.Claim(dir)
		if err == nil {
			release()
			return errors.New("nothing is running in " + dir + ": the purge will begin at its next start. Run this again then, to wait for the end")
		}
		if !errors.Is(err, config.ErrClaimed) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(poll):
		}
		if done, err = store.Purged(files); err != nil {
			return err
		}
		if !done && config.IsMirror(dir) && !awaitInStep(ctx, dir) {
			return errors.New("this mirror has lost its node, and may not finish the purge without it. " + checkPair)
		}
	}
	others, err := foldersNamed(dir, config.DataDir+"?*")
	if err != nil {
		return err
	}
	if len(others) > 0 {
		return fmt.Errorf("the records in use are purged, but a restore left %s in %s, which may hold deleted ones: remove that, and run this again", strings.Join(others, ", "), dir)
	}
	_, err = fmt.Fprintf(out, "No file in %s holds a record that was deleted or replaced before this command. %s made before still do.\n", dir, reminder)
	return err
}
