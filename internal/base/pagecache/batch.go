package pagecache

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/vfs"
)

const (
	// batchPages is the most pages in a batch, and requestPages the most in one request to the disk.
	batchPages, requestPages = 256, 64
	// batchRequests is about the most requests in a batch. Batches are served in order, so this is how far one reader
	// can hold up another.
	batchRequests = 64
	// gapPages is the most pages that are read only to make one request of two.
	gapPages = 6
	// expectedPages is how many of those one miss brings in, while their quota has room.
	expectedPages = 8
)

// batch is the pages that one reader sent for at once. Each has a frame, which is the batch's alone until it ends.
type batch struct {
	cache *Cache
	pages []incoming // in the order of files and offsets
	left  atomic.Int32
	done  chan struct{}
	// A batch is awaited unless it is of the preload, and cheap if its reading is so far.
	awaited, cheap bool

	// The disk's lock guards these.
	sent           time.Time
	earlier, later *batch
}

// incoming is a page on its way into a frame.
type incoming struct {
	wanted
	frame uint32
	queue queue // that it will join, which is freeQueue if the page has another frame
	err   error
}

// request is a run of neighbouring pages of a batch.
type request struct {
	batch *batch
	pages []incoming
}

func (w wanted) compare(other wanted) int {
	return cmp.Or(cmp.Compare(w.file.number, other.file.number), cmp.Compare(w.page, other.page))
}

func (w wanted) follows(other wanted) bool { return w.file == other.file && w.page == other.page+1 }

// send starts a batch of the wanted pages that nobody is reading yet. It returns nil if there are none, or no frames.
func (r *Reader) send() *batch {
	c := r.wanted[0].file.cache
	b, left := c.claim(r.wanted)
	clear(r.wanted[left:])
	if r.cache, r.wanted = c, r.wanted[:left]; b == nil {
		return nil
	}
	for _, p := range b.pages {
		r.count(p.frame)
	}
	b.awaited, b.cheap = true, r.reads <= cheapReads
	if reads := b.start(); reads > 0 {
		r.reads += reads
		if c.demanded.Add(uint64(reads)); c.cold.Load() < coldest {
			c.cold.Add(chill)
		}
	}
	return b
}

// claim gives frames to as many pages as a batch may have, from the last backwards, and then to those in short gaps.
// It also returns how many are left for the next.
func (c *Cache) claim(all []wanted) (_ *batch, left int) {
	b := &batch{cache: c, pages: make([]incoming, 0, min(len(all), batchPages)), done: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	most, runs := min(batchPages, c.frames.limit/4+1), 0
	for left = len(all); left > 0 && len(b.pages) < most && runs <= batchRequests; left-- {
		if n, w := len(b.pages), all[left-1]; b.addLocked(w) && (n == 0 || !b.pages[n-1].follows(w)) {
			runs++
		}
	}
	if len(b.pages) == 0 {
		return nil, 0
	}
	for i, n := 0, len(b.pages); i < n && len(b.pages)+expectedPages <= most && c.frames.quotaLeft() > batchPages; i++ {
		if p := b.pages[i]; p.queue > mainQueue {
			b.widenLocked(p.wanted)
		}
	}
	b.sort()
	for i, n := 0, len(b.pages); i < n-1 && c.Cold(); i++ {
		from, next := b.pages[i].wanted, b.pages[i+1].wanted
		if gap := int(next.page - from.page - 1); from.file == next.file && gap <= gapPages && len(b.pages)+gap <= most {
			for from.page++; from.page < next.page; from.page++ {
				b.bridgeLocked(from)
			}
		}
	}
	return b, left
}

// widenLocked adds the expected pages on either side of one, within its aligned run and up to any that is held.
func (b *batch) widenLocked(w wanted) {
	add := func(page uint32) bool {
		return int(page) < len(w.file.slots) && w.file.outlook.likelihoodOf(page) < Possible && slot(w.file.slots[page].Load()).state() == absent && b.addLocked(wanted{w.file, page})
	}
	for page := w.page; page%expectedPages > 0 && add(page-1); page-- {
	}
	for page := w.page + 1; page%expectedPages > 0 && add(page); page++ {
	}
}

// bridgeLocked adds a page that lies between two wanted ones, even if the cache has it.
func (b *batch) bridgeLocked(w wanted) {
	if b.addLocked(w) {
		return
	}
	if frame, ok := b.cache.takeLocked(); ok {
		b.pages, b.cache.loading[frame] = append(b.pages, incoming{wanted: w, frame: frame, queue: freeQueue}), b
	}
}

func (b *batch) sort() {
	slices.SortFunc(b.pages, func(p, q incoming) int { return p.compare(q.wanted) })
}

// addLocked gives a page a frame, and reports whether it needed one and there was one.
func (b *batch) addLocked(w wanted) bool {
	c, place := b.cache, &w.file.slots[w.page]
	s := slot(place.Load())
	if s.state() >= loading {
		return false
	}
	to := c.frames.queueFor(w, s)
	frame, ok := c.takeLocked()
	if ok {
		place.Store(uint64(newSlot(loading, frame, 0)))
		b.pages, c.loading[frame] = append(b.pages, incoming{wanted: w, frame: frame, queue: to}), b
	}
	return ok
}

// batchToAwait returns the batch that is reading a page or, if the page lacks a frame, any that will free one.
func (c *Cache) batchToAwait(w wanted) *batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch s := slot(w.file.slots[w.page].Load()); s.state() {
	case loading:
		return c.loading[s.frame()]
	case held:
		return nil
	}
	for _, b := range c.loading {
		return b
	}
	return nil
}

