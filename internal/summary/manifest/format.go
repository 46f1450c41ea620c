package manifest

import "tidewater/internal/storage/vfs"

// CheckFormat returns vfs.ErrNewerFormat if a later version wrote a publisher's files, and no other error.
func CheckFormat(dir vfs.FS) error { return vfs.CheckFormat(dir, checkpointName, checkpointFormat) }
