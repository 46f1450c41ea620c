package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// The heap may always grow by one part in leastShare of what is live, and by leastRoom bytes.
// Under a fixed limit, a load or a merge that outgrew it would leave the collector running without pause.
const (
	leastShare = 6
	leastRoom  = 16 << 20
)

// KeepNear sets Go's soft memory limit to target bytes, and after each collection moves it as far
// above that as the live heap needs. It never passes a limit that was set before.
//
// While outgrown says that the files in use do not fit in memory, the target is at most a quarter of that. Garbage then
// costs reads from the disk, which are dearer than collections.
func KeepNear(target int64, outgrown func() bool) {
	(&softLimit{usual: target, tight: min(target, Physical()/4), outgrown: outgrown, most: debug.SetMemoryLimit(-1)}).adjust()
}

type softLimit struct {
	target, most, current int64
	usual, tight          int64 // the two targets
	outgrown              func() bool
}

func (k *softLimit) adjust() {
	if k.target = k.usual; k.outgrown() {
		k.target = k.tight
	}
	if limit := k.limit(read()); limit != k.current { // setting it stops the world
		k.current = limit
		debug.SetMemoryLimit(limit)
	}
	runtime.AddCleanup(new(*byte), (*softLimit).adjust, k) // the next collection finds this object dead
}

func (k *softLimit) limit(live, overhead int64) int64 {
	return min(max(k.target, overhead+live+max(live/leastShare, leastRoom)), k.most)
}

// read returns the live heap, and the memory that is neither objects nor free:
// stacks, the runtime's tables, and the gaps between objects.
func read() (live, overhead int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return bytes(0), bytes(1) - bytes(2) - bytes(3) - bytes(4)
}
