//go:build amd64 || arm64

package cpu

import "unsafe"

// Prefetch asks for the cache lines of b and does not wait for them. On a busy machine most
// of a search is spent waiting for memory, and lines that were asked for early come side by side.
// It reads nothing, so b needs no checksum, and it never faults.
//
//go:noescape
func Prefetch(b []byte)

//go:noescape
func prefetchLine(p unsafe.Pointer)
