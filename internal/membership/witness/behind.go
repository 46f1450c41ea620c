package witness

import (
	"errors"
	"io/fs"

	"tidewater/internal/storage/vfs"
)

const behindFile, behindFormat = "behind", 1

// behind is what a mirror has shown of a folder whose mark may have gone back with its data. It lies beside the mark.
type behind struct {
	Passed uint64 // as in the mark. The note is void once a later process has passed its check.
	Seq    uint64 // the mirror's last write
}

// NoteBehind records that the node's data must reach seq before it can count as holding every acknowledged write.
func NoteBehind(home vfs.FS, seq uint64) error {
	v, err := readMark(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.SaveCBOR(home, behindFile, behindFormat, behind{v.passed, seq})
}

// readBehind returns the seq of a note that still holds, or 0. Like a damaged mark, a damaged note asks for no write.
func readBehind(home vfs.FS, v markValues) (seq uint64, err error) {
	var note behind
	switch err := vfs.LoadCBOR(home, behindFile, behindFormat, &note); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, vfs.ErrCorrupt):
		return 0, nil
	case err != nil || note.Passed != v.passed:
		return 0, err
	}
	return note.Seq, nil
}

// expectMirrored is expect for the write in a note, which outlasts the mirror that showed it.
func (w *Witness) expectMirrored() error {
	seq, err := readBehind(w.cfg.Home, w.mark.markValues)
	switch {
	case seq <= w.cfg.Store.Last():
	case w.waives(0):
		w.loss.Acknowledged = max(w.loss.Acknowledged, seq)
	default:
		w.phase, w.mirrored = lost, seq
	}
	return err
}
