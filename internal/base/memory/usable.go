package memory

import "runtime/debug"

// startLimit is GOMEMLIMIT, which KeepNear goes on to replace.
var startLimit = debug.SetMemoryLimit(-1)

// Usable returns the most that the process's own memory may come to: Physical, or GOMEMLIMIT if that is lower.
func Usable() int64 { return min(Physical(), startLimit) }
