package keeper

import (
	"bytes"
	"slices"

	"tidewater/internal/base/vfs"
)

// CheckFormats returns vfs.ErrNewerFormat if a later version wrote any pack in dir, and no other error.
func CheckFormats(dir vfs.FS) (err error) {
	names, _ := dir.List(".")
	for i := 0; i < len(names) && err == nil; i++ {
		if mapping, mapErr := dir.Map(names[i]); mapErr == nil {
			vfs.Touch(func() { err = checkFormat(names[i], mapping.Bytes()) })
			_ = mapping.Close() // fails only for a range that is not mapped
		}
	}
	return err
}

func checkFormat(name string, file []byte) error {
	const at = len(packMagic)
	if len(file) <= at || !bytes.HasPrefix(file, []byte(packMagic)) || file[at] <= packFormat {
		return nil
	}
	// A pack that is sound once it names this format has only had that byte damaged.
	mended := slices.Clone(file)
	mended[at] = packFormat
	if _, err := readPack(mended); err == nil {
		return nil
	}
	return vfs.FormatError(name, int(file[at]), packFormat)
}
