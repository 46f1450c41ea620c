package pagecache

import "sync/atomic"

// Frames are reused by the rule S3-FIFO (Yang and others, 2023). A new page joins a small queue, and is dropped at its end
// unless it was used again. Otherwise it moves to the main queue, where each use buys one more pass. A page that comes
// back soon after it was dropped goes straight there. So one search that reads thousands of pages displaces few others.
//
// A page that is expected (preload.go) joins the queue of its likelihood. Such pages may have most of the frames. Within that
// quota their queues move slowly, so they go only if searches have no use for them. Most of those come back as ordinary pages.
// Beyond the quota the likely ones go first.

const (
	// smallShare is the part of the frames that the small queue has.
	smallShare = 20
	// expectedPace is about how many times as many pages as the cache holds are judged during one pass of a queue of expected ones.
	expectedPace = 8
)

// queue names a list of frames.
type queue uint8

const (
	noQueue queue = iota // the frame is being filled or wiped
	freeQueue
	smallQueue
	mainQueue
	certainQueue
	likelyQueue
	givenBack // it has no memory, and is on no list
)

const noFrame = ^uint32(0)

// frame has no pointers, so that the collector need not scan millions.
type frame struct {
	file, page     uint32
	earlier, later uint32
	queue          queue
}

// frames is the queues of a Cache, whose lock guards it.
type frames struct {
	// The first size frames of all are in use. Of the rest, only those are that Resize has yet to give back.
	all         []frame
	size, limit int
	ends        [givenBack]struct {
		first, last uint32
		len         int
		owed        int // grows with each page that is judged, until it is the turn of this queue, if that is of expected pages
	}
	entered uint32 // pages so far, which stamps their slots
	dropped uint32 // from the small queue so far, which dates their ghosts
}

func (fs *frames) init(limit int) {
	fs.limit = limit
	for q := range fs.ends {
		fs.ends[q].first, fs.ends[q].last = noFrame, noFrame
	}
}

func (fs *frames) push(q queue, n uint32) {
	f, ends := &fs.all[n], &fs.ends[q]
	if f.queue, f.earlier, f.later = q, ends.last, noFrame; ends.len == 0 {
		ends.first = n
	} else {
		fs.all[ends.last].later = n
	}
	ends.last, ends.len = n, ends.len+1
}

func (fs *frames) remove(n uint32) {
	f := &fs.all[n]
	ends := &fs.ends[f.queue]
	if f.earlier == noFrame {
		ends.first = f.later
	} else {
		fs.all[f.earlier].later = f.later
	}
	if f.later == noFrame {
		ends.last = f.earlier
	} else {
		fs.all[f.later].earlier = f.earlier
	}
	f.queue, ends.len = noQueue, ends.len-1
}

func (c *Cache) slotOf(n uint32) *atomic.Uint64 {
	f := &c.frames.all[n]
	return &c.files[f.file].slots[f.page]
}

// takeLocked returns a frame that no slot names, unless all are being filled.
func (c *Cache) takeLocked() (n uint32, ok bool) {
	fs := &c.frames
	if n = fs.ends[freeQueue].first; n != noFrame {
		fs.remove(n)
		return n, true
	}
	for fs.size < fs.limit {
		if n = uint32(fs.size); fs.size == len(fs.all) {
			fs.all = append(fs.all, frame{queue: givenBack})
		}
		if fs.size++; fs.size == leastBytes/PageBytes {
			c.wakeLocked()
		}
		if fs.all[n].queue == givenBack {
			fs.all[n].queue = noQueue
			return n, true
		}
	}
	// Where every page is in use, a search for one that is not would hold the lock for several passes over all.
	const mostSpared = 256
	for spared := 0; ; spared++ {
		from := fs.nextQueue()
		if n = fs.ends[from].first; n == noFrame {
			return 0, false
		}
		fs.remove(n)
		at := c.slotOf(n)
		s := slot(at.Load())
		switch {
		case s.uses() > 0 && from == smallQueue && spared < mostSpared:
			at.Store(uint64(s &^ usesMask))
		case s.uses() > 0 && spared < mostSpared:
			at.Store(uint64(s - oneUse))
		case from == smallQueue:
			fs.dropped++
			at.Store(uint64(newSlot(ghost, 0, fs.dropped)))
			return n, true
		case from > mainQueue && fs.quotaLeft() > 0:
			at.Store(uint64(newSlot(ghost, 0, fs.dropped-uint32(fs.size)))) // too old to be remembered
			return n, true
		default:
			at.Store(uint64(absent))
			return n, true
		}
		fs.push(max(from, mainQueue), n)
	}
}

