package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"tidewater/internal/base/pagecache"
)

//  Empty its functions, and those of blame.go, to measure a commit that has none.

var frames = flag.Int64("frames", 0, "MiB of the cache, which otherwise sizes itself")

func startCache(ctx context.Context) {
	if *frames > 0 {
		pagecache.Shared().Resize(*frames << 20)
	} else {
		go pagecache.Shared().Run(ctx)
	}
}

var preloads = flag.Bool("preload", true, "with -frames: wait for the preload after the first asks")

func preload() {
	if c := pagecache.Shared(); *frames > 0 && *preloads {
		before := c.Stats()
		c.Preload()
		fmt.Fprintf(os.Stderr, "preloaded %d MiB in %d reads\n", (c.Stats().ReadBytes-before.ReadBytes)>>20, c.Stats().Reads-before.Reads)
	}
}

func cacheCounts() (reads, rounds, pages float64) {
	s := pagecache.Shared().Stats()
	return float64(s.Reads), float64(s.Waits), float64(s.ReadBytes) / pagecache.PageBytes
}

func cacheSize() string { return fmt.Sprintf(", %d MiB", pagecache.Shared().Stats().Bytes>>20) }
