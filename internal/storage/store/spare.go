package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
)

// A bad page must cost no more than the records on it. So whatever other records depend on is in a second file, which
// is named after the first and goes with it:
//
//	catalogue  a copy, which is saved right after it
//	.log       a copy, which gets each frame that is durable (commitlog/spare.go)
//	.del       a copy, which Maintain writes
//	.shelved   a copy, which is saved right after it
//	.seg       its index.Essentials in the envelope of vfs.Save, which Maintain writes
//
// A spare is used only to mend its original. It may be missing, and is never shipped or backed up.
const (
	spareSuffix      = ".spare"
	essentialsFormat = 1
)

func spareOf(name string) string { return name + spareSuffix }

func originalOf(name string) string { return strings.TrimSuffix(name, spareSuffix) }

// IsSpare reports whether a file in a store's directory is only there to mend another.
func IsSpare(name string) bool { return path.Ext(name) == spareSuffix }

// readSpare returns nil for a spare that is missing or cannot be read.
func readSpare(dir vfs.FS, original string) []byte {
	content, _ := vfs.ReadFile(dir, spareOf(original))
	return content
}

func readEssentials(dir vfs.FS, file uint64) []byte {
	essentials, _ := vfs.Load(dir, spareOf(fileName(file, segmentSuffix)), essentialsFormat)
	return essentials
}

// noteSpares learns which of the files that Open has found have spares.
func (sv *saver) noteSpares(names []string) {
	has := func(file uint64, suffix string) bool {
		_, found := slices.BinarySearch(names, spareOf(fileName(file, suffix)))
		return found
	}
	sv.current.Load().eachSegment(func(seg *segment) {
		if seg.hasSpare = has(seg.file, segmentSuffix); has(seg.spilled, deletedSuffix) {
			seg.spillSpare = seg.spilled
		}
	})
	if !equalsSpare(sv.folder.fs, catalogueName) {
		sv.folder.unsaved.Store(true)
	}
	for _, name := range sv.shelved.names() {
		if !equalsSpare(sv.folder.fs, name) { // the next save then writes both anew
			sv.shelved.table = nil
			sv.folder.unsaved.Store(true)
		}
	}
}

func equalsSpare(dir vfs.FS, name string) bool {
	content, err := vfs.ReadFile(dir, name)
	return err == nil && bytes.Equal(content, readSpare(dir, name))
}

// addSpares writes the spares that are lacking now. It is no step of its own: each flush and merge calls for another, and
// beside steady writes those would leave no turn to a purge.
func (sv *saver) addSpares() (err error) {
	for left, more := 2*len(sv.current.Load().lineup.segments), true; left > 0 && more && err == nil && !sv.closed(); left-- {
		more, err = sv.addSpare()
	}
	return err
}

// addSpare writes the spare of one segment or list of deletions that lacks it, and reports whether it did.
// It waits while the disk is nearly full.
func (sv *saver) addSpare() (bool, error) {
	const leastRoom = 2 << 20
	lacksSpare := func(seg *segment) bool {
		return !seg.suspect.Load() && (!seg.hasSpare || seg.spilled != seg.spillSpare)
	}
	sv.saving.Lock() // so that the original is not removed before its spare is there
	defer sv.saving.Unlock()
	snap := sv.current.hold()
	defer snap.Release()
	at := slices.IndexFunc(snap.lineup.segments, lacksSpare)
	if at < 0 || sv.folder.fs.Room() < leastRoom {
		return false, nil
	}
	seg := snap.lineup.segments[at]
	if seg.hasSpare {
		return true, sv.copySpill(seg)
	}
	essentials, err := seg.Essentials()
	if errors.Is(err, vfs.ErrCorrupt) {
		seg.suspect.Store(true)
		return true, nil
	}
	if err == nil {
		err = vfs.Save(sv.folder.fs, spareOf(fileName(seg.file, segmentSuffix)), essentialsFormat, essentials)
	}
	seg.hasSpare = err == nil
	return true, err
}

// copySpill writes the spare of a segment's list of deletions, or has the list written anew if it is damaged.
// The caller holds saving.
func (sv *saver) copySpill(seg *segment) error {
	name := fileName(seg.spilled, deletedSuffix)
	content, err := vfs.ReadFile(sv.folder.fs, name)
	if err == nil {
		err = vfs.Check(name, content)
	}
	if errors.Is(mustExist(err), vfs.ErrCorrupt) {
		seg.spillSpare = seg.spilled
		return sv.respill(seg, err)
	}
	if err == nil {
		err = vfs.WriteFile(sv.folder.fs, spareOf(name), content)
	}
	if err == nil {
		seg.spillSpare = seg.spilled
	}
	return err
}

// restoreFromSpares replaces a damaged catalogue, log or list of deletions if its spare makes up for all the damage,
// and returns what was wrong.
func restoreFromSpares(dir vfs.FS) (damage []error, err error) {
	replace := func(name string, content []byte) {
		old, readErr := vfs.ReadFile(dir, name)
		if err == nil && readErr == nil {
			err = vfs.WriteFile(dir, AsidePrefix+name, old)
		}
		if err == nil {
			err = vfs.WriteFile(dir, name, content)
			damage = append(damage, fmt.Errorf("%s was restored from its spare: %w", name, vfs.ErrCorrupt))
		}
	}
	c, _, cause := findCatalogue(dir)
	if errors.Is(cause, vfs.ErrCorrupt) {
		spare := readSpare(dir, catalogueName)
		if c = currentCatalogue(dir, spare); c != nil {
			replace(catalogueName, spare)
		}
	}
	if c == nil {
		return nil, nil
	}
	for _, name := range c.files() {
		switch path.Ext(name) {
		case deletedSuffix, shelvedSuffix:
			content, cause := vfs.ReadFile(dir, name)
			cause = cmp.Or(cause, vfs.Check(name, content))
			if spare := readSpare(dir, name); errors.Is(mustExist(cause), vfs.ErrCorrupt) && vfs.Check(name, spare) == nil {
				replace(name, spare)
			}
		case logSuffix:
			log, readErr := vfs.ReadFile(dir, name) // one that is missing may have had more than its spare
			if filled, changed := commitlog.Fill(log, readSpare(dir, name)); readErr == nil && changed {
				replace(name, filled)
			}
		}
	}
	return damage, err
}

// currentCatalogue returns what the spare of a catalogue holds, or nil unless that is sound and still leads to every write.
// An older one does so for as long as its files are there, and no later log has been begun.
func currentCatalogue(dir vfs.FS, spare []byte) *catalogue {
	c, err := readCatalogue(spare)
	names, listErr := dir.List(".")
	if err != nil || listErr != nil {
		return nil
	}
	missing := func(name string) bool { return !slices.Contains(names, name) }
	later := func(name string) bool {
		return path.Ext(name) == logSuffix && fileNumber(name) > slices.Max(append(c.logs, 0))
	}
	if slices.ContainsFunc(c.files(), missing) || slices.ContainsFunc(names, later) {
		return nil
	}
	return c
}

// checkAgainstSpare returns vfs.ErrCorrupt if a log has lost sectors. Zeros at its end would otherwise pass for a crash.
func checkAgainstSpare(name string, log, spare []byte) error {
	if _, changed := commitlog.Fill(log, spare); changed {
		return fmt.Errorf("log %s has sectors that are lost or fail their checksums: %w", name, vfs.ErrCorrupt)
	}
	return nil
}
