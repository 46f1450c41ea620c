package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/sender"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
)

func newPurgeCommand() *cobra.Command {
	var dir string
	var giveUpDeletes bool
	cmd := &cobra.Command{
		Use: "purge", Short: "Remove every trace of deleted and replaced records from a node's files", Args: cobra.NoArgs,
		Long: `A deleted record is never served again, but its bytes can stay on the disk. This
has the node or mirror write all its records anew, which takes about 30 s for
each million, and remove its old files and those set aside as damaged. Searches
and writes go on. So does the purge if this command is interrupted. A mirror must
be running. If a node is stopped, the command does the work itself. If it is also
paired, the command then fails, since the mirror may have later deletes.
A node also purges its shelves, for which it must be running.

Purge the node first and then its mirror. It also removes the copies that this user's
syncs have saved of the archive. Backups keep what they held, and it names them.`,
		Example: "  tidewater purge --dir harbor",
		RunE: func(cmd *cobra.Command, _ []string) error {
			upTo := lastToForget(cmd.Context(), dir)
			var givenUp sender.Noted
			var err error
			if giveUpDeletes {
				givenUp, err = sender.ReadNoted(vfs.OS(dir))
			} else {
				err = checkDeletesForwarded(cmd.Context(), dir)
			}
			if err != nil {
				return err
			}
			return runPurge(cmd.Context(), dir, upTo, givenUp, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	dirFlag(cmd, &dir, "the folder of the node or its mirror")
	cmd.Flags().BoolVar(&giveUpDeletes, "give-up-deletes", false, "also erase the deletes that 'tidewater forward' has yet to send, so that those records stay in the other archive")
	return cmd
}

const checkPair = "Check that the node is ready and can reach the mirror, and run this again"

func runPurge(ctx context.Context, dir string, upTo uint64, givenUp sender.Noted, out, notes io.Writer) error {
	f, err := openFolder(dir, toHoldIfStopped)
	if err != nil {
		return err
	}
	reminder, purge := "Backups", purgeNode
	if f.isMirror {
		purge = purgeMirror
	} else if f.hasPartner {
		reminder = "Now purge the mirror too. Backups"
	}
	hasLeft := (f.isMirror || f.hasOpenRegister()) && f.hasLeft()
	if hasLeft {
		purge = purgeAfterLeaving
	}
	const longWait = 30 * time.Second
	defer time.AfterFunc(longWait, func() {
		fmt.Fprintln(notes, "Still purging. If a full disk or damage holds it up, the log of the node or mirror says so. "+
			"A node also waits while its mirror lacks a write: start the mirror, or drop it. "+
			"It waits for each shelf that is down, until that is back or retired.")
	}).Stop()
	saved, err := savedCopies(f)
	if err != nil {
		return err
	}
	if err := purge(ctx, f, upTo); err != nil {
		return err
	}
	if !f.isMirror {
		if err := purgeShelves(ctx, dir); err != nil {
			return fmt.Errorf("the node's own records are purged, but its shelves are not: %w", err)
		}
		if err := afterShelves(ctx, dir, out); err != nil {
			return err
		}
	}
	if err := errors.Join(dropSummaries(dir), removeDurably(saved), giveUpNoted(ctx, dir, givenUp)); err != nil {
		return err
	}
	if err := refuseLeftByRestores(dir); err != nil {
		return fmt.Errorf("the records in use are purged, but %w", err)
	}
	if hasLeft {
		return errors.New("every record that this folder has as deleted or replaced is purged. But its member has left the alliance, " +
			"and the archive's other machine may have later deletes: `tidewater export --dir` says where each folder ends. Delete the earlier one")
	}
	if len(saved) > 0 {
		fmt.Fprintln(out, "Removed the copies that syncs had saved.")
	}
	for _, place := range config.BackupPlaces(dir) {
		if isBucket(place) || !isAbsent(place) {
			fmt.Fprintf(out, "Not purged: what was backed up to %s.\n", printable(place))
		}
	}
	_, err = fmt.Fprintf(out, "No file in %s holds a record that was deleted or replaced before this command. %s made before still do.\n", dir, reminder)
	return err
}

func refuseLeftByRestores(dir string) error {
	others, err := leftByRestores(dir)
	if err != nil || len(others) == 0 {
		return err
	}
	return fmt.Errorf("a restore left %s in %s, which may hold deleted records: remove that, and run this again", strings.Join(others, ", "), dir)
}

// dropSummaries removes the node's stored summaries, which have hashes of the deleted words. They are
// a cache: a running node is about to replace them, and a stopped one builds them again.
func dropSummaries(dir string) error {
	summaries := vfs.Sub(dataOf(dir), datadir.SummaryDir)
	names, err := summaries.List(".")
	if len(names) == 0 {
		return err
	}
	for _, name := range names {
		if err := summaries.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return summaries.SyncDir(".")
}

// holdsDeletes returns an error unless a folder of this standing has every delete.
func (s folderStanding) holdsDeletes() error {
	switch {
	case s.currency == isCurrent:
		return nil
	case errors.Is(s.why, errMayLag), errors.Is(s.why, errMirrorMayLag):
		return fmt.Errorf("%w. The purge is not done. %s", s.why, checkPair)
	}
	return fmt.Errorf("%w. So it may hold deleted records as live ones. Run this again once the node is ready", s.why)
}

// purgeMirror leaves the work to the mirror, at its next start if need be. It closes the folder.
func purgeMirror(ctx context.Context, f *folder, upTo uint64) error {
	inStep := func() error { return f.standing(ctx).holdsDeletes() }
	if f.close(); !f.held() {
		if err := inStep(); err != nil {
			return err
		}
	}
	return awaitPurge(ctx, f.dir, upTo, inStep)
}

// purgeNode closes the folder.
func purgeNode(ctx context.Context, f *folder, upTo uint64) error {
	defer f.close()
	if f.held() {
		return purgeStopped(ctx, f, upTo)
	}
	if err := f.standing(ctx).holdsDeletes(); err != nil {
		return err
	}
	if err := awaitPurge(ctx, f.dir, upTo, func() error { return nil }); err != nil {
		return err
	}
	return f.byOwnMark().holdsDeletes() // a node that had just started may have heard from its witnesses by now
}

// purgeStopped purges a node that may be one that can never start again. So it does its work even if the mirror may have later deletes.
func purgeStopped(ctx context.Context, f *folder, upTo uint64) error {
	if err := cmp.Or(mirror.FinishCopy(dataOf(f.dir)), f.byOwnMark().holdsDeletes()); err != nil {
		return err
	}
	s, err := f.openStore(store.Config{})
	if err != nil {
		return err
	}
	return errors.Join(s.Purge(upTo, func() bool { return ctx.Err() != nil }), s.Close(), f.standing(ctx).holdsDeletes())
}

// purgeAfterLeaving purges either machine of a pair that has left its alliance, and closes the folder. Only a leader lets
// go of entries, and there will be none again, so the log is taken as it stands.
func purgeAfterLeaving(ctx context.Context, f *folder, upTo uint64) error {
	defer f.close()
	if !f.held() {
		return errors.New("this machine's member has left the alliance: stop it, and run this again")
	}
	s, err := f.openStore(store.Config{})
	if err != nil {
		return err
	}
	if err = s.Show(s.Last()); err == nil {
		err = errors.Join(s.Add(register.KeepAll, nil, entry.Mark{Floor: s.Last()}), s.Sync())
	}
	if err == nil {
		err = s.Purge(upTo, func() bool { return ctx.Err() != nil })
	}
	return errors.Join(err, s.Close())
}

// awaitPurge asks the process in dir for a purge, and waits for its end for as long as going returns nil.
func awaitPurge(ctx context.Context, dir string, upTo uint64, going func() error) error {
	if err := store.RequestPurge(storeOf(dir), upTo); err != nil {
		return fmt.Errorf("ask for a purge: %w", err)
	}
	return awaitRunning(ctx, dir, ownFiles(dir), func() (bool, error) {
		if done, err := store.Purged(storeOf(dir), upTo); done || err != nil {
			return done, err
		}
		return false, going()
	})
}
