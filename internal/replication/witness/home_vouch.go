package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
)

// vouchFile lies beside the mark, and names the incarnation whose check the operator has waived.
// Every start takes a higher one, so the file cannot outlast the process for which it was meant.
const vouchFile = "vouched"

// Vouch gives the operator's word, for the node that is running in home, that its disk is
// current and that no other copy of it runs. Its check then ends without its witnesses.
func Vouch(home vfs.FS) error {
	v, err := readMark(home)
	if err != nil {
		return fmt.Errorf("read the mark: %w", err)
	}
	return vfs.WriteFile(home, vouchFile, strconv.AppendUint(nil, v.incarnation, 10))
}

// pollVouch is takeVouch, at most once in pollEvery. It has Tick called again by then.
func (w *Witness) pollVouch(now clock.Instant) (vouched bool) {
	if now.Mono >= w.nextVouch {
		vouched, w.nextVouch = w.takeVouch(), now.Mono+pollEvery
	}
	if vouched && w.paired() {
		w.cfg.Register.Vouch()
	}
	w.dueBy(w.nextVouch)
	return vouched
}

// takeVouch reports whether the operator has vouched for this check, and uses that up.
func (w *Witness) takeVouch() bool {
	text, err := vfs.ReadFile(w.cfg.Home, vouchFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && w.cfg.Home.Remove(vouchFile) != nil {
		return false
	}
	return string(text) == strconv.FormatUint(w.incarnation, 10)
}
