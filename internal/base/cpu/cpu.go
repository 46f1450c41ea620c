// Package cpu gives the processor hints that Go has no words for, and lets work wait for an idle core.
package cpu

import "unsafe"

// PrefetchAt is Prefetch for the memory of one value.
func PrefetchAt[T any](p *T) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p))) //nolint:gosec // the bytes are not read
}

// PrefetchStart is Prefetch for the first bytes of a value. Taking the address of a field would wait for them, to check for nil.
func PrefetchStart[T any](p *T, bytes uintptr) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(p)), min(bytes, unsafe.Sizeof(*p)))) //nolint:gosec // the bytes are not read
}

// PrefetchString is Prefetch for the bytes of a string.
func PrefetchString(s string) {
	Prefetch(unsafe.Slice(unsafe.StringData(s), len(s))) //nolint:gosec // the bytes are not read
}

// PrefetchLine is Prefetch for the cache line that a value starts in.
func PrefetchLine[T any](p *T) { prefetchLine(unsafe.Pointer(p)) } //nolint:gosec // the bytes are not read
