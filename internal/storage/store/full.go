package store

import (
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
)

// Writers wait for flushes and merges that are behind, and fail with them. While the disk is full,
// deletes do neither: they add nothing to flush, and may be the cure.

// room is how a frame is appended to the log. The disk's reserve is for deletes, so new records must do without it.
type room func(log *commitlog.Writer, frame []byte) error

var (
	freeRoom   room = (*commitlog.Writer).AppendIfRoom
	reserveToo room = (*commitlog.Writer).Append
)

// TakesDeletes reports whether a file of a store is one of those that deleting records writes, or that a
// mirror must store before it can take the next delete.
func TakesDeletes(name string) bool {
	name = path.Base(strings.TrimSuffix(name, vfs.DraftSuffix))
	return originalOf(name) == catalogueName || slices.Contains([]string{logSuffix, deletedSuffix, owedSuffix, shelvedSuffix, shippedSuffix, stagedSuffix}, path.Ext(name))
}

// deletesOnly also holds for an entry that must precede a delete.
func deletesOnly(ops []Op) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool { return op.Kind != Delete && (op.own == nil || !op.own.urgent) })
}

// unlessFullFor returns the error of a flush or a merge that a batch waited for, if the batch must fail with it.
func unlessFullFor(ops []Op, err error) error {
	if vfs.NoRoom(err) && deletesOnly(ops) {
		return nil
	}
	return err
}
