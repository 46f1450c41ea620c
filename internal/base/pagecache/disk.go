package pagecache

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// diskDepth is the most requests that the kernel has at a time. The others wait in order.
const diskDepth = 64

// disk carries out the requests of a cache. Where the kernel can take a batch in one call, it does (ring_linux.go).
// Otherwise each request takes a goroutine.
type disk struct {
	reads, bytes atomic.Uint64
	queued       atomic.Int64

	mu             sync.Mutex
	oldest, newest *batch    // of those that have not ended
	lastSent       time.Time // of those that are awaited
	waiting        []request
	running        int
	strain         strain

	makeRing sync.Once
	ring     *ring // nil if there is none
}

func (d *disk) read(b *batch, requests []request) {
	d.makeRing.Do(func() { d.ring = newRing(d) })
	d.queued.Add(int64(len(requests)))
	d.mu.Lock()
	if b.sent, b.earlier = time.Now(), d.newest; d.newest == nil {
		d.oldest = b
	} else {
		d.newest.later = b
	}
	if d.newest, d.waiting = b, append(d.waiting, requests...); b.awaited {
		d.lastSent = b.sent
	}
	d.mu.Unlock()
	d.advance(0)
}

// advance starts the requests for which there is room, now that so many have finished.
func (d *disk) advance(finished int) {
	var room [diskDepth]request
	d.mu.Lock()
	d.running -= finished
	next := room[:copy(room[:diskDepth-d.running], d.waiting)]
	clear(d.waiting[:len(next)])
	d.waiting, d.running = d.waiting[len(next):], d.running+len(next)
	d.mu.Unlock()

	direct := next[:0]
	for _, q := range next {
		d.reads.Add(1)
		d.bytes.Add(uint64(len(q.pages)) * PageBytes)
		if _, bypasses := q.file().disk.Descriptor(); bypasses && d.ring != nil {
			direct = append(direct, q)
		} else {
			go d.readAlone(q)
		}
	}
	if len(direct) > 0 {
		d.ring.submit(direct)
	}
}

// readAlone waits for one request in a system call.
func (d *disk) readAlone(q request) {
	fd, _ := q.file().disk.Descriptor()
	frames := make([][]byte, len(q.pages))
	for i, p := range q.pages {
		frames[i] = q.batch.cache.frame(p.frame)
	}
	n, err := unix.Preadv(fd, frames, int64(q.offset()))
	for errors.Is(err, unix.EINTR) {
		n, err = unix.Preadv(fd, frames, int64(q.offset()))
	}
	q.finish(max(n, 0))
	d.advance(1)
}

// forget follows the last request of a batch.
func (d *disk) forget(b *batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strain.note(b.cheap, b.sent)
	if b.earlier == nil {
		d.oldest = b.later
	} else {
		b.earlier.later = b.later
	}
	if b.later == nil {
		d.newest = b.earlier
	} else {
		b.later.earlier = b.earlier
	}
}

func (d *disk) backlog() time.Duration {
	if d.queued.Load() == 0 {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.oldest == nil {
		return 0
	}
	return time.Since(d.oldest.sent)
}
