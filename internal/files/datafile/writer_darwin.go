package datafile

import "os"

// openForWriting is false, since macOS has no cheap way to tell.
func openForWriting(*os.File) bool { return false }
