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
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/sender"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// A restore copies the backup into a folder of its own, renames that once it is whole and checked, and then exchanges it
// for the data folder in two steps. If it is cut short between those, whatever next claims the node's folder takes the
// second. At any other moment the former data is still in place. For a data folder that cannot be exchanged, see restoreinside.go.
const (
	restoringDir = config.DataDir + "-restoring-part.tmp"
	restoredDir  = config.DataDir + "-restoring-whole.tmp"
	// formerMark is in the name of each data folder that a restore has set aside.
	formerMark = "-until-"
)

// attemptName matches the copies that an unfinished restore leaves. Earlier releases numbered theirs.
var attemptName = regexp.MustCompile(`^` + config.DataDir + `-restoring-(\d+|(part|whole)\.tmp)$`)

type restoreOptions struct{ dir, from, name, s3 string }

func newRestoreCommand() *cobra.Command {
	var o restoreOptions
	cmd := &cobra.Command{
		Use: "restore", Short: "Replace a stopped node's data with a backup", Args: cobra.NoArgs,
		Long: `Checks the backup, and puts it in place of the data folder, which is kept under
another name. If the node acknowledged writes after the backup was made, it takes
them from its mirror; without one it stays in recovery until you run accept-loss.
If the archive has shelves, they must be running, and are given what they lack.

On a new machine, the folder needs only node.key and the token files. The backup
gives it the roster, the settings and the files that those name.`,
		Example: "  tidewater restore --dir harbor --from /backups/harbor-2027-01-05",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runRestore(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &o.dir, "the node's folder")
	requiredFlag(cmd, &o.from, "from", "what backup was given as --to or --into")
	cmd.Flags().StringVar(&o.name, "backup", "", "which of those that were made with --into (default the last)")
	s3Flag(cmd, &o.s3)
	return cmd
}

func runRestore(ctx context.Context, o restoreOptions, out io.Writer) error {
	dir := o.dir
	if isAbsent(config.KeyPath(dir)) {
		if _, err := archiveOf(dir); err != nil {
			return fmt.Errorf("%w. To restore a lost one, first put its %s there", err, config.KeyFile)
		}
	}
	release, err := claimToRepair(dir)
	if err != nil {
		return err
	}
	defer release()
	if err := o.restorePapers(ctx, out); err != nil {
		return err
	}
	archive, err := archiveOf(dir)
	if err != nil {
		return err
	}
	label, err := restoreData(ctx, vfs.OS, o, archive, out)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Restored %s up to write %d. Start it with: tidewater serve --dir %s\n", archive, label.Seq, dir)
	return err
}

// restoreData does the work of a restore in a folder that the caller has claimed. Disk opens a real folder.
func restoreData(ctx context.Context, disk func(dir string) vfs.FS, o restoreOptions, archive string, out io.Writer) (label backup.Label, err error) {
	dir, from := o.dir, o.from
	data := filepath.Join(dir, config.DataDir)
	attempts, err := attemptsIn(dir)
	if err != nil {
		return label, err
	}
	for _, name := range attempts {
		if path := filepath.Join(dir, name); liesIn(from, path) || liesIn(data, path) {
			return label, fmt.Errorf("nothing was changed: a restore removes %s as an unfinished copy, but the backup or the node's data is in it. Give it another name", path)
		}
	}
	if err := removeAttempts(dir); err != nil {
		return label, err
	}
	unchanged := func(cause error) error {
		return errors.Join(fmt.Errorf("nothing was changed, since %s cannot be restored: %w", from, cause), removeAttempts(dir))
	}
	home, former, place := disk(dir), formerName(), dir
	inside, err := staysInPlace(home, dir)
	if err != nil {
		return label, unchanged(err)
	} else if inside {
		place = data
	}
	if label, err = o.fill(ctx, disk(filepath.Join(place, restoringDir)), disk, archive); err != nil {
		return label, unchanged(err)
	}
	if err := cmp.Or(refuseBesideMirror(ctx, dir, label.Seq), store.NoteRestore(vfs.Sub(disk(filepath.Join(place, restoringDir)), datadir.StoreDir))); err != nil {
		return label, unchanged(err)
	}
	if inside { // the exchange needs this folder, and must not be the one to find the disk full
		leaving := filepath.Join(data, leavingDir)
		if err := vfs.MakeDir(leaving); err != nil {
			return label, unchanged(err)
		}
		defer os.Remove(leaving) // if it has stayed empty
	}
	// The loss that was accepted is that of the former data, and the backup may lack more.
	if withdrawn, err := witness.WithdrawAcceptance(home); err != nil {
		return label, unchanged(err)
	} else if withdrawn {
		fmt.Fprintln(out, "The earlier accept-loss no longer holds, since it was for the former data.")
	}
	if !config.IsMirror(dir) {
		if err := cmp.Or(witness.NoteRestore(home, label.Seq), sender.NoteRestore(home, label.Seq)); err != nil {
			return label, unchanged(err)
		}
	}
	datadir.MoveReserve(data, filepath.Join(place, restoringDir))
	if err := errors.Join(disk(place).Rename(restoringDir, restoredDir), disk(place).SyncDir(".")); err != nil {
		return label, unchanged(err)
	}
	keptFormer := fmt.Sprintf("The former data is in %s. Remove it when you no longer need it.", filepath.Join(place, former))
	if inside {
		if err := exchangeInside(disk(data), data, former); err != nil {
			return label, fmt.Errorf("the backup is not yet in place, and the next start or restore goes on with it: %w", err)
		}
		fmt.Fprintln(out, keptFormer, "First take out any files of your own that were in", data)
		return label, nil
	}
	if err := home.Rename(config.DataDir, former); err == nil {
		fmt.Fprintln(out, keptFormer)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return label, unchanged(err)
	}
	return label, errors.Join(home.Rename(restoredDir, config.DataDir), home.SyncDir("."))
}

func formerName() string {
	return config.DataDir + formerMark + time.Now().UTC().Format("20060102T150405.000Z")
}

// finishRestore takes the last steps of a restore that was cut short among them, in a folder that the caller has claimed.
func finishRestore(dir string) error {
	data := filepath.Join(dir, config.DataDir)
	_, dataErr := os.Lstat(data)
	if _, err := os.Lstat(filepath.Join(dir, restoredDir)); err != nil || !errors.Is(dataErr, fs.ErrNotExist) {
		return exchangeInside(vfs.OS(data), data, formerName())
	}
	home := vfs.OS(dir)
	return errors.Join(home.Rename(restoredDir, config.DataDir), home.SyncDir("."))
}

// removeAttempts removes the copies that unfinished restores have left in dir.
func removeAttempts(dir string) error {
	attempts, err := attemptsIn(dir)
	for _, name := range attempts {
		// Without its name, a copy that is half removed cannot pass for a whole one.
		path := filepath.Join(dir, name)
		if part := filepath.Join(filepath.Dir(path), restoringDir); filepath.Base(name) == restoredDir && os.Rename(path, part) == nil {
			path = part
		}
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// attemptsIn returns the names of the copies that unfinished restores have left in dir, in order.
func attemptsIn(dir string) ([]string, error) {
	names, err := foldersNamed(dir, "*")
	return slices.DeleteFunc(names, func(name string) bool { return !attemptName.MatchString(filepath.Base(name)) }), err
}

// leftByRestores returns the names of the unfinished copies and the former data in dir, but for any that has the data in use.
func leftByRestores(dir string) ([]string, error) {
	attempts, attemptsErr := attemptsIn(dir)
	former, err := foldersNamed(dir, config.DataDir+formerMark+"*")
	return slices.DeleteFunc(append(attempts, former...), func(name string) bool {
		return liesIn(filepath.Join(dir, config.DataDir), filepath.Join(dir, name))
	}), errors.Join(attemptsErr, err)
}

// liesIn reports whether path, once links are followed, is folder or is inside it.
func liesIn(path, folder string) bool {
	resolve := func(path string) (string, error) {
		path, err := filepath.Abs(path)
		if err != nil {
			return "", err
		}
		path, err = filepath.EvalSymlinks(path)
		return path + string(filepath.Separator), err
	}
	path, pathErr := resolve(path)
	folder, err := resolve(folder)
	return pathErr == nil && err == nil && strings.HasPrefix(path, folder)
}

// foldersNamed returns the paths from dir of the folders that match a pattern, in it or in its data folder.
func foldersNamed(dir, pattern string) ([]string, error) {
	beside, besideErr := fs.Glob(os.DirFS(dir), pattern)
	inside, err := fs.Glob(os.DirFS(dir), config.DataDir+"/"+pattern)
	return slices.DeleteFunc(append(beside, inside...), func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err != nil || !info.IsDir()
	}), errors.Join(besideErr, err)
}
