package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

const (
	backupPrefix = "tidewater-deleted-"
	// replacedPrefix begins the name of a copy of what a followed source has replaced.
	replacedPrefix = "tidewater-replaced-"
)

// backup is a file of the records that one sync replaces or deletes, one a line. Importing it brings them back.
type backup struct {
	prefix string // of its name
	mu     sync.Mutex
	file   *os.File // nil until there is a record to save
	lines  *bufio.Writer
}

// save visits those of some records that are in a selection. If the load keeps a copy, it returns once they are in it.
func (p *plan) save(ctx context.Context, b *backup, s client.Selection, ids []string, visit func(sources.Listed)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.Whole = p.load.saves() && len(ids) > 0; s.Whole && b.file == nil {
		if err := b.create(p.load); err != nil {
			return notSaved(err)
		}
	}
	err := p.to.fetch(ctx, s, ids, func(part []sources.Listed) {
		for _, held := range part {
			if visit(held); s.Whole {
				datafile.WriteSaved(b.lines, held.Record, p.load.Source) // finish has any error
			}
		}
	})
	if err != nil || !s.Whole {
		return err
	}
	if err := b.finish(); err != nil {
		return notSaved(err)
	}
	return nil
}

func notSaved(cause error) error {
	return fmt.Errorf("the records to be replaced or deleted could not be saved first (see --backup-dir and --no-backup): %w", cause)
}

// path is empty if nothing is saved.
func (b *backup) path() string {
	if b.file == nil {
		return ""
	}
	return b.file.Name()
}

func (b *backup) close() {
	if b.file != nil {
		b.file.Close()
	}
}

func (b *backup) discard() {
	b.close()
	_ = os.Remove(b.path()) // one that stays expires
	b.file = nil
}

// create makes a file that only this user can read. If the load names no folder, it goes in the state folder, and older ones there expire.
func (b *backup) create(l *Load) error {
	dir := l.BackupDir
	if dir == "" {
		dir = stateDir()
		ExpireSaved(dir)
	} else if err := vfs.MakeDir(dir); err != nil {
		return err
	}
	if l.Followed {
		if err := checkRoom(dir, vfs.OS(dir).Room()); err != nil {
			return err
		}
	} else if l.BackupDir != "" {
		if err := noteFolder(dir); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(dir, fmt.Sprintf("%s-%s-*.ndjson", b.prefix, time.Now().Format("20060102-150405")))
	b.file, b.lines = file, bufio.NewWriterSize(file, 1<<16)
	return err
}

// finish returns once the backup would survive a crash.
func (b *backup) finish() error {
	return errors.Join(b.lines.Flush(), b.file.Sync(), vfs.OS(filepath.Dir(b.file.Name())).SyncDir("."))
}
