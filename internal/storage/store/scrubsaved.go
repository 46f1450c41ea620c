package store

import (
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
)

// The files beside the segments are read only at a start, when damage to them would stop the node.
// Until then memory has all that they do, so a damaged one is simply written again.

// scrubBeside checks the files that go with a segment.
func (sv *saver) scrubBeside(seg *segment) error {
	sv.saving.Lock() // so that the file stays
	defer sv.saving.Unlock()
	sv.turn.lock()
	file, current := seg.spilled, sv.current.Load().partOf(seg.Segment) >= 0
	sv.turn.unlock()
	if !current {
		return nil
	}
	if readEssentials(sv.folder.fs, seg.file) == nil {
		seg.hasSpare = false
		sv.wake()
	}
	if file == 0 {
		return nil
	}
	if _, err := loadDeleted(sv.folder.fs, file, seg.Len()); err != nil {
		return sv.respill(seg, err)
	}
	if !equalsSpare(sv.folder.fs, fileName(file, deletedSuffix)) {
		seg.spillSpare = 0
		sv.wake()
	}
	return nil
}

// respill has a segment's damaged list of deletions written anew.
func (sv *saver) respill(seg *segment, cause error) error {
	sv.turn.lock()
	defer sv.turn.unlock()
	seg.respill = true
	sv.folder.retireLocked()
	sv.wake()
	return rewritten(cause)
}

func (sv *saver) scrubLogs() error {
	sv.saving.Lock()
	defer sv.saving.Unlock()
	c, _, err := findCatalogue(sv.folder.fs)
	spared := equalsSpare(sv.folder.fs, catalogueName)
	for i := 0; err == nil && c != nil && i < len(c.logs); i++ {
		name := fileName(c.logs[i], logSuffix)
		err, spared = checkLiveLog(sv.folder.fs, name), spared && checkLiveLog(sv.folder.fs, spareOf(name)) == nil
	}
	sv.turn.lock()
	defer sv.turn.unlock()
	if err != nil || !spared || !sv.wal.hasSpareLocked() {
		sv.wal.retireLogsLocked() // which saves the catalogue too
	}
	if err != nil {
		return rewritten(err)
	}
	return nil
}

func checkLiveLog(dir vfs.FS, name string) error {
	spare := readSpare(dir, name)
	f, err := dir.OpenRead(name)
	if err != nil {
		return mustExist(err)
	}
	defer f.Close()
	data, err := commitlog.ReadLive(f)
	if err == nil {
		_, err = commitlog.Read(data, func([]byte) error { return nil })
	}
	if err != nil {
		return fmt.Errorf("log %s: %w", name, err)
	}
	return checkAgainstSpare(name, data, spare)
}

func rewritten(cause error) error {
	return fmt.Errorf("%w. The file will be written anew, and nothing is lost, but check the disk", cause)
}
