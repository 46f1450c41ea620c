package mirror

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// A copied file waits under stagedPrefix, in its own directory, until all have come.
const stagedPrefix = "incoming-"

// Swap makes a folder equal to another. Once begun it must be finished, and
// until then datadir.SwapFile holds it as a CBOR map of these fields.
type Swap struct {
	Staged map[string]store.Digest
	Remove []string
	// Aside, if not empty, keeps each file that is replaced or removed, with this in its new name.
	Aside string
	// History is the digest of the history file when the swap began, or zero if there was none. Earlier releases left it out.
	History *store.Digest
}

// folder is the data folder on this machine, as one side of a copy. A copy
// changes it atomically, so the side that is catching up is at all times whole:
// it is still the second copy if the other side dies meanwhile.
type folder struct{ fs vfs.FS }

func dirs() []string { return []string{datadir.StoreDir, "."} }

func prefixed(prefix, name string) string { return path.Join(path.Dir(name), prefix+path.Base(name)) }

func staged(name string) string { return prefixed(stagedPrefix, name) }

// names lists the vital files, and those that are staged.
func (f folder) names() (vital, incoming []string, err error) {
	for _, dir := range dirs() {
		names, err := f.fs.List(dir)
		if err != nil {
			return nil, nil, err
		}
		for _, base := range names {
			if name := path.Join(dir, base); strings.HasPrefix(base, stagedPrefix) {
				incoming = append(incoming, name)
			} else if copied(name) {
				vital = append(vital, name)
			}
		}
	}
	return vital, incoming, nil
}

// copied reports whether name is one that a copy may bring or remove.
func copied(name string) bool {
	base := path.Base(name)
	return datadir.Vital(name) && !strings.HasPrefix(base, stagedPrefix) && !strings.HasPrefix(base, store.AsidePrefix) && !store.IsMarker(base)
}

// dropStaged gives back the space of a copy that is no longer needed.
func (f folder) dropStaged() {
	_, incoming, _ := f.names()
	for _, name := range incoming {
		_ = f.fs.Remove(name) // otherwise the next copy does it
	}
}

// swap puts staged files in place, once each is durable and has passed its check.
func (f folder) swap(s Swap) error {
	if len(s.Staged)+len(s.Remove) == 0 {
		return f.dropSwap() // of a damaged folder that was a copy already
	}
	history, _, err := f.historyDigest()
	if s.History = &history; err != nil {
		return err
	}
	if err := f.syncDirs(); err != nil {
		return err
	}
	if err := vfs.SaveCBOR(f.fs, datadir.SwapFile, datadir.SwapFormat, s); err != nil {
		return err
	}
	return f.finishSwap()
}

// FinishCopy finishes putting a copy in place, if the last process in a data folder was cut short in that.
// Whatever opens or changes the store calls it first, whether or not there is still a mirror.
func FinishCopy(data vfs.FS) error { return folder{data}.finishSwap() }

// finishSwap carries out the swap on file, if any. It may be cut short and repeated.
func (f folder) finishSwap() (err error) {
	var s Swap
	if err := vfs.LoadCBOR(f.fs, datadir.SwapFile, datadir.SwapFormat, &s); err != nil {
		return unlessAbsent(err)
	}
	if outlived, err := f.outlived(s); err != nil {
		return err
	} else if outlived {
		return f.dropSwap()
	}
	// The process that wrote the list may have died before it was durable.
	if err := f.syncDirs(); err != nil {
		return err
	}
	if err := f.setAside(s); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(s.Staged)) {
		err = errors.Join(err, unlessAbsent(f.fs.Rename(staged(name), name)))
	}
	for _, name := range s.Remove {
		err = errors.Join(err, unlessAbsent(f.fs.Remove(name)))
	}
	if err = errors.Join(err, f.syncDirs()); err != nil {
		return err
	}
	return f.dropSwap()
}

// dropSwap durably removes the swap on file, if any.
func (f folder) dropSwap() error {
	if err := f.fs.Remove(datadir.SwapFile); err != nil {
		return unlessAbsent(err)
	}
	return f.syncDirs()
}

// outlived reports whether a node may have run in the folder since a swap began, as earlier releases did if they had no
// mirror. The swap would then replace newer records. Every start changes the history, and so does accept-loss.
func (f folder) outlived(s Swap) (bool, error) {
	now, exists, err := f.historyDigest()
	next, replaced := s.Staged[datadir.HistoryFile]
	switch {
	case err != nil || !exists || replaced && now == next:
		return false, err
	case s.History != nil:
		return now != *s.History, nil
	case replaced: // or else no file has been put in place yet, since the history comes first
		return true, nil
	}
	h, err := loadHistory(f.fs)
	return h.Mirror == nil, err
}

func (f folder) historyDigest() (_ store.Digest, exists bool, _ error) {
	content, err := vfs.ReadFile(f.fs, datadir.HistoryFile)
	if err != nil {
		return store.Digest{}, false, unlessAbsent(err)
	}
	return store.DigestOf(datadir.HistoryFile, content), true, nil
}

// setAside durably renames the files that s has yet to replace or remove, if it keeps them.
func (f folder) setAside(s Swap) (err error) {
	if s.Aside == "" {
		return nil
	}
	names := slices.Clone(s.Remove)
	for _, name := range slices.Sorted(maps.Keys(s.Staged)) {
		incoming, openErr := f.fs.OpenRead(staged(name))
		if openErr == nil {
			names, openErr = append(names, name), incoming.Close()
		}
		err = errors.Join(err, unlessAbsent(openErr))
	}
	for _, name := range names {
		err = errors.Join(err, unlessAbsent(f.fs.Rename(name, prefixed(store.AsidePrefix+s.Aside+"-", name))))
	}
	return errors.Join(err, f.syncDirs())
}

func (f folder) syncDirs() (err error) {
	for _, dir := range dirs() {
		err = errors.Join(err, unlessAbsent(f.fs.SyncDir(dir)))
	}
	return err
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
