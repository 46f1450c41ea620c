package pagecache

import (
	"runtime"
	"sync/atomic"
	"time"

	"tidewater/internal/base/vfs"
)

// Reader is one goroutine's reading of any files of one cache, such as one search. Its zero value is ready. It must be
// Reset before any of those files is closed, if it is to be used again.
type Reader struct {
	// Stop, if not nil, is polled during a wait for the disk.
	Stop func() bool
	// Yields has the reading give way to cheaper ones on a disk that cannot keep up (strain.go).
	Yields bool

	cache  *Cache // once it has read through one
	wanted []wanted
	hits   uint64
	// reads is its requests to the disk, and yielded those for which it has paused.
	reads, yielded int
	// counted has the frames whose use by this reading has been counted, plus 1. A reading goes back to the same page
	// many times, which says nothing about the next.
	counted [256]uint32
	fence   atomic.Uint32
	poll    chan struct{} // timer closes it
	timer   *time.Timer
	page    []byte // for a file that is read in place
}

// wanted is a page that the next batch will read.
type wanted struct {
	file *File
	page uint32
}

// Reset ends a reading, and forgets what it wanted.
func (r *Reader) Reset() {
	if c := r.cache; c != nil {
		if c.hits.Add(r.hits); c.cold.Load() > 0 {
			c.cold.Add(-1)
		}
		r.counted = [len(r.counted)]uint32{}
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	clear(r.wanted)
	r.Yields, r.reads, r.yielded = false, 0, 0
	r.Stop, r.cache, r.wanted, r.hits, r.poll, r.timer = nil, nil, r.wanted[:0], 0, nil, nil
}

// Reads returns how many requests the reading has sent to the disk.
func (r *Reader) Reads() int { return r.reads }

// Warm says that some bytes will soon be read. It prefetches those that the cache holds, and wants the others.
func (r *Reader) Warm(f *File, at, n uint64) {
	if !f.Prefetch(at, n) {
		r.Want(f, at, n)
	}
}

// Want has the next miss bring in some bytes too, if the cache lacks them. It costs no system call. A batch has room
// for only so many pages, and takes those that were wanted last.
func (r *Reader) Want(f *File, at, n uint64) {
	if n == 0 {
		return
	}
	first := at / PageBytes
	for page := first; page < min(pageCount(at+n), uint64(len(f.slots)), first+batchPages); page++ {
		w := wanted{f, uint32(page)}
		if slot(f.slots[page].Load()).state() >= loading || len(r.wanted) > 0 && r.wanted[len(r.wanted)-1] == w {
			continue
		}
		if len(r.wanted) == 2*batchPages {
			r.wanted = r.wanted[:copy(r.wanted, r.wanted[batchPages:])]
			clear(r.wanted[batchPages : 2*batchPages])
		}
		r.wanted = append(r.wanted, w)
	}
}

// Start sends for what is wanted, and does not wait.
func (r *Reader) Start() {
	if len(r.wanted) > 0 {
		r.send()
	}
}

// Read fills dst with checked bytes from an offset. They must all lie within the file.
func (r *Reader) Read(f *File, dst []byte, at uint64) error {
	_ = f.bytes[at : at+uint64(len(dst))]
	for len(dst) > 0 {
		n := min(uint64(len(dst)), PageBytes-at%PageBytes)
		if f.slots == nil {
			if err := r.readInPlace(f, dst[:n], at); err != nil {
				return err
			}
		} else if !r.CopyHeld(f, dst[:n], at) {
			if err := r.bringIn(f, at, uint64(len(dst))); err != nil {
				return err
			}
			continue
		}
		dst, at = dst[n:], at+n
	}
	return nil
}

// CopyHeld is Read for bytes within one page, if the cache holds that. It reports whether it did, and never waits.
func (r *Reader) CopyHeld(f *File, dst []byte, at uint64) bool {
	if f.slots == nil {
		return false
	}
	place := &f.slots[at/PageBytes]
	s := slot(place.Load())
	if s.state() != held {
		return false
	}
	copy(dst, f.cache.frame(s.frame())[at%PageBytes:])
	if runtime.GOARCH != "amd64" { // other processors may put the copy off until after the load below, but not past a store
		r.fence.Store(0)
	}
	if (slot(place.Load())^s)&^usesMask != 0 {
		return false
	}
	if r.cache, r.hits = f.cache, r.hits+1; s&usesMask != usesMask && r.count(s.frame()) {
		place.CompareAndSwap(uint64(s), uint64(s+oneUse))
	}
	return true
}

// count notes that the reading has used a frame, and reports whether that is new.
func (r *Reader) count(frame uint32) bool {
	last := &r.counted[frame%uint32(len(r.counted))]
	if *last == frame+1 {
		return false
	}
	*last = frame + 1
	return true
}

func (r *Reader) readInPlace(f *File, dst []byte, at uint64) error {
	from := f.bytes[at:]
	if f.check != nil {
		page := uint32(at / PageBytes)
		if r.page == nil {
			r.page = make([]byte, PageBytes)
		}
		content := r.page[:f.pageLen(page)]
		if !vfs.Touch(func() { copy(content, f.bytes[at&^(PageBytes-1):]) }) {
			return ErrUnreadable
		}
		if from = content[at%PageBytes:]; !f.check(page, content) {
			return ErrUnsound
		}
	}
	if !vfs.Touch(func() { copy(dst, from) }) {
		return ErrUnreadable
	}
	return nil
}

// bringIn waits for the first page of some bytes, and sends for the others with it. The page may be gone again by the
// time that it returns.
func (r *Reader) bringIn(f *File, at, n uint64) error {
	if f.closed.Load() {
		return ErrUnreadable
	}
	c, first := f.cache, wanted{f, uint32(at / PageBytes)}
	if err := r.yield(c); err != nil {
		return err
	}
	r.Want(f, at, n)
	r.wanted = append(r.wanted, first) // the last has the first claim to a frame
	b := r.send()
	if b == nil || !b.has(first) {
		b = c.batchToAwait(first)
	}
	if err := r.wait(b); err != nil || b == nil {
		return err
	}
	return b.errorOf(first)
}

// pollEvery is the time between calls of Stop.
const pollEvery = 5 * time.Millisecond

// wait returns once a batch, which may be nil, has ended.
func (r *Reader) wait(b *batch) error {
	if b == nil || b.ended() {
		return nil
	}
	return r.receive(b.cache, b.done)
}

// Aside runs read, which may wait for the file's mapping, on a goroutine that the reader can leave behind. Only one runs at
// a time, since each may hold a thread.
func (r *Reader) Aside(f *File, read func()) error {
	if f.closed.Load() {
		return ErrUnreadable
	}
	c, done := f.cache, make(chan struct{})
	if err := r.receive(c, c.aside); err != nil {
		return err
	}
	f.disk.Retain()
	go func() {
		read()
		f.disk.Release()
		close(done)
		c.aside <- struct{}{}
	}()
	return r.receive(c, done)
}

// receive waits for the disk, until a channel gives or Stop says so.
func (r *Reader) receive(c *Cache, done <-chan struct{}) error {
	start := time.Now()
	c.waits.Add(1)
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	defer func() { c.waited.Add(uint64(time.Since(start))) }()
	if r.Stop == nil {
		<-done
		return nil
	}
	for !r.Stop() {
		if r.poll == nil { // one timer serves all the waits that it spans, since setting one wakes a thread
			poll := make(chan struct{})
			r.poll, r.timer = poll, time.AfterFunc(pollEvery, func() { close(poll) })
		}
		select {
		case <-done:
			return nil
		case <-r.poll:
			r.poll = nil
		}
	}
	return ErrStopped
}
