package index

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// An inner loop panics with one of these, and the nearest guard turns it into an error.
type (
	// damage is a page that fails its checksum.
	damage string
	// malformed is bytes that passed their checksum and make no sense.
	malformed string
	// stopped is a wait for the disk that the reading's stop function has ended.
	stopped struct{}
)

// fault is the runtime's error for mapped memory that cannot be read. That of a nil pointer has no address.
type fault interface {
	runtime.Error
	Addr() uintptr
}

// guard turns panics into errors at the package's edge:
//
//	defer guard(&err, trapFaults())
//
// A read of mapped memory can fail at any instruction (a bad sector, a file cut short), so
// the inner loops cannot usefully return errors. Such a fault and a failed checksum are
// ErrCorrupt. Anything else is ErrInternal, so that nobody gives up sound records for a bug.
func guard(err *error, trapped bool) {
	debug.SetPanicOnFault(trapped)
	switch cause := recover().(type) {
	case nil:
	case stopped:
		*err = ErrStopped
	case damage, fault:
		*err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
	case malformed, runtime.Error:
		*err = fmt.Errorf("%w: %v\n%s", ErrInternal, cause, debug.Stack())
	default:
		panic(cause)
	}
}

// ignoreFault, when deferred, has a function that meets unreadable memory return zero results. It needs guard too.
func ignoreFault() {
	if cause := recover(); cause != nil {
		if _, unreadable := cause.(fault); !unreadable {
			panic(cause)
		}
	}
}

// unlessDamaged runs read, and reports whether it got to its end without meeting damage. It needs guard too.
func unlessDamaged(read func()) (done bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil, damage, fault:
		default:
			panic(cause)
		}
	}()
	read()
	return true
}

func trapFaults() bool { return debug.SetPanicOnFault(true) }
