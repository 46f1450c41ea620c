package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/datadir"
	"tidewater/internal/vfs"
)

// Disk is a node's data folder with its vital files mirrored. The rest, and all
// reading, is local. An open vital file must not be renamed or used by two goroutines at once.
type Disk struct {
	vfs.FS
	cfg     Config
	current chan struct{}
	problem atomic.Pointer[error]
	vouch   atomic.Pointer[func() bool]
	link    atomic.Pointer[link] // the last session to have begun
	run     Run                  // only Run uses it

	// changing is shared by changes, and held alone while a session begins.
	changing sync.RWMutex

	historyMu sync.Mutex
	history   History
	state     []string // the state files that both sides have, though maybe not yet durably
}

// change runs one change of both disks. Any error ends the session, since the two may then differ.
func (d *Disk) change(do func(*link) error) error {
	// While a session begins, which may take minutes, changes are refused and not kept waiting.
	if !d.changing.TryRLock() {
		return cmp.Or(d.Problem(), ErrAway)
	}
	defer d.changing.RUnlock()
	l := d.link.Load()
	if l.ctx.Err() != nil {
		return cmp.Or(d.Problem(), away(context.Cause(l.ctx)))
	}
	return l.check(do(l))
}

// Create implements vfs.FS.
func (d *Disk) Create(name string) (vfs.File, error) {
	if !datadir.Vital(name) {
		return d.FS.Create(name)
	}
	f := &file{disk: d, pending: Edit{Name: name, Create: true}}
	err := d.change(func(l *link) (err error) {
		f.link = l
		f.File, err = d.FS.Create(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string) (vfs.File, error) {
	local, err := d.FS.Open(name)
	if err != nil || !datadir.Vital(name) {
		return local, err
	}
	return &file{File: local, disk: d, pending: Edit{Name: name}}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldName, newName string) error {
	if !datadir.Vital(newName) {
		return d.FS.Rename(oldName, newName)
	}
	return d.change(func(l *link) error {
		if err := d.FS.Rename(oldName, newName); err != nil {
			return err
		}
		if err := l.call("Move", Move{oldName, newName}, nil); err != nil {
			return err
		}
		d.historyMu.Lock()
		defer d.historyMu.Unlock()
		if path.Dir(newName) == "." && !slices.Contains(d.state, newName) {
			d.state = append(d.state, newName)
		}
		return nil
	})
}

// Remove implements vfs.FS. It works without a session too, so that a full disk
// can be freed. Only unneeded files are ever removed, so the mirror can follow later.
func (d *Disk) Remove(name string) error {
	if !datadir.Vital(name) {
		return d.FS.Remove(name)
	}
	d.changing.RLock()
	defer d.changing.RUnlock()
	err := d.FS.Remove(name)
	if !errors.Is(err, fs.ErrNotExist) {
		_ = d.link.Load().call("Move", Move{From: name}, nil)
	}
	return err
}

// SyncDir implements vfs.FS.
func (d *Disk) SyncDir(dir string) error {
	switch dir {
	case ".":
		return d.change(d.syncState)
	case datadir.StoreDir:
		return d.change(d.syncDirs)
	}
	return d.FS.SyncDir(dir)
}

func (d *Disk) syncDirs(l *link) error {
	synced := l.start("SyncDirs", 0, nil)
	return errors.Join(folder{d.FS}.syncDirs(), synced())
}

// syncState makes the state files durable on both sides, and then counts that in the history.
func (d *Disk) syncState(l *link) error {
	d.historyMu.Lock()
	defer d.historyMu.Unlock()
	if err := d.syncDirs(l); err != nil {
		return err
	}
	d.history.Saves++
	d.history.State = d.state
	if err := l.call("SaveHistory", d.history, nil); err != nil {
		return err
	}
	return d.history.save(d.FS)
}
