package witness

import (
	"encoding/binary"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

// trailFile is a slot file in the runtime folder.
const trailFile = "trail"

// The slots of trailFile.
const (
	trailMark   = iota // as in the mark
	trailRoster        // a version, as a little-endian u64
	trailSlots
)

// trail repeats in the machine's memory what changes between two Ticks: the mark, and the roster. A nil one keeps nothing.
type trail struct{ file *slotFile }

// openTrail returns nil if the file cannot be used. Followed says that the folder has come as far as the last process had told anyone.
func openTrail(runtime vfs.FS, marked *markValues, rosterVersion uint64) (t *trail, followed bool) {
	file, values, err := openSlots(runtime, trailFile)
	if err != nil {
		return nil, false
	}
	if len(values) == trailSlots && values[trailMark] != nil && values[trailRoster] != nil {
		var noted markValues
		noted.read(values)
		noted.place = marked.place // which a clean stop clears
		followed = noted.reservation == marked.reservation && !noted.written.after(marked.written) &&
			noted.generation <= marked.generation && noted.logged <= marked.logged && binary.LittleEndian.Uint64(values[trailRoster]) == rosterVersion
	}
	return &trail{file}, followed
}

func (t *trail) put(slot int, value []byte) error {
	if t == nil {
		return nil
	}
	if err := t.file.put(slot, value); err != nil {
		return fmt.Errorf("write to the runtime folder: %w", err)
	}
	return nil
}

func (t *trail) putRoster(version uint64) error {
	return t.put(trailRoster, binary.LittleEndian.AppendUint64(nil, version))
}

func (t *trail) close() error {
	if t == nil {
		return nil
	}
	return t.file.close()
}

// NoteRoster must be told of each roster that is stored, before any member is. After an error, none may be.
func (w *Witness) NoteRoster(r *roster.Roster) error { return w.resumer.trail.putRoster(r.Version()) }
