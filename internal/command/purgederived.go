package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/importer"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// savedCopies returns the files in which syncs have saved what they deleted or replaced: those in a node's folder, and this user's of its archive.
func savedCopies(f *folder) ([]string, error) {
	followed, errFollowed := importer.SavedIn(filepath.Join(f.dir, config.SavedDir))
	synced, errSynced := importer.SavedIn(filepath.Join(f.dir, ".local", "state", "tidewater")) // the packages make the folder its user's home
	users, errUsers := importer.SavedFor(f.archive)
	return slices.Concat(followed, synced, users), errors.Join(errFollowed, errSynced, errUsers)
}

func removeDurably(paths []string) error {
	for _, path := range paths {
		if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := vfs.OS(filepath.Dir(path)).SyncDir("."); err != nil {
			return err
		}
	}
	return nil
}

// afterShelves follows a purge of a node's shelves, if it has any. It waits until the node has replaced its own account of
// their segments, and names the shelves that the purge need not have reached.
func afterShelves(ctx context.Context, dir string, out io.Writer) error {
	placed, err := placementIn(dir)
	if err != nil || len(placed.Shelves) == 0 {
		return err
	}
	for _, known := range placed.Shelves {
		if known.Service == layout.Retired {
			fmt.Fprintf(out, "The shelf at %s is retired. If it has been down ever since, it still has its files: wipe that disk.\n", printable(known.Addr))
		}
	}
	return awaitRunning(ctx, dir, ownFiles(dir), func() (bool, error) {
		stale, err := store.DescribesUnpurgedShelves(storeOf(dir))
		return !stale, err
	})
}
