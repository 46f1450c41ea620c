package vfs

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	savedMagic = "TWSF"
	savedHead  = len(savedMagic) + 2
	savedTail  = 8
)

// Save publishes a small state file, with the caller's format version and a checksum.
//
//	| "TWSF" | format u16 | body | xxh3 of all before, u64 |    (little endian)
func Save(fs FS, name string, format uint16, body []byte) error {
	if err := WriteFile(fs, name, Wrap(format, body)); err != nil {
		return fmt.Errorf("save %s: %w", name, err)
	}
	return nil
}

// Wrap returns the file that Save writes.
func Wrap(format uint16, body []byte) []byte {
	data := make([]byte, 0, savedHead+len(body)+savedTail)
	data = binary.LittleEndian.AppendUint16(append(data, savedMagic...), format)
	data = append(data, body...)
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

// Load returns the body that Save stored. The error matches fs.ErrNotExist for
// an absent file, ErrCorrupt for a damaged one and ErrNewerFormat for a later version's.
func Load(fs FS, name string, format uint16) ([]byte, error) {
	data, err := ReadFile(fs, name)
	if err != nil {
		return nil, err
	}
	return Unwrap(name, data, format)
}

// Unwrap is Load for a file that has been read.
func Unwrap(name string, data []byte, format uint16) ([]byte, error) {
	if err := Check(name, data); err != nil {
		return nil, err
	}
	if got := binary.LittleEndian.Uint16(data[len(savedMagic):]); got != format {
		return nil, FormatError(name, int(got), int(format))
	}
	return slices.Clip(data[savedHead : len(data)-savedTail]), nil
}

// Check returns ErrCorrupt unless data is as Save wrote it, in whatever format.
func Check(name string, data []byte) error {
	end := len(data) - savedTail
	if end < savedHead || string(data[:len(savedMagic)]) != savedMagic ||
		xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return fmt.Errorf("%s fails its checksum: %w", name, ErrCorrupt)
	}
	return nil
}
