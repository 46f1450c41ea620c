package vfs

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// SaveCBOR is Save with v as the body.
func SaveCBOR(fs FS, name string, format uint16, v any) error {
	body, err := cbor.Marshal(v)
	if err != nil {
		return err
	}
	return Save(fs, name, format, body)
}

// LoadCBOR reads into v what SaveCBOR stored, with the errors of Load.
func LoadCBOR(fs FS, name string, format uint16, v any) error {
	body, err := Load(fs, name, format)
	if err != nil {
		return err
	}
	// By default the library would refuse a list of over 131,072 entries that it had written itself.
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return err
	}
	return mode.Unmarshal(body, v)
}
