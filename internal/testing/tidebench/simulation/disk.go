package simulation

import (
	"errors"
	"path"

	"tidewater/internal/base/vfs"
)

// disk is a disk in memory that starts with the files of a real folder, and reads each from there until it is changed.
// It never loses power, so it keeps no second copy of what was synced. Only one goroutine may use it at a time.
type disk struct {
	*vfs.Mem // has an empty file for each that is borrowed
	base     vfs.FS
	borrowed map[string]bool
}

func emptyDisk() *disk { return &disk{Mem: vfs.NewMem()} }

// newDisk borrows the files in some folders of base.
func newDisk(base vfs.FS, dirs ...string) (*disk, error) {
	d := &disk{Mem: vfs.NewMem(), base: base, borrowed: map[string]bool{}}
	for _, dir := range dirs {
		names, err := base.List(dir)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if _, err := d.Create(path.Join(dir, name)); err != nil {
				return nil, err
			}
			d.borrowed[path.Join(dir, name)] = true
		}
	}
	return d, nil
}

// own copies a file into memory, unless it is there.
func (d *disk) own(name string) error {
	if !d.borrowed[name] {
		return nil
	}
	content, err := vfs.ReadFile(d.base, name)
	file, errCreate := d.Create(name)
	if err = errors.Join(err, errCreate); err == nil {
		_, err = file.Write(content)
	}
	return err
}

func (d *disk) Create(name string) (vfs.File, error) {
	delete(d.borrowed, name)
	return unsynced(d.Mem.Create(name))
}

func (d *disk) Open(name string) (vfs.File, error) {
	if err := d.own(name); err != nil {
		return nil, err
	}
	return unsynced(d.Mem.Open(name))
}

func (d *disk) holder(name string) vfs.FS {
	if d.borrowed[name] {
		return d.base
	}
	return d.Mem
}

func (d *disk) OpenRead(name string) (vfs.File, error) { return d.holder(name).OpenRead(name) }
func (d *disk) Map(name string) (vfs.Mapping, error)   { return d.holder(name).Map(name) }

func (d *disk) Rename(oldName, newName string) error {
	if err := d.own(oldName); err != nil {
		return err
	}
	delete(d.borrowed, newName)
	return errors.Join(d.Mem.Rename(oldName, newName), d.SyncDir(path.Dir(newName)))
}

func (d *disk) Remove(name string) error {
	delete(d.borrowed, name)
	return errors.Join(d.Mem.Remove(name), d.SyncDir(path.Dir(name))) // which frees the content
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

func unsynced(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}
