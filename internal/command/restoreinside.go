package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
)

// A data folder that is a mount point cannot be renamed, and one that is a link must go on leading to its disk. So a
// restore makes its copy inside such a folder, and exchanges what that holds. Once the copy has the name restoredDir,
// whatever next claims the node's folder takes the remaining steps:
//
//  1. The node's files move into leavingDir, the store first.
//  2. The copy is renamed arrivingDir, and leavingDir gets its lasting name.
//  3. The copy's files move out of it, the store last. So data that has a store is whole.
const (
	leavingDir  = config.DataDir + "-restoring-former.tmp"
	arrivingDir = config.DataDir + "-restoring-last.tmp"
)

// staysInPlace reports whether the data folder in dir is a link or a mount point.
func staysInPlace(home vfs.FS, dir string) (bool, error) {
	data := filepath.Join(dir, config.DataDir)
	if info, err := os.Lstat(data); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		if _, err := os.Stat(data); err != nil {
			return true, fmt.Errorf("%s is a link that leads nowhere: mount its disk, or remove the link: %w", data, err)
		}
		if liesIn(dir, data) {
			return true, fmt.Errorf("%s is a link to a folder that holds the node's own", data)
		}
		return true, nil
	}
	// No name can leave a mount, even one of the same filesystem.
	probe := filepath.Join(config.DataDir, restoringDir)
	if os.Mkdir(filepath.Join(dir, probe), 0o700) != nil {
		return false, nil
	}
	return home.Rename(probe, restoringDir) != nil, nil
}

// exchangeInside takes the steps that are left in a data folder at path, if any. Former is the name for what it held.
func exchangeInside(data vfs.FS, path, former string) error {
	has := func(name string) bool {
		_, err := os.Lstat(filepath.Join(path, name))
		return err == nil
	}
	if has(restoredDir) {
		if err := vfs.MakeDir(filepath.Join(path, leavingDir)); err != nil {
			return err
		}
		names, err := nodesOwn(path)
		if err == nil {
			err = moveAll(data, names, ".", leavingDir)
		}
		if err == nil {
			err = errors.Join(data.Rename(restoredDir, arrivingDir), data.SyncDir("."))
		}
		if err != nil {
			return err
		}
	}
	if !has(arrivingDir) {
		return nil
	}
	if has(leavingDir) {
		if err := data.Rename(leavingDir, former); err != nil {
			return err
		}
	}
	names, err := nodesOwn(filepath.Join(path, arrivingDir))
	if slices.Reverse(names); err == nil {
		err = moveAll(data, names, arrivingDir, ".")
	}
	if err != nil {
		return err
	}
	return errors.Join(data.Remove(arrivingDir), data.SyncDir("."))
}

// nodesOwn lists what a node keeps in a data folder, the store first. Other folders, such as lost+found, are not its own.
func nodesOwn(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); name == datadir.StoreDir {
			names = slices.Insert(names, 0, name)
		} else if !entry.IsDir() || name == datadir.SummaryDir || name == datadir.KeptDir || name == datadir.ReserveFile+vfs.ReservedFilesSuffix {
			names = append(names, name)
		}
	}
	return names, err
}

// moveAll moves names between two folders, each durably before the next.
func moveAll(disk vfs.FS, names []string, from, to string) error {
	for _, name := range names {
		if err := errors.Join(disk.Rename(filepath.Join(from, name), filepath.Join(to, name)), disk.SyncDir(to), disk.SyncDir(from)); err != nil {
			return err
		}
	}
	return nil
}
