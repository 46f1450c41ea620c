package witness

import (
	"errors"
	"io/fs"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

// The file holds the version of a roster under which the node knew that it had never pledged anything for good.
// Witnesses that a reset has drawn may not be told so until the reset is settled, and the node may restart before that.
const resetFile, resetFormat = "witness-reset", 1

// orphaned reports whether the witnesses that knew the node's past were reset or mostly
// removed. They may have been alone in knowing that it once pledged anything for good.
func (w *Witness) orphaned() bool {
	if w.justReset() && w.newest.Major < w.state.Own.p.Number && !w.resetNoted() {
		return true
	}
	return !w.jointly(func(ids []wire.NodeID) bool { return 2*w.remaining(ids) >= len(ids) })
}

// justReset reports whether the node has committed no pledge since its witnesses were reset.
func (w *Witness) justReset() bool {
	reset := w.self().WitnessReset
	return reset > 0 && w.state.Own.p.Number == pledge.First(reset)
}

func (w *Witness) resetNoted() bool {
	return w.roster.Includes(w.notedUnder) && roster.NumberOf(w.notedUnder) >= w.self().WitnessReset
}

// readNote loads a small file that lies beside the mark. It takes a damaged one for a missing one.
func (w *Witness) readNote(name string, format uint16, into any) (found bool, err error) {
	if err = vfs.LoadCBOR(w.cfg.Home, name, format, into); errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

func (w *Witness) saveReset() error {
	if w.phase != checked || w.forGood || !w.justReset() || w.admitted() || w.resetNoted() {
		return nil
	}
	if err := vfs.SaveCBOR(w.cfg.Home, resetFile, resetFormat, w.roster.Version()); err != nil {
		return err
	}
	w.notedUnder = w.roster.Version()
	return nil
}