// quotaLeft returns how many more expected pages may be kept, which is negative if there are too many.
func (fs *frames) quotaLeft() int {
	return fs.limit/4*3 - fs.ends[certainQueue].len - fs.ends[likelyQueue].len
}

// nextQueue returns the queue whose first page is to be judged.
func (fs *frames) nextQueue() queue {
	small, main := fs.ends[smallQueue].len, fs.ends[mainQueue].len
	full := fs.quotaLeft() < 0 || small+main == 0
	for _, q := range [...]queue{likelyQueue, certainQueue} {
		if ends := &fs.ends[q]; ends.len > 0 {
			if ends.owed += ends.len; full || ends.owed >= expectedPace*fs.limit {
				ends.owed = 0
				return q
			}
		}
	}
	if small > fs.size/smallShare || main == 0 {
		return smallQueue
	}
	return mainQueue
}

// queueFor returns the queue that an absent page is to join.
func (fs *frames) queueFor(w wanted, s slot) queue {
	const secondChance = 16 // one in so many of the expected pages that went unused is expected again
	switch how := w.file.outlook.likelihoodOf(w.page); {
	case how < Possible && (s.state() != ghost || (fs.entered+w.page)%secondChance == 0):
		return certainQueue + queue(how)
	case fs.remembers(s):
		return mainQueue
	}
	return smallQueue
}

// remembers reports whether a slot is the ghost of a page that left the small queue lately.
func (fs *frames) remembers(s slot) bool {
	return s.state() == ghost && int(fs.dropped-s.stamp()) < fs.size
}

// Resize sets the most bytes that the cache may hold, up to those that it was made with, and gives back the frames beyond
// that. One that is being filled stays until a later call, and holds up no other.
func (c *Cache) Resize(bytes int64) {
	const step = hugePageBytes / PageBytes // between which the lock is free
	c.mu.Lock()
	fs := &c.frames
	fs.limit = int(min(max(bytes, PageBytes), int64(len(c.arena))) / PageBytes)
	fs.size = min(fs.size, fs.limit)
	for end := len(fs.all); end > fs.limit; end = min((end-1)/step*step, len(fs.all)) {
		c.giveBackLocked(max((end-1)/step*step, fs.limit), end)
		c.mu.Unlock()
		c.mu.Lock()
	}
	c.mu.Unlock()
}

// giveBackLocked wipes the frames in [from, end) that are not being filled, and frees their memory.
func (c *Cache) giveBackLocked(from, end int) {
	fs, run := &c.frames, from
	for i := from; i < end; i++ {
		switch n := uint32(i); fs.all[n].queue {
		case noQueue:
			giveBack(c.arena, run*PageBytes, i*PageBytes)
			run = i + 1
		case smallQueue, mainQueue, certainQueue, likelyQueue:
			c.slotOf(n).Store(uint64(absent))
			clear(c.frame(n))
			fallthrough
		case freeQueue:
			fs.remove(n)
			fs.all[n].queue = givenBack
		case givenBack:
		}
	}
	giveBack(c.arena, run*PageBytes, end*PageBytes)
	for len(fs.all) > from && fs.all[len(fs.all)-1].queue == givenBack {
		fs.all = fs.all[:len(fs.all)-1]
	}
}
