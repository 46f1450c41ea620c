package index

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/vfs"
)

const (
	// chunkBytes is the least that a search copies and checks.
	chunkBytes = 256
	pageChunks = pageBytes / chunkBytes
	// The table has room for one in cachedShare of the pages of all open segments, within these limits.
	cachedShare                       = 2
	leastCachedPages, mostCachedPages = 1 << 10, 1 << 22
	// Beyond usualCachedPages, it takes no more than one in tableShare of the memory.
	usualCachedPages, tableShare, cachedPageBytes = 1 << 19, 100, 4 * (pageChunks + 1)
	// The disk counts as busy if it read at least one in diskShare of the last samplePages pages that were learnt.
	samplePages, diskShare = 256, 16
)

// chunkSums is a direct-mapped cache of the checksums of chunks, for all segments of the process. A checksum enters it
// only from a copy of a page that has passed its own, and covers the chunk's address too. So a chunk that matches is
// sound, and one that does not is either damaged or not in the cache; its page's checksum tells which. An entry is never
// out of date and needs no lock. It takes 68 bytes for each page.
type chunkSums struct {
	sums [][pageChunks]atomic.Uint32
	used []atomic.Uint32 // for each row of sums, the low bits of the number of the page that last needed it

	learnt, diskReads atomic.Uint64 // the pages learnt, and vfs.DiskReads at the last sample
	diskBusy          atomic.Bool
}

var shared struct {
	chunks  atomic.Pointer[chunkSums]
	address atomic.Uint64 // the next one free

	mu    sync.Mutex
	pages uint64 // of the open segments
}

// newOrigin reserves the addresses of a body. It leaves a gap, so that no window runs from one body into the next.
func newOrigin(bytes uint64) uint64 {
	size := (pageCount(bytes) + 1) * pageBytes
	return shared.address.Add(size) - size + pageBytes
}

// makeRoomFor replaces the shared cache with a larger one, if a newly opened segment calls for that.
func makeRoomFor(s *Segment) {
	pages := pageCount(s.layout.Body)
	runtime.AddCleanup(s, func(pages uint64) {
		shared.mu.Lock()
		defer shared.mu.Unlock()
		shared.pages -= pages
	}, pages)
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.pages += pages
	size := min(max(1<<bits.Len64(shared.pages/cachedShare), leastCachedPages), mostCachedPages)
	for size > usualCachedPages && int64(size*cachedPageBytes) > physicalMemory()/tableShare {
		size /= 2
	}
	if c := shared.chunks.Load(); c == nil || len(c.sums) < size {
		shared.chunks.Store(&chunkSums{sums: make([][pageChunks]atomic.Uint32, size), used: make([]atomic.Uint32, size)})
	}
}

// bytesOpen returns the size of all open segments.
func bytesOpen() uint64 {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	return shared.pages * pageBytes
}

func (c *chunkSums) row(address uint64) uint64 { return address / pageBytes & uint64(len(c.sums)-1) }

func (c *chunkSums) entry(address uint64) *atomic.Uint32 {
	return &c.sums[c.row(address)][address/chunkBytes%pageChunks]
}

// chunkSeed may differ from one process to the next, since these checksums are never stored.
var chunkSeed = maphash.MakeSeed()

func chunkSum(chunk []byte, address uint64) uint32 {
	return uint32((maphash.Bytes(chunkSeed, chunk) + address*mixer) >> 32)
}

func (c *chunkSums) warm(address uint64) { cpu.PrefetchAt(c.entry(address)) }

// copy copies whole chunks that lie at an address, and reports whether the copies have the cached checksums.
func (c *chunkSums) copy(dst, mapped []byte, address uint64) (sound bool) {
	defer ignoreFault()
	for copy(dst, mapped); len(dst) > 0; address += chunkBytes {
		n := min(len(dst), chunkBytes)
		if c.entry(address).Load() != chunkSum(dst[:n], address) {
			return false
		}
		dst = dst[n:]
	}
	return true
}

// learn caches the checksums of the chunks of a sound page.
func (c *chunkSums) learn(page []byte, address uint64) {
	for c.markUsed(address); len(page) > 0; address += chunkBytes {
		n := min(len(page), chunkBytes)
		c.entry(address).Store(chunkSum(page[:n], address))
		page = page[n:]
	}
	if c.learnt.Add(1)%samplePages == 0 {
		reads := vfs.DiskReads()
		c.diskBusy.Store(reads-c.diskReads.Swap(reads) >= samplePages/diskShare*pageBytes)
	}
}

// markUsed notes that the page at an address is in use, and reports whether it was so lately. If so, it is probably
// still in memory.
func (c *chunkSums) markUsed(address uint64) (lately bool) {
	last, page := &c.used[c.row(address)], uint32(address/pageBytes)
	if lately = last.Load() == page; !lately {
		last.Store(page)
	}
	return lately
}
