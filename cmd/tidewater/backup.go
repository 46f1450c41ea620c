package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/backup"
	"tidewater/internal/config"
	"tidewater/internal/vfs"
)

func newBackupCommand() *cobra.Command {
	var dir, to string
	cmd := &cobra.Command{
		Use: "backup", Short: "Copy a node's records and state into a new folder, while it runs", Args: cobra.NoArgs,
		Long: `Copies every write acknowledged so far, and checks each byte on the way. It also
works on a mirror's folder. Keys, tokens and settings are not copied.`,
		Example: "  tidewater backup --dir harbor --to /backups/harbor-2027-01-05",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runBackup(dir, to, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	requiredFlag(cmd, &to, "to", "the folder to make")
	return cmd
}

func runBackup(dir, to string, out io.Writer) error {
	archive, err := archiveOf(dir)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(to); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a backup overwrites nothing: choose a new folder", to)
	}
	if _, err := os.Stat(filepath.Join(dir, config.DataDir)); err != nil {
		return errors.Join(errors.New("there is no data to back up"), err)
	}
	label, err := backup.Make(vfs.OS(to), dataOf(dir), archive)
	if err != nil {
		return fmt.Errorf("the backup in %s is unfinished: %w", to, err)
	}
	_, err = fmt.Fprintf(out, "Backed up %s to %s, up to write %d.\n", archive, to, label.Seq)
	return err
}

// archiveOf returns the archive of the node or mirror in dir.
func archiveOf(dir string) (string, error) {
	if config.IsMirror(dir) {
		m, err := config.LoadMirror(dir)
		return m.Archive, err
	}
	settings, err := config.LoadSettings(dir)
	return settings.Archive, err
}
