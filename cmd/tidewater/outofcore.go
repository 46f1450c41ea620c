package main

import (
	"os"
	"path/filepath"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tidewater/internal/node/config"
	"tidewater/internal/storage/datadir"
)

// threadsPerCore is for a store that is larger than memory. Go does not know when a thread waits for a
// mapped page, and so leaves its core idle. This gained half as many asks again (journal/largest-node.md).
const threadsPerCore = 3

// addThreadsForDisk raises GOMAXPROCS if the store in a node's or mirror's folder cannot stay in memory.
func addThreadsForDisk(dir string) {
	memory, err := memlimit.FromSystem()
	if limit, unlimited := memlimit.FromCgroup(); unlimited == nil {
		memory = min(memory, limit)
	}
	files, _ := os.ReadDir(filepath.Join(dir, config.DataDir, datadir.StoreDir)) // opening the store reports any error
	var size uint64
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += uint64(info.Size())
		}
	}
	if err == nil && size > memory {
		runtime.GOMAXPROCS(threadsPerCore * runtime.GOMAXPROCS(0))
	}
}
