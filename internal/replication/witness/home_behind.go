package witness

import (
	"errors"
	"io/fs"

	"tidewater/internal/base/vfs"
)

// behind is what a mirror has shown of a folder whose mark may have gone back with its data.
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
	return updateNotes(home, func(n *notes) { n.Behind = behind{v.passed, seq} })
}

// seq returns that of a note which still holds, or 0.
func (b behind) seq(v markValues) uint64 {
	if b.Passed != v.passed {
		return 0
	}
	return b.Seq
}

// expectMirrored is expect for the write in a note, which outlasts the mirror that showed it.
func (w *Witness) expectMirrored() {
	switch seq := w.notes.Behind.seq(w.mark.markValues); {
	case seq <= w.cfg.Store.Last():
	case w.waives(0):
		w.loss.Acknowledged = max(w.loss.Acknowledged, seq)
	default:
		w.phase, w.mirrored = lost, seq
	}
}
