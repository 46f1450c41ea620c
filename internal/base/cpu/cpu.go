// Package cpu gives the processor hints that Go has no words for, and lets work wait for an idle core.
package cpu

import "unsafe"

// PrefetchAt is Prefetch for the memory of one value.
func PrefetchAt[T any](p *T) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p))) //nolint:gosec // the bytes are not read
}
