package main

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
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

func newPurgeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "purge", Short: "Remove every trace of deleted and replaced records from a node's files", Args: cobra.NoArgs,
		Long: `A deleted record is never served again, but its bytes can stay on the disk. This
has the node or mirror write all its records anew, which takes about 30 s for
each million, and remove its old files and those set aside as damaged. Searches
and writes go on. So does the purge if this command is interrupted. A mirror must
be running. If a node is stopped, the command does the work itself.
A node also purges its shelves, for which it must be running.

Purge the node first and then its mirror. Backups keep what they held.`,
		Example: "  tidewater purge --dir harbor",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runPurge(cmd.Context(), dir, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	dirFlag(cmd, &dir, "the folder of the node or its mirror")
	return cmd
}

const checkPair = "Check that the node is ready and can reach the mirror, and run this again"

func runPurge(ctx context.Context, dir string, out, notes io.Writer) error {
	reminder, purge := "Backups", purgeMirror
	if !config.IsMirror(dir) {
		settings, err := config.LoadSettings(dir)
		if err != nil {
			return err
		}
		if purge = purgeNode; settings.Mirror != "" {
			reminder = "Now purge the mirror too. Backups"
		}
	}
	if err := cmp.Or(refuseRoot(dir), checkFormats(dir)); err != nil {
		return err
	}
	const longWait = 30 * time.Second
	defer time.AfterFunc(longWait, func() {
		fmt.Fprintln(notes, "Still purging. If a full disk or damage holds it up, the log of the node or mirror says so. "+
			"A node also waits while its mirror lacks a write: start the mirror, or drop it. "+
			"It waits for each shelf that is down, until that is back or retired.")
	}).Stop()
	if err := purge(ctx, dir); err != nil {
		return err
	}
	if !config.IsMirror(dir) {
		if err := purgeShelves(ctx, dir); err != nil {
			return fmt.Errorf("the node's own records are purged, but its shelves are not: %w", err)
		}
	}
	if err := dropSummaries(dir); err != nil {
		return err
	}
	others, err := leftByRestores(dir)
	if err != nil {
		return err
	}
	if len(others) > 0 {
		return fmt.Errorf("the records in use are purged, but a restore left %s in %s, which may hold deleted ones: remove that, and run this again", strings.Join(others, ", "), dir)
	}
	_, err = fmt.Fprintf(out, "No file in %s holds a record that was deleted or replaced before this command. %s made before still do.\n", dir, reminder)
	return err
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

func storeOf(dir string) vfs.FS { return vfs.Sub(dataOf(dir), datadir.StoreDir) }

func purgeMirror(ctx context.Context, dir string) error {
	inStep := func() error {
		if _, heard := awaitInStep(ctx, dir); !heard {
			return errors.New("this mirror is not in step with its node, so it may lack the deletes, and the purge is not done. " + checkPair)
		}
		return nil
	}
	if pid, _ := config.Running(dir); pid != 0 {
		if err := inStep(); err != nil {
			return err
		}
	}
	return awaitPurge(ctx, dir, inStep)
}

func purgeNode(ctx context.Context, dir string) error {
	release, err := config.Claim(dir)
	if err == nil {
		defer release()
		if err = purgeStopped(ctx, dir); paired(dir) {
			err = errors.Join(err, fmt.Errorf("%w. %s", errMayLag, checkPair))
		}
		return err
	} else if !errors.Is(err, config.ErrClaimed) {
		return err
	}
	if err := holdsDeletes(dir); err != nil {
		return err
	}
	if paired(dir) {
		if _, heard := awaitInStep(ctx, dir); !heard {
			return fmt.Errorf("%w. %s", errMayLag, checkPair)
		}
	}
	if err := awaitPurge(ctx, dir, func() error { return nil }); err != nil {
		return err
	}
	return holdsDeletes(dir) // a node that had just started may have heard from its witnesses by now
}

// purgeStopped purges a node's folder that the caller has claimed. The node may be one that can never start again.
func purgeStopped(ctx context.Context, dir string) error {
	if err := cmp.Or(finishRestore(dir), mirror.FinishCopy(dataOf(dir)), holdsDeletes(dir)); err != nil {
		return err
	}
	s, err := store.Open(store.Config{FS: storeOf(dir)})
	if err != nil {
		return err
	}
	return errors.Join(s.Purge(func() bool { return ctx.Err() != nil }), s.Close())
}

// holdsDeletes returns an error unless a node's data has every write that the node has acknowledged.
func holdsDeletes(dir string) error {
	acknowledged, err := witness.ReadAcknowledged(vfs.OS(dir))
	if err != nil {
		return err
	}
	seq, err := store.LastWrite(storeOf(dir))
	if err == nil && !acknowledged.Known() {
		err = backup.ErrUnchecked
	}
	if err = cmp.Or(err, acknowledged.HeldBy(dataOf(dir), seq)); err != nil {
		return fmt.Errorf("%w. So it may hold deleted records as live ones. Run this again once the node is ready", err)
	}
	return nil
}

// awaitPurge asks the process in dir for a purge, and waits for its end for as long as going returns nil.
func awaitPurge(ctx context.Context, dir string, going func() error) error {
	if err := store.RequestPurge(storeOf(dir)); err != nil {
		return fmt.Errorf("ask for a purge: %w", err)
	}
	return awaitRunning(ctx, dir, func() (bool, error) {
		if done, err := store.Purged(storeOf(dir)); done || err != nil {
			return done, err
		}
		return false, going()
	})
}

// awaitRunning polls the end of a purge, for as long as a process is running in dir.
func awaitRunning(ctx context.Context, dir string, ended func() (bool, error)) error {
	const poll = 250 * time.Millisecond
	for {
		release, err := config.Claim(dir)
		if err == nil {
			release()
			return errors.New("nothing is running in " + dir + ": the purge will go on at its next start. Run this again then, to wait for the end")
		}
		if !errors.Is(err, config.ErrClaimed) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(poll):
		}
		if done, err := ended(); done || err != nil {
			return err
		}
	}
}
