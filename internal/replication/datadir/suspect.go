package datadir

import (
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
)

// suspectFile says that the store may be damaged, so that the next Check reads all of it.
const suspectFile = "suspect"

// Suspect has the next Check read every byte. If that cannot be noted, whatever found the damage finds it again.
func Suspect(data vfs.FS) { _ = vfs.WriteFile(data, suspectFile, nil) }

// SuspectAfter calls Suspect if err tells of damage.
func SuspectAfter(data vfs.FS, err error) {
	if errors.Is(err, vfs.ErrCorrupt) {
		Suspect(data)
	}
}

// Check is Verify for a start. It leaves the pages of segments to their readers and to the scrub, unless
// they come to at most limit bytes or the folder is suspect.
func Check(data vfs.FS, limit int64) (seq uint64, err error) {
	names, err := data.List(".")
	if err != nil {
		return 0, err
	}
	if !slices.Contains(names, suspectFile) {
		return verify(data, limit)
	}
	if seq, err = Verify(data); err == nil {
		_ = data.Remove(suspectFile) // or the next start is slow too
	}
	return seq, err
}
