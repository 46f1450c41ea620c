package main

import (
	"os"
	"path/filepath"
	"runtime"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
)

// threadsPerCore is for a store that is larger than memory. Go does not know when a thread waits for a
// mapped page, and so leaves its core idle. This gained half as many asks again (journal/largest-node.md).
const threadsPerCore = 3

// addThreadsForDisk raises GOMAXPROCS if the segments in the folder of a node, mirror or shelf cannot stay in memory.
func addThreadsForDisk(dir string) {
	segments := filepath.Join(dir, config.DataDir, datadir.StoreDir)
	if config.IsShelf(dir) {
		segments = filepath.Dir(segments)
	}
	files, _ := os.ReadDir(segments) // opening the store reports any error
	var size int64
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += info.Size()
		}
	}
	if size > memory.Physical() {
		runtime.GOMAXPROCS(threadsPerCore * runtime.GOMAXPROCS(0))
	}
}
