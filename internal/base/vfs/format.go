package vfs

import (
	"encoding/binary"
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

// OnlyNewer returns err if it is ErrNewerFormat, and otherwise nil.
func OnlyNewer(err error) error {
	if errors.Is(err, ErrNewerFormat) {
		return err
	}
	return nil
}

// CheckFormat returns ErrNewerFormat if Save wrote the file in a later format than this.
// Its absence, damage and any other error are left for its reader to find.
func CheckFormat(fs FS, name string, format uint16) error {
	f, err := fs.OpenRead(name)
	if err != nil {
		return nil
	}
	defer f.Close()
	head := make([]byte, savedHead)
	if _, err := f.ReadAt(head, 0); err != nil || binary.LittleEndian.Uint16(head[len(savedMagic):]) <= format {
		return nil // without reading the rest, which may be long
	}
	_, err = Load(fs, name, format)
	return OnlyNewer(err)
}
