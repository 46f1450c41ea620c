package sender

import (
	"context"
	"errors"
	"math"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/schema"
)

// Cursors returns how far a node's folder has forwarded its changes, by the name of the file that says so.
// One that cannot be read counts as the start.
func Cursors(dir vfs.FS) (map[string]string, error) {
	names, err := dir.List(".")
	cursors := map[string]string{}
	for _, name := range names {
		if receiver, ok := strings.CutPrefix(name, statePrefix); ok && !strings.HasSuffix(name, vfs.DraftSuffix) {
			if s, err := loadState(dir, receiver); err != nil {
				cursors[name] = schema.FromStart
			} else if !s.Superseded {
				cursors[name] = s.Cursor
			}
		}
	}
	return cursors, err
}

// Forwarded returns the sequence up to which no receiver needs a folder's changes any more.
func Forwarded(dir vfs.FS) uint64 {
	cursors, err := Cursors(dir)
	if err != nil {
		return 0
	}
	seq := uint64(math.MaxUint64)
	for _, cursor := range cursors {
		seq = min(seq, changes.Furthest(cursor))
	}
	return seq
}

// DeleteSince returns the id of a record that the node remembers to have deleted since a cursor, if there is one.
func (s *Sender) DeleteSince(ctx context.Context, cursor string) (id string, _ error) {
	for {
		switch page, err := s.read(ctx, cursor); {
		case errors.Is(err, ErrLost) && cursor != schema.FromStart:
			cursor = schema.FromStart
		case err != nil:
			return "", err
		case len(page.Deleted) > 0:
			return page.Deleted[0].ID, nil
		case !page.More:
			return "", nil
		default:
			cursor = page.Next
		}
	}
}
