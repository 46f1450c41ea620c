package mirror

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/datadir"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

// A copied file waits under stagedPrefix, in its own directory, until all have come.
const stagedPrefix = "incoming-"

// Digest identifies a file's content.
type Digest struct {
	Size int64
	Hash [16]byte
}

// Chunk is a part of a file.
type Chunk struct {
	Name   string
	Offset int64
	Data   []byte
}

// Swap makes a folder equal to another. Once begun it must be finished, and
// until then datadir.SwapFile holds it as a CBOR map of these fields.
type Swap struct {
	Staged map[string]Digest
	Remove []string
	// Aside, if not empty, keeps each file that is replaced or removed, with this in its new name.
	Aside string
}

// folder is the data folder on this machine, as one side of a copy. A copy
// changes it atomically, so the side that is catching up is at all times whole:
// it is still the second copy if the other side dies meanwhile.
type folder struct{ fs vfs.FS }

func dirs() []string { return []string{datadir.StoreDir, "."} }

func prefixed(prefix, name string) string { return path.Join(path.Dir(name), prefix+path.Base(name)) }

func staged(name string) string { return prefixed(stagedPrefix, name) }

// vital refuses the names that the other side has no business with.
func vital(names ...string) error {
	for _, name := range names {
		if !datadir.Vital(name) {
			return fmt.Errorf("%q is not a mirrored file", name)
		}
	}
	return nil
}

func (f folder) survey() (*Survey, error) {
	if err := datadir.CheckDataFormats(f.fs); err != nil {
		return nil, err
	}
	if err := f.finishSwap(); err != nil {
		return nil, err
	}
	s := &Survey{Files: map[string]Digest{}}
	for _, dir := range dirs() {
		names, err := f.fs.List(dir)
		for i := 0; i < len(names) && err == nil; i++ {
			if name := path.Join(dir, names[i]); strings.HasPrefix(names[i], stagedPrefix) {
				err = f.fs.Remove(name)
			} else if datadir.Vital(name) && !strings.HasPrefix(names[i], store.AsidePrefix) {
				s.Files[name], err = f.digest(name)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	err := f.verify(s)
	if errors.Is(err, vfs.ErrCorrupt) {
		s.Damage = err.Error()
		s.Reach, err = store.ReadReach(vfs.Sub(f.fs, datadir.StoreDir))
		s.Seq = s.Reach.Settled
	}
	return s, err
}

// verify fills in the history and sequence of s, as far as they can be read.
func (f folder) verify(s *Survey) (err error) {
	if s.History, err = loadHistory(f.fs); err != nil {
		return err
	}
	if s.Seq, err = datadir.Verify(f.fs); err != nil {
		return err
	}
	if start := s.last().Start; s.Seq < start {
		return fmt.Errorf("the store ends at write %d of at least %d: %w", s.Seq, start, vfs.ErrCorrupt)
	}
	needed := s.State
	if s.Seq > 0 {
		needed = append([]string{datadir.HistoryFile}, needed...)
	}
	for _, name := range needed {
		if _, ok := s.Files[name]; !ok {
			return fmt.Errorf("%s is missing: %w", name, vfs.ErrCorrupt)
		}
	}
	return nil
}

func (f folder) digest(name string) (Digest, error) {
	m, err := f.fs.Map(name)
	if err != nil {
		return Digest{}, err
	}
	var d Digest
	if !vfs.Touch(func() { d = Digest{int64(len(m.Bytes())), xxh3.Hash128(m.Bytes()).Bytes()} }) {
		d = Digest{Size: -1} // equals no file's, so that a repair replaces it
	}
	return d, m.Close()
}

func (f folder) read(at Chunk) ([]byte, error) {
	if err := vital(at.Name); err != nil {
		return nil, err
	}
	file, err := f.fs.OpenRead(at.Name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, at.Offset, chunkSize))
}

func (f folder) stage(c Chunk) error {
	if err := vital(c.Name); err != nil {
		return err
	}
	return f.edit(Edit{Name: staged(c.Name), Create: c.Offset == 0, Writes: []Write{{c.Offset, c.Data}}})
}

func (f folder) swap(s Swap) error {
	names := slices.Sorted(maps.Keys(s.Staged))
	if err := errors.Join(vital(names...), vital(s.Remove...)); err != nil {
		return err
	}
	if strings.Contains(s.Aside, "/") {
		return fmt.Errorf("%q cannot be part of a file's name", s.Aside)
	}
	for _, name := range names {
		got, err := f.digest(staged(name))
		if err == nil && got != s.Staged[name] {
			err = fmt.Errorf("%s changed while it was copied", name)
		}
		if err == nil {
			err = f.edit(Edit{Name: staged(name), Sync: true})
		}
		if err != nil {
			return err
		}
	}
	if err := f.syncDirs(); err != nil {
		return err
	}
	if err := vfs.SaveCBOR(f.fs, datadir.SwapFile, datadir.SwapFormat, s); err != nil {
		return err
	}
	return f.finishSwap()
}

// finishSwap carries out the swap on file, if any. It may be cut short and repeated.
func (f folder) finishSwap() (err error) {
	var s Swap
	if err := vfs.LoadCBOR(f.fs, datadir.SwapFile, datadir.SwapFormat, &s); err != nil {
		return unlessAbsent(err)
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
	if err = errors.Join(err, f.syncDirs()); err == nil {
		err = f.fs.Remove(datadir.SwapFile)
	}
	if err != nil {
		return err
	}
	return f.syncDirs()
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
