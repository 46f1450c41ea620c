package vfs

import "runtime/debug"

// Touch runs read, which reads a Mapping, and reports whether it got to its end.
// A bad sector or a file cut short stops it where it would have ended the process.
func Touch(read func()) (ok bool) {
	defer func(trapped bool) {
		debug.SetPanicOnFault(trapped)
		if ok {
			return
		}
		cause := recover()
		if _, fault := cause.(interface{ Addr() uintptr }); !fault {
			panic(cause)
		}
	}(debug.SetPanicOnFault(true))
	read()
	return true
}
