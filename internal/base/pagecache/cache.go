// Package pagecache keeps checked pages of files in the process's own memory, and reads the others from the disk in
// batches. It stands in for the kernel's cache of mapped files, which stops a whole thread at each miss, reads one page
// at a time, and cannot tell a page that is used again from one that is not.
//
// A Cache has frames of one page each, outside Go's heap (frames.go). A File has a slot for each of its pages, which says
// where the page is (file.go). A Reader copies bytes out of frames, and notes the pages that it will soon want
// (reader.go). At its next miss they all go to the disk as one batch (batch.go). A batch belongs to the cache, so any
// reader may wait for it, and any may give up.
//
// Files never change while they are open. A page is checked once, as it enters, so damage that comes later is met only
// when the page is next read from the disk.
package pagecache

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// PageBytes is the size of a page. A file's last one may be shorter.
const PageBytes = 4096

var (
	// ErrStopped means that a Reader's Stop ended its wait for the disk.
	ErrStopped = errors.New("stopped while waiting for the disk")
	// ErrUnsound means that a page failed its file's check.
	ErrUnsound = errors.New("a page fails its check")
	// ErrUnreadable means that the disk did not give a page.
	ErrUnreadable = errors.New("a page cannot be read")
)

// Cache is a set of frames that any number of files share. It is safe for concurrent use.
type Cache struct {
	arena []byte          // room for the most frames that there can be
	cold  atomic.Int32    // see Cold
	_     [cacheLine]byte // hits read the fields above, and misses write those below

	mu      sync.Mutex
	frames  frames
	files   map[uint32]*File // the open ones, by number
	opened  uint32
	loading map[uint32]*batch // by frame
	woken   chan struct{}     // closed once there is anything for Run to do

	disk  disk
	aside chan struct{} // has a token while nothing runs by Reader.Aside

	hits, misses, waits, waited atomic.Uint64
	demanded                    atomic.Uint64 // reads, but for those of the preload
	waiting                     atomic.Int32
	// Run sets these: whether few reads are being made, and the upTo of an idle appetite.
	quiet      atomic.Bool
	idleUpTo   atomic.Uint32
	preloading atomic.Bool
}

const cacheLine = 64

// New returns a cache that holds up to so many bytes. Its memory is taken as it fills, and is never unmapped.
func New(bytes int64) *Cache {
	c := &Cache{arena: reserve(bytes), files: map[uint32]*File{}, loading: map[uint32]*batch{}, woken: make(chan struct{})}
	c.aside = make(chan struct{}, 1)
	c.aside <- struct{}{}
	c.frames.init(len(c.arena) / PageBytes)
	return c
}

func (c *Cache) frame(n uint32) []byte { return c.arena[uint64(n)*PageBytes:][:PageBytes] }

// A batch that needs the disk adds chill to a count, up to coldest, and each reading takes one away. So a cache is Cold if
// about one reading in chill needs the disk.
const chill, coldest = 8, 256

// Cold reports whether readers have often needed the disk of late. If not, it does not pay to work out what they will want.
func (c *Cache) Cold() bool { return c.cold.Load() > 2*chill }

// Stats is what a cache has done so far, and how it stands.
type Stats struct {
	// Hits is the copies that were made out of frames, and Misses the pages that were brought into them.
	Hits, Misses uint64
	// Reads is the requests that went to the disk, and ReadBytes their size. Other misses were in the kernel's cache.
	Reads, ReadBytes uint64
	// Waits is how often a reader waited for a batch, and WaitTime for how long in all.
	Waits    uint64
	WaitTime time.Duration
	// Queued is the requests that the disk has not finished.
	Queued int
	// Bytes is the memory that frames take, and Limit the most that they may take at present.
	Bytes, Limit int64
}

// Stats returns the cache's counters. A reader's hits are counted when it is Reset.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{
		Hits: c.hits.Load(), Misses: c.misses.Load(), Reads: c.disk.reads.Load(), ReadBytes: c.disk.bytes.Load(),
		Waits: c.waits.Load(), WaitTime: time.Duration(c.waited.Load()), Queued: int(c.disk.queued.Load()),
		Bytes: int64(c.frames.size) * PageBytes, Limit: int64(c.frames.limit) * PageBytes,
	}
}

// Waiting returns how many readers are waiting for the disk.
func (c *Cache) Waiting() int { return int(c.waiting.Load()) }

// Backlog returns how long the oldest unfinished read has been waiting for the disk, or 0 if there is none.
func (c *Cache) Backlog() time.Duration { return c.disk.backlog() }

// busyDisk is the backlog from which searches have the disk to themselves.
const busyDisk = 20 * time.Millisecond

// Behind implements vfs.Searches.
func (c *Cache) Behind() bool { return c.Backlog() >= busyDisk }

// NeedDisk implements vfs.Searches.
func (c *Cache) NeedDisk() bool {
	const lately = 30 * time.Second
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	return time.Since(c.disk.lastSent) < lately
}
