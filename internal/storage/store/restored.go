package store

import (
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf/layout"
)

// A restore gives the shelves a backup's segments. Later entries, which a mirror or witnesses may still hold, can give those up
// or replace them by others that are lost. So a restored store is known as such until its log goes on.

// NoteRestore is NoteGoingBack for a store that has just come from a backup.
func NoteRestore(dir vfs.FS) error {
	if err := NoteGoingBack(dir); err != nil || !Exists(dir) {
		return err
	}
	if all, err := Placements(dir); err == nil && len(all[len(all)-1].Shelves) == 0 {
		return nil
	}
	return KeepRestored.Ask(dir)
}

// NoteGoingBack is that function for an open store.
func (s *Store) NoteGoingBack() error { return NoteGoingBack(s.cfg.FS) }

// AsRestored reports whether the store in dir, whose log ends at last, has shelves and is as a restore left it.
func AsRestored(dir vfs.FS, last uint64) bool {
	r, waits := KeepRestored.In(dir)
	return waits && r.At.Seq == last
}

// UndoesRestore reports whether the store is AsRestored, and some entries give up records. If the operator is going back to the
// backup, it is enough that they name other segments.
func (s *Store) UndoesRestore(entries []entry.Entry, goesBack func() bool) bool {
	return slices.ContainsFunc(entries, func(e entry.Entry) bool {
		if e.Kind != kindShelving || !AsRestored(s.cfg.FS, s.Last()) {
			return false
		}
		c, err := parseShelving(e) // Add reports the error
		return err == nil && (c.Step == layout.Lose || len(c.Added) > 0 && goesBack())
	})
}

// LastLoss is that function for an open store, without its pending entries.
func (s *Store) LastLoss() uint64 { return s.current.Load().past.loss }
