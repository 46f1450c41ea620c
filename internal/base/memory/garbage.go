package memory

import (
	"os"
	"runtime"
	"runtime/debug"
)

// AllowGarbage lets about that many bytes of garbage gather between collections, unless GOGC is set. A node's
// records are in files, so its heap is small, and by Go's own rule a busy one would collect it all the time.
func AllowGarbage(garbage int64) {
	if os.Getenv("GOGC") == "" {
		(&allowance{garbage: garbage}).adjust()
	}
}

type allowance struct {
	garbage int64
	percent int
}

func (a *allowance) adjust() {
	live, _ := read()
	if percent := a.percentFor(live); percent != a.percent { // setting it stops the world
		a.percent = percent
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), (*allowance).adjust, a) // the next collection finds this object dead
}

// percentFor returns GOGC in steps of 100. Go takes a live heap to be at least leastLive.
func (a *allowance) percentFor(live int64) int {
	const leastLive = 4 << 20
	return 100 * int(max(a.garbage/max(live, leastLive), 1))
}
