package pagecache

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
)

// A process's cache may hold some times as much as it leaves spare, which is the rule of memory.Budget. Alone it takes at
// least four fifths of what programs do not need. Several that all want more settle with no word between them, and one that
// wants little leaves the rest to the others. The kernel caches scans and writes in what is left.
//
// The factor is a cache's claim. It grows with the reads that its searches make, so shares settle where each has about as
// many reads for a byte. Memory then saves as many reads in one as in another.
const (
	leastClaim = 4
	// mostClaimAt is the reads a second from which a claim grows no further, and claimMemory the time over which they are averaged.
	mostClaimAt, claimMemory = 1200, 20 * time.Second
	// Under quietRate reads a second, a process counts as idle.
	quietRate = 3
	// leastBytes is what a cache may hold however short memory is.
	leastBytes = 8 << 20
)

// sizer has the rule for a process that may use so much memory.
type sizer struct {
	memory int64
	// headroom is kept spare besides, for a heap that grows between two looks.
	headroom int64
	// mostClaim is low in a small memory, of which a greater one would leave too little.
	mostClaim float64
	rate      float64 // of reads, a second
}

func newSizer(memory int64) sizer {
	return sizer{memory: memory, headroom: min(96<<20, memory/5) + memory/48, mostClaim: float64(min(max(memory>>28, leastClaim), 32))}
}

// Shared returns the cache of the process. It has the size that memory allows at first, unless Run is called.
var Shared = sync.OnceValue(func() *Cache {
	c, s := New(memory.Physical()), newSizer(memory.Physical())
	c.Resize(s.fairSize(0, new(memory.Gauge).Spare()))
	return c
})

// note takes the reads that searches have made in some time.
func (s *sizer) note(reads uint64, took time.Duration) {
	s.rate = (s.rate*claimMemory.Seconds() + float64(reads)) / (claimMemory + took).Seconds()
}

// fairSize returns the limit for a cache that holds some bytes while others are spare. It grants only a part of those at
// a time, since other processes see the same ones.
func (s *sizer) fairSize(held, spare int64) int64 {
	spare -= s.headroom
	claim := max(s.mostClaim*min(s.rate/mostClaimAt, 1), leastClaim)
	size := min(int64(float64(held+spare)*claim/(claim+1)), held+max(spare, 0)/4)
	// Frames are given back whatever they hold, so the ups and downs of the heap should not move the limit.
	if size < held && float64(spare)*claim*2 > float64(held) {
		size = held
	}
	return max(size&^(hugePageBytes-1), leastBytes)
}

// idleUpTo returns the first likelihood that is not worth memory before searches need the disk. Much is left spare, since a
// load may be under way, and other processes may have likelier pages to come.
func (s *sizer) idleUpTo(spare int64) Likelihood {
	switch {
	case spare > s.memory/3:
		return likelihoods
	case spare > s.memory/8+s.headroom:
		return Possible
	}
	return Certain
}

func (c *Cache) wakeLocked() {
	select {
	case <-c.woken:
	default:
		close(c.woken)
	}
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
	select { // a process with small files sleeps while it is idle
	case <-c.woken:
	case <-ctx.Done():
	}
	go c.keepProgram(ctx)
	s, reads := newSizer(memory.Physical()), c.demanded.Load()
	var gauge memory.Gauge
	for wait := time.Duration(0); clock.Sleep(ctx, wait); {
		spare, before := gauge.Spare(), reads
		reads = c.demanded.Load()
		s.note(reads-before, wait)
		c.Resize(s.fairSize(c.Stats().Bytes, spare))
		wait = min(max(time.Duration(float64(spare)/bytesPerSecond*float64(time.Second)), soonest), latest)
		c.quiet.Store(s.rate < quietRate)
		c.idleUpTo.Store(uint32(s.idleUpTo(spare)))
		go c.Preload()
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
