package main

import (
	"context"
	"flag"
	"fmt"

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

func cacheCounts() (reads, rounds float64) {
	s := pagecache.Shared().Stats()
	return float64(s.Reads), float64(s.Waits)
}

func cacheSize() string { return fmt.Sprintf(", %d MiB", pagecache.Shared().Stats().Bytes>>20) }
