package pagecache

import "time"

// A cache that starts empty takes tens of thousands of searches to fill, a few pages at a time. So while searches need
// the disk and there are frames to spare, it reads in the parts of files that they are likely to need, in large requests.
// Such pages displace none, and are the first to go if nobody uses them.

// Likelihood is how likely searches are to need a part of a file.
type Likelihood int

// The likelihoods, in the order of reading.
const (
	Certain Likelihood = iota
	Likely
	Possible
	likelihoods
)

// part is the bytes in [at, end) of a file.
type part struct{ at, end uint64 }

// Expect says how likely some bytes are to be needed.
func (f *File) Expect(how Likelihood, at, n uint64) {
	if !f.InPlace() && n > 0 {
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		f.expected[how] = append(f.expected[how], part{at, at + n})
	}
}

// preload reads expected pages for up to a time. It has one batch under way, so a search waits behind no more than that.
func (c *Cache) preload(most time.Duration) {
	start := time.Now()
	r := Reader{Stop: func() bool { return time.Since(start) >= most }}
	defer r.Reset()
	for c.Cold() && !r.Stop() && !c.Behind() {
		f, p := c.nextExpected()
		if f == nil {
			return
		}
		var b *batch
		if f.disk.Resident(p.at, p.end-p.at) == nil { // otherwise a miss costs little
			r.Want(f, p.at, p.end-p.at)
		}
		if len(r.wanted) > 0 {
			if b, r.wanted = c.claim(r.wanted), r.wanted[:0]; b != nil {
				b.start()
			}
		}
		if f.disk.Release(); b != nil {
			_ = r.wait(b) // memory must be looked at even if the disk hangs
		}
	}
}

// nextExpected takes a batch's worth of the likeliest part, if there is room for it. The caller releases the file.
func (c *Cache) nextExpected() (*File, part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if fs := &c.frames; fs.limit-fs.size+fs.ends[freeQueue].len < 2*batchPages {
		return nil, part{}
	}
	for how := range likelihoods {
		for _, f := range c.files {
			if len(f.expected[how]) == 0 || f.closed.Load() {
				continue
			}
			rest := &f.expected[how][0]
			next := part{rest.at, min(rest.end, rest.at&^(PageBytes-1)+batchPages*PageBytes)}
			if rest.at = next.end; rest.at == rest.end {
				f.expected[how] = f.expected[how][1:]
			}
			f.disk.Retain() // a file that is being closed has yet to get the lock
			return f, next
		}
	}
	return nil, part{}
}
