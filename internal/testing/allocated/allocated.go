// Package allocated says what a function takes from the heap. Only tests use it.
package allocated

import (
	"math"
	"runtime"
)

const runs = 10

// By returns the fewest objects that f allocated in several runs.
// The runtime counts for the whole process, and what other goroutines allocate meanwhile can only add, so a mean would fail by chance.
func By(f func()) (objects uint64) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	objects = math.MaxUint64
	var before, after runtime.MemStats
	for range runs {
		runtime.Gosched() // so that f starts with a whole time slice
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		objects = min(objects, after.Mallocs-before.Mallocs)
	}
	return objects
}
