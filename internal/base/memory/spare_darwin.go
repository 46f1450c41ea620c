package memory

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Gauge looks at the spare memory.
type Gauge struct{}

// Spare returns the memory that is free, or that only caches files.
func (*Gauge) Spare() (bytes int64) {
	for _, name := range []string{"vm.page_free_count", "vm.page_pageable_external_count"} {
		pages, _ := unix.SysctlUint32(name) // one that is lacking counts as none
		bytes += int64(pages) * int64(os.Getpagesize())
	}
	return bytes
}

func slowedPast() int64 { return math.MaxInt64 }
