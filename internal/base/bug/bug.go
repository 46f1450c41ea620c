// Package bug keeps a panic from costing more than the one piece of work in which it happened.
package bug

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanic marks the error that a panic was turned into. It is always a fault of this program, whatever the input.
var ErrPanic = errors.New("a bug in Tidewater; please report it")

// Contain is deferred. It turns a panic into an error with the stack. It is only for work that changes nothing that
// others share, and holds no lock without a deferred release. Any other panic must end the process.
func Contain(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack())
	}
}

// Fatal is deferred. It makes a panic end the process even if a caller contains panics, as net/http does.
// It is for work that may have left shared state half changed.
func Fatal() {
	if cause := recover(); cause != nil {
		err := fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack())
		go func() { panic(err) }()
		select {}
	}
}
