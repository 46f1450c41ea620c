package pagecache

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/vfs"
)

// File is the start of a mapped file, read through a cache. It is valid until the mapping is closed, which wipes its pages
// from the cache. A mapping that is not of a disk's file is in memory already, so it is read in place and checked each time.
type File struct {
	slots []atomic.Uint64 // nil if it is read in place
	cache *Cache
	bytes []byte // in the mapping
	check func(page uint32, content []byte) bool

	disk    vfs.DiskMapping
	number  uint32
	closed  atomic.Bool
	outlook outlook
	evicted bool // the kernel has been seen to lack some of it; the cache's lock guards this
}

// slot says where a page is. Only its uses change without the cache's lock.
//
//	| stamp: 32 bits | frame: 28 | uses: 2 | state: 2 |
//
// A slot stops naming a frame before that is reused, and has another stamp if it names it again. So a reader that finds
// the same slot before and after its copy has copied the right page.
type slot uint64

const (
	absent  slot = iota
	ghost        // absent, since the time in its stamp
	loading      // a batch is filling its frame
	held

	stateMask  slot = 3
	oneUse     slot = 1 << 2
	usesMask        = 3 * oneUse
	mostFrames      = 1 << 28
)

func newSlot(state slot, frame, stamp uint32) slot { return slot(stamp)<<32 | slot(frame)<<4 | state }

func (s slot) state() slot   { return s & stateMask }
func (s slot) uses() slot    { return s & usesMask / oneUse }
func (s slot) frame() uint32 { return uint32(s) >> 4 }
func (s slot) stamp() uint32 { return uint32(s >> 32) }

// Open returns the first size bytes of a mapping. Check, unless it is nil, says whether a page is sound. Any goroutine may
// call it, and it must not wait for the disk.
func (c *Cache) Open(m vfs.Mapping, size uint64, check func(page uint32, content []byte) bool) *File {
	f := &File{cache: c, bytes: m.Bytes()[:size:size], check: check}
	if disk, ok := m.(vfs.DiskMapping); ok {
		f.disk, f.slots = disk, make([]atomic.Uint64, pageCount(size))
		c.mu.Lock()
		c.opened++
		f.number, c.files[c.opened] = c.opened, f
		c.mu.Unlock()
		disk.OnClose(f.close)
	}
	return f
}

func pageCount(bytes uint64) uint64 { return (bytes + PageBytes - 1) / PageBytes }

// pageLen is the length of a page, since the last may be short.
func (f *File) pageLen(page uint32) int { return min(len(f.bytes)-int(page)*PageBytes, PageBytes) }

func (f *File) sound(page uint32, content []byte) bool {
	return f.check == nil || f.check(page, content)
}

// InPlace reports whether the file is read where it is, and not through frames.
func (f *File) InPlace() bool { return f.slots == nil }

// Cold is that of the file's cache, unless it is read in place.
func (f *File) Cold() bool { return !f.InPlace() && f.cache.Cold() }

// Holds reports whether some bytes can be read without a wait.
func (f *File) Holds(at, n uint64) bool {
	for page := at / PageBytes; page < min(pageCount(at+n), uint64(len(f.slots))); page++ {
		if slot(f.slots[page].Load()).state() != held {
			return false
		}
	}
	return true
}

// Prefetch asks the processor for those of some bytes that the cache holds, and reports whether it holds all.
func (f *File) Prefetch(at, n uint64) (all bool) {
	if f.slots == nil {
		cpu.Prefetch(f.bytes[at : at+n])
		return true
	}
	for all = true; n > 0; {
		part := min(n, PageBytes-at%PageBytes)
		if s := slot(f.slots[at/PageBytes].Load()); s.state() == held {
			cpu.Prefetch(f.cache.frame(s.frame())[at%PageBytes:][:part])
		} else {
			all = false
		}
		at, n = at+part, n-part
	}
	return all
}

// close wipes the file's pages, so that nothing of a purged record stays in memory. It does not wait for those that are
// being read, which their batch wipes.
func (f *File) close() {
	const step = 512 // pages, between which the lock is free
	c := f.cache
	f.closed.Store(true)
	var taken []uint32
	for slots := range slices.Chunk(f.slots, step) {
		c.mu.Lock()
		taken = taken[:0]
		for i := range slots {
			if s := slot(slots[i].Load()); s.state() == held {
				slots[i].Store(uint64(absent))
				c.frames.remove(s.frame())
				taken = append(taken, s.frame())
			}
		}
		c.mu.Unlock()
		for _, n := range taken {
			clear(c.frame(n))
		}
		c.mu.Lock()
		for _, n := range taken {
			c.frames.push(freeQueue, n)
		}
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f.outlook = outlook{}
	delete(c.files, f.number)
}