// start copies the runs of pages that the kernel has in memory, and sends the others to the disk. It returns how many
// those are.
func (b *batch) start() (reads int) {
	c := b.cache
	c.misses.Add(uint64(len(b.pages)))
	b.sort()
	var requests []request
	for rest := b.pages; len(rest) > 0; {
		n := 1
		for n < min(len(rest), requestPages) && rest[n].follows(rest[n-1].wanted) {
			n++
		}
		if q := (request{b, rest[:n]}); !q.copyResident() {
			q.file().disk.Retain()
			requests = append(requests, q)
		}
		rest = rest[n:]
	}
	if len(requests) == 0 {
		b.end()
		return 0
	}
	b.left.Store(int32(len(requests)))
	c.disk.read(b, requests)
	return len(requests)
}

func (q request) file() *File    { return q.pages[0].file }
func (q request) offset() uint64 { return uint64(q.pages[0].page) * PageBytes }

func (q request) size() uint64 {
	return min(uint64(len(q.file().bytes))-q.offset(), uint64(len(q.pages))*PageBytes)
}

// copyResident fills the frames from the mapping if that needs no disk, as with a file that was just written.
func (q request) copyResident() bool {
	from := q.file().disk.Resident(q.offset(), q.size())
	if from == nil || !vfs.Touch(func() {
		for i, p := range q.pages {
			copy(q.batch.cache.frame(p.frame), from[i*PageBytes:])
		}
	}) {
		return false
	}
	q.check(len(from))
	return true
}

// check follows the reading of so many bytes into the frames.
func (q request) check(read int) {
	for i := range q.pages {
		p := &q.pages[i]
		if size := p.file.pageLen(p.page); read < i*PageBytes+size {
			p.err = ErrUnreadable
		} else if p.queue != freeQueue && !p.file.sound(p.page, q.batch.cache.frame(p.frame)[:size]) {
			p.err = ErrUnsound
		}
	}
}

// finish is how the disk ends a request, of which it has read so many bytes.
func (q request) finish(read int) {
	q.check(read)
	q.file().disk.Release()
	disk := &q.batch.cache.disk
	if disk.queued.Add(-1); q.batch.left.Add(-1) == 0 {
		disk.forget(q.batch)
		q.batch.end()
	}
}

// end enters the sound pages in the cache, and wakes those who wait.
func (b *batch) end() {
	c := b.cache
	c.mu.Lock()
	for _, p := range b.pages {
		delete(c.loading, p.frame)
		if p.queue != freeQueue && p.err == nil && !p.file.closed.Load() {
			c.frames.entered++
			c.frames.all[p.frame].file, c.frames.all[p.frame].page = p.file.number, p.page
			c.frames.push(p.queue, p.frame)
			s := newSlot(held, p.frame, c.frames.entered)
			if p.queue > mainQueue {
				s += oneUse
			}
			p.file.slots[p.page].Store(uint64(s))
			continue
		}
		clear(c.frame(p.frame))
		if c.frames.push(freeQueue, p.frame); p.queue != freeQueue {
			p.file.slots[p.page].Store(uint64(absent))
		}
	}
	c.mu.Unlock()
	close(b.done)
}

func (b *batch) ended() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// has is for the reader that started the batch, or for any once it has ended.
func (b *batch) has(w wanted) bool { return b.find(w) != nil }

func (b *batch) find(w wanted) *incoming {
	for i := range b.pages {
		if b.pages[i].wanted == w && b.pages[i].queue != freeQueue {
			return &b.pages[i]
		}
	}
	return nil
}

// errorOf returns why a batch that has ended failed to bring in a page, if it did.
func (b *batch) errorOf(w wanted) error {
	if p := b.find(w); p != nil {
		return p.err
	}
	return nil
}
