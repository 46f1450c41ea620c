package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/backup"
)

type backupOptions struct {
	dir, to, into, s3 string
	backup.Options
	allowStale bool
}

func newBackupCommand() *cobra.Command {
	var o backupOptions
	cmd := &cobra.Command{
		Use: "backup", Short: "Copy a node's records and state into a folder or a bucket, while it runs", Args: cobra.NoArgs,
		Long: `Copies every write acknowledged so far, and checks each byte on the way. It refuses
data that lacks such a write. With a mirror it works on either machine's folder, if that
machine is running and in step. A node's backup also holds its roster and settings, and
all else that it needs but its keys and tokens.

With --into, backups share their files, so each copies only what is new.`,
		Example: `  tidewater backup --dir harbor --to /backups/harbor-2027-01-05
  tidewater backup --dir harbor --into /backups/harbor --keep 30
  tidewater backup --dir harbor --into s3://backups/harbor --s3 s3.toml`,
		RunE: func(cmd *cobra.Command, _ []string) error { return runBackup(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &o.dir, "the node's folder")
	cmd.Flags().StringVar(&o.to, "to", "", "the folder to make, for one whole copy")
	cmd.Flags().StringVar(&o.into, "into", "", "a folder or s3://BUCKET/PREFIX that holds many backups")
	cmd.Flags().IntVar(&o.Keep, "keep", 0, "with --into, then remove all but so many of this archive's backups (default: keep all)")
	cmd.Flags().BoolVar(&o.Verify, "verify", false, "with --into, then read all of this archive's other backups, and fail if one is broken")
	s3Flag(cmd, &o.s3)
	cmd.MarkFlagsOneRequired("to", "into")
	for _, flag := range []string{"into", "keep", "verify", "s3"} {
		cmd.MarkFlagsMutuallyExclusive("to", flag)
	}
	cmd.Flags().BoolVar(&o.allowStale, "allow-stale", false, "back up data that may lack writes: one of two machines that is stopped or cut off, or a node that has lost its mark")
	return cmd
}

func runBackup(ctx context.Context, o backupOptions, out io.Writer) error {
	dir, to := o.dir, o.to
	f, err := openFolder(dir, toRead)
	if err != nil {
		return err
	}
	if to+o.into == "" || o.Keep < 0 || isBucket(to) {
		return misuse(errors.New("--to must name a folder, or --into a folder or a bucket, and --keep cannot be negative"))
	}
	if entries, _ := os.ReadDir(to); len(entries) > 0 {
		return notEmpty(to)
	}
	if _, err := os.Stat(filepath.Join(dir, config.DataDir)); err != nil {
		return errors.Join(errors.New("there is no data to back up"), err)
	}
	word := backup.Word{Given: o.allowStale, Stale: o.allowStale}
	if !o.allowStale {
		s := f.standing(ctx)
		if s.currency == isBehind { // which no flag helps
			return s.why
		}
		if s.currency == mayLag {
			return fmt.Errorf("%w. Back up a machine that is ready, or pass --allow-stale to save what this one has", s.why)
		}
		word = backup.Word{Given: s.inStep, LastWrite: s.confirmed}
	}
	papers, err := papersOf(f)
	if err != nil { // the records matter more
		fmt.Fprintf(out, "The backup will lack the settings, so save those yourself: %v\n", err)
	}
	host, hangUp := callerFor(dir)
	defer hangUp()
	from := backup.Source{Home: vfs.OS(dir), Data: dataOf(dir), Archive: f.archive, Word: word, Papers: &papers, Shelves: host}
	if to != "" {
		err = backUpTo(ctx, from, to, out)
	} else {
		err = backUpInto(ctx, from, o, out)
	}
	if errors.Is(err, backup.ErrUnchecked) {
		return fmt.Errorf("%w. Back it up once the node is ready, or pass --allow-stale to save what it has", backup.ErrUnchecked)
	}
	if err == nil {
		place := to + o.into
		if absolute, err := filepath.Abs(place); err == nil && !isBucket(place) {
			place = absolute
		}
		if unnoted := config.NoteBackup(dir, place); unnoted != nil {
			fmt.Fprintf(out, "The backup is whole, but the node's metrics will not show it: %v\n", unnoted)
		}
	}
	return err
}

func notEmpty(to string) error {
	return fmt.Errorf("%s is not empty, and a backup overwrites nothing: choose a new folder", to)
}

// claimEmpty keeps every other backup out of a folder that is new or empty, until release is called.
func claimEmpty(to string) (release func(), _ error) {
	if err := vfs.MakeDir(to); err != nil {
		return nil, err
	}
	claim, err := os.OpenFile(filepath.Join(to, "unfinished"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil, notEmpty(to)
	} else if err != nil {
		return nil, err
	}
	defer claim.Close()
	release = func() { _ = os.Remove(claim.Name()) } // a restore ignores it
	if entries, err := os.ReadDir(to); err != nil || len(entries) > 1 {
		release()
		return nil, cmp.Or(err, notEmpty(to))
	}
	return release, nil
}

func backUpTo(ctx context.Context, from backup.Source, to string, out io.Writer) error {
	release, err := claimEmpty(to)
	if err != nil {
		return err
	}
	defer release()
	label, err := backup.Make(ctx, vfs.OS(to), from)
	if err == nil && isVault(to) {
		err = errors.New("another command has meanwhile made a backup --into that folder")
	}
	if err != nil {
		return fmt.Errorf("the backup in %s is unfinished: %w", to, err)
	}
	_, err = fmt.Fprintf(out, "Backed up %s to %s, up to write %d.\n", label.Archive, to, label.Seq)
	return err
}

// archiveOf returns the archive of the node or mirror in dir.
func archiveOf(dir string) (string, error) {
	f, err := openFolder(dir, toRead)
	return f.archive, err
}
