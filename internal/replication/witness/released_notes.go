package witness

import (
	"errors"
	"io/fs"
	"strconv"

	"tidewater/internal/base/vfs"
)

// releasedNotes has the files in which release 0.3.0 keeps one note each. They go once the notes are next saved.
var releasedNotes = []string{"taking-over", "witness-reset", "removals", "amnesia", "behind"}

// readReleased takes in those of them that exist. A damaged one counts as missing.
func (n *notes) readReleased(home vfs.FS) error {
	for _, name := range releasedNotes {
		text, err := vfs.ReadFile(home, name)
		switch {
		case err != nil:
		case name == "taking-over" && len(text) == 0:
			n.Takeover = max(n.Takeover, maybeLeased)
		case name == "taking-over":
			n.Takeover = leaseOwed
		case name == "witness-reset":
			err = vfs.LoadCBOR(home, name, 1, &n.Roster)
		case name == "removals":
			err = vfs.LoadCBOR(home, name, 1, &n.Removals)
			n.Counted = err == nil
		case name == "amnesia":
			n.ForgotUpTo, _ = strconv.ParseUint(string(text), 10, 64) // damage gives 0, which is no bound
		default:
			err = vfs.LoadCBOR(home, name, 1, &n.Behind)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrCorrupt) {
			return err
		}
	}
	return nil
}
