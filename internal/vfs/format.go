package vfs

import (
	"errors"
	"fmt"
)

// ErrNewerFormat marks a sound file that a later version of Tidewater wrote. It is
// never ErrCorrupt, so nothing repairs, replaces or sets aside such a file.
var ErrNewerFormat = errors.New("a newer version of Tidewater wrote it: run that version or a later one")

// FormatError is the error for a file of format got, where this version writes format want.
// Call it only once a checksum has covered got, or a flipped bit would pass for a newer format.
func FormatError(name string, got, want int) error {
	if got > want {
		return fmt.Errorf("%s has format %d, and this version reads up to format %d; %w", name, got, want, ErrNewerFormat)
	}
	return fmt.Errorf("%s has format %d, which this version of Tidewater no longer reads", name, got)
}
