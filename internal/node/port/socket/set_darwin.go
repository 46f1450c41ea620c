package socket

// Set is some sockets. On macOS it knows nothing of them, so each must be polled.
type Set struct{}

// NewSet returns one.
func NewSet() *Set { return nil }

// Add does nothing.
func (*Set) Add(uintptr) {}

// AllEmpty is false.
func (*Set) AllEmpty() bool { return false }

// Close does nothing.
func (*Set) Close() {}
