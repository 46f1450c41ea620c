package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewater/internal/base/vfs"
)

// draftFolder is where fillOnce has a folder's files made. It lies inside, since the folder may be a mount, or its parent another user's.
const draftFolder = ".draft"

// fillOnce puts the files that create makes into dir, unless that has the one named last. Create must make that file last, and
// atomically. After a crash at any point, the next call leaves the files of just one call of create. It overwrites none.
func fillOnce(dir, last string, create func(draft string) error) error {
	draft, isNew := filepath.Join(dir, draftFolder), isAbsent(dir)
	if !isAbsent(filepath.Join(dir, last)) {
		return nil
	}
	if isAbsent(filepath.Join(draft, last)) {
		if err := makeDraft(draft, create); err != nil {
			if _ = os.RemoveAll(draft); isNew {
				_ = os.Remove(dir)
			}
			return err
		}
	}
	files, err := os.ReadDir(draft)
	move := func(name string) {
		if err == nil {
			err = errors.Join(os.Rename(filepath.Join(draft, name), filepath.Join(dir, name)), vfs.OS(dir).SyncDir("."))
		}
	}
	for _, f := range files {
		if f.Name() != last {
			move(f.Name())
		}
	}
	if move(last); err != nil {
		return err
	}
	return os.Remove(draft)
}

func makeDraft(draft string, create func(string) error) error {
	if err := errors.Join(os.RemoveAll(draft), vfs.MakeDir(draft)); err != nil {
		return err
	}
	if err := create(draft); err != nil {
		return err
	}
	files, err := os.ReadDir(draft)
	for _, f := range files {
		if path := filepath.Join(filepath.Dir(draft), f.Name()); !isAbsent(path) {
			return fmt.Errorf("%s exists already, and is never overwritten: give another --dir", path)
		}
	}
	return err
}
