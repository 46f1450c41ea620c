//go:build !amd64 && !arm64

package cpu

import "unsafe"

// Prefetch does nothing on this kind of processor.
func Prefetch([]byte) {}

func prefetchLine(unsafe.Pointer) {}
