package witness

import (
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
)

// spareFile is a second copy of the state file. Neither backups nor mirrors take it.
const spareFile = StateFile + ".spare"

// saveSpare may fail, since the mark shows up a spare that is not the latest.
func (s *state) saveSpare(data vfs.FS) { _ = vfs.SaveCBOR(data, spareFile, stateFormat, s) }

// open is loadState for a start, which goes on to replace the file. It takes the spare in place of a damaged one, and
// gives up none that the disk may yet read.
func (s *liveState) open(data, home vfs.FS) (err error) {
	if s.state, err = readState(data); err == nil {
		return nil
	} else if errors.Is(err, vfs.ErrCorrupt) {
		var spare state
		marked, _ := readMark(home) // openMark meets any error too
		if vfs.LoadCBOR(data, spareFile, stateFormat, &spare) == nil && marked.generation > 0 && spare.Generation >= marked.generation {
			s.state, s.dirty = spare, true
			return nil
		}
		if err := vfs.CheckReadable(data, StateFile); err != nil {
			return fmt.Errorf("%w. Check the disk, and start the node again. If that stays, restore a backup or run `tidewater accept-loss`", err)
		}
	}
	s.state, err = loadState(data)
	return err
}

// CheckSpareFormat is CheckDataFormats for the spare.
func CheckSpareFormat(data vfs.FS) error { return vfs.CheckFormat(data, spareFile, stateFormat) }
