package roster

import "tidewater/internal/base/vfs"

// CheckFormat returns vfs.ErrNewerFormat if a later version stored the chain, and no other error.
func CheckFormat(disk vfs.FS) error { return vfs.CheckFormat(disk, storedName, storedFormat) }
