package pagecache

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
)

// A process's cache may hold four times as much as it leaves spare, which is the rule of memory.Budget. Alone it takes
// four fifths of what programs do not need. Several that all want more settle at equal shares with no word between them,
// and one that wants little leaves the rest to the others. The kernel caches scans and writes in what is left.
const (
	heldPerSpare = 4
	// leastBytes is what a cache may hold however short memory is.
	leastBytes = 8 << 20
)

// headroom is kept spare besides, for a heap that grows between two looks.
var headroom = min(96<<20, memory.Physical()/5)

// Shared returns the cache of the process. It has the size that memory allows at first, unless Run is called.
var Shared = sync.OnceValue(func() *Cache {
	c := New(memory.Physical())
	c.Resize(fairSize(0, memory.Spare()))
	return c
})

// fairSize returns the limit for a cache that holds some bytes while others are spare. It grants only a part of those at
// a time, since other processes see the same ones.
func fairSize(held, spare int64) int64 {
	spare -= headroom
	size := min((held+spare)/(heldPerSpare+1)*heldPerSpare, held+max(spare, 0)/4)
	// Frames are given back whatever they hold, so the ups and downs of the heap should not move the limit.
	if size < held && spare > held/heldPerSpare/2 {
		size = held
	}
	return max(size&^(hugePageBytes-1), leastBytes)
}

// Outgrown reports whether the cache has read more from the disk than it can hold.
func (c *Cache) Outgrown() bool {
	s := c.Stats()
	return s.ReadBytes > uint64(s.Limit)
}

// Run resizes the cache as the memory of its machine or cgroup is taken and freed, and preloads it, until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	// It looks again before a heap that grows at this rate could take what is spare.
	const bytesPerSecond, soonest, latest = 4 << 30, 50 * time.Millisecond, 5 * time.Second
	c.mu.Lock()
	grown, small := c.grown, c.frames.size < leastBytes/PageBytes
	c.mu.Unlock()
	if small { // it has nothing to give back, so an idle process sleeps
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
	go c.keepProgram(ctx)
	for wait := time.Duration(0); clock.Sleep(ctx, wait); {
		spare := memory.Spare()
		c.Resize(fairSize(c.Stats().Bytes, spare))
		wait = min(max(time.Duration(float64(spare)/bytesPerSecond*float64(time.Second)), soonest), latest)
		if c.Cold() {
			go c.Preload()
		}
	}
}

// keepProgram keeps the program in memory while searches need the disk.
func (c *Cache) keepProgram(ctx context.Context) {
	for !c.NeedDisk() || !memory.KeepProgram() {
		if !clock.Sleep(ctx, 2*time.Second) {
			return
		}
	}
}
