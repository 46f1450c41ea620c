package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/membership/witness"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/backup"
	"tidewater/internal/storage/vfs"
)

// formerMark is in the name of each data folder that a restore has set aside.
const formerMark = "-until-"

func newRestoreCommand() *cobra.Command {
	var dir, from string
	cmd := &cobra.Command{
		Use: "restore", Short: "Replace a stopped node's data with a backup", Args: cobra.NoArgs,
		Long: `Checks the backup, and puts it in place of the data folder, which is kept under
another name. If the node acknowledged writes after the backup was made, it takes
them from its mirror; without one it stays in recovery until you run accept-loss.`,
		Example: "  tidewater restore --dir harbor --from /backups/harbor-2027-01-05",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runRestore(dir, from, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	requiredFlag(cmd, &from, "from", "the backup's folder")
	return cmd
}

func runRestore(dir, from string, out io.Writer) error {
	archive, err := archiveOf(dir)
	if err != nil {
		return err
	}
	release, err := claimToRepair(dir)
	if err != nil {
		return err
	}
	defer release()
	incoming, err := os.MkdirTemp(dir, config.DataDir+"-restoring-")
	if err != nil {
		return err
	}
	label, err := backup.Restore(vfs.OS(incoming), vfs.OS(from), archive)
	if err != nil {
		return errors.Join(fmt.Errorf("nothing was changed, since %s cannot be restored: %w", from, err), os.RemoveAll(incoming))
	}

	home, former := vfs.OS(dir), config.DataDir+formerMark+time.Now().UTC().Format("20060102T150405.000Z")
	// The loss that was accepted is that of the former data, and the backup may lack more.
	if withdrawn, err := witness.WithdrawAcceptance(home); err != nil {
		return errors.Join(err, os.RemoveAll(incoming))
	} else if withdrawn {
		fmt.Fprintln(out, "The earlier accept-loss no longer holds, since it was for the former data.")
	}
	if err := home.Rename(config.DataDir, former); err == nil {
		fmt.Fprintf(out, "The former data is in %s. Remove it when you no longer need it.\n", filepath.Join(dir, former))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(home.Rename(filepath.Base(incoming), config.DataDir), home.SyncDir(".")); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Restored %s up to write %d. Start it with: tidewater serve --dir %s\n", archive, label.Seq, dir)
	return err
}
