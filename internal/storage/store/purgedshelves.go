package store

import (
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf/layout"
)

// The table of the shelves, and the entries that change it, have some ids and the names of properties of each shelved segment.
// So at the end of a purge of the shelves, a store replaces its own logs and its ".shelved" file too.

func (s *Store) followPurgeOfShelves(p *patrol) {
	if done := s.Shelved().PurgeDone; done != p.shelvesPurged {
		s.turn.lock()
		defer s.turn.unlock()
		p.shelvesPurged = done
		s.wal.retireLogsLocked()
	}
}

// DescribesUnpurgedShelves reports whether a store, whose last purge of the shelves has ended, still has such a file from
// before that. Another process may be writing it.
func DescribesUnpurgedShelves(dir vfs.FS) (bool, error) {
	p, err := pinLive(dir)
	defer p.release()
	if err != nil || p.c == nil {
		return false, err
	}
	logged, err := p.logsEndOfPurge()
	if logged || err != nil {
		return logged, err
	}
	names, err := dir.List(".")
	return slices.ContainsFunc(names, func(name string) bool {
		name = originalOf(name)
		return strings.HasSuffix(name, logSuffix) && fileNumber(name) < p.c.logs[0] || strings.HasSuffix(name, shelvedSuffix) && fileNumber(name) < p.c.shelved.file
	}), err
}

func (p *pinned) logsEndOfPurge() (found bool, err error) {
	note := func(e logged) error {
		found = found || stepOf(e.Entry) == layout.EndPurge
		return nil
	}
	for i := 0; i < len(p.logs) && err == nil; i++ {
		_, err = commitlog.Read(p.logs[i], func(frame []byte) error {
			return readFrame(frame, note, func(entry.Mark) error { return nil }, func(uint64) {})
		})
	}
	return found, err
}
