package witness

import (
	"errors"
	"io/fs"
	"strconv"

	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/vfs"
)

// A disk that was found old may lack wards, so it is in doubt about any member of which it knows nothing. That would keep
// every later newcomer from being listed as empty. But its next check confirms a roster, and a member that is admitted
// after that roster cannot have written or pledged by then.

// amnesiaFile lies beside the mark, and has the number of that roster. It is removed whenever more may have been forgotten.
const amnesiaFile = "amnesia"

// openAmnesia reads amnesiaFile. Forgetful says that this start has found something to be missing.
func (w *Witness) openAmnesia(forgetful bool) error {
	text, err := vfs.ReadFile(w.cfg.Home, amnesiaFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || forgetful:
		return errors.Join(w.cfg.Home.Remove(amnesiaFile), w.cfg.Home.SyncDir("."))
	}
	w.wardship.forgotUpTo, _ = strconv.ParseUint(string(text), 10, 64) // damage gives 0, which is no bound
	return nil
}

// boundAmnesia notes the roster, once members have confirmed it. After a failure the next watch tries again.
func (w *Witness) boundAmnesia() {
	if k := &w.wardship; w.state.Amnesia && k.forgotUpTo == 0 && !w.vouched &&
		vfs.WriteFile(w.cfg.Home, amnesiaFile, strconv.AppendUint(nil, w.roster.Number, 10)) == nil {
		k.forgotUpTo = w.roster.Number
	}
}

// mayHaveForgotten reports whether this node may have lost a ward for a member, which may be nil. A ward goes too
// when its owner's admission is dropped.
func (w *Witness) mayHaveForgotten(m *roster.Member) bool {
	upTo := w.wardship.forgotUpTo
	return w.state.Amnesia && (upTo == 0 || m == nil || m.Admitted <= upTo || m.Contested) || m != nil && w.cfg.Chain.Dropped(m.Key)
}

// hearDropped learns from an echo whose admissions were dropped. Each start needs echoes from half of the members, so one
// that joined later knows before it lists anyone. A running witness takes back what it has made of such a ward's silence.
func (w *Witness) hearDropped(m *message) {
	if !w.cfg.Chain.NoteDropped(m.dropped) {
		return
	}
	for _, d := range w.state.Wards {
		if owner, ok := w.roster.ByID(d.Owner); ok && !d.Stamps[header].exists() && w.cfg.Chain.Dropped(owner.Key) {
			d.Doubt, d.confirmed, d.current, w.dirty = true, false, false, true
			w.unlist(d)
		}
	}
}
