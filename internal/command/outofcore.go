package command

import (
	"os"
	"path/filepath"
	"runtime"

	"tidewater/internal/base/memory"
	"tidewater/internal/node"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
)

// addThreadsForDisk raises GOMAXPROCS if the segments in the folder of a node, mirror or shelf cannot stay in memory.
// Coming before those open, it also gives them more workers.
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
		runtime.GOMAXPROCS(node.ThreadsPerCore * runtime.GOMAXPROCS(0))
	}
}
