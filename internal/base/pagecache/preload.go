package pagecache

import (
	"slices"
	"time"
)

// A cache that starts empty takes tens of thousands of searches to fill, a few pages at a time. Even then most pages are
// used too seldom for their uses to tell which are worth their frames. So a file says which of its parts searches are likely
// to need, and those are read in large requests. The certain and the likely ones may displace other pages, within their quota
// (frames.go), and the rest take only frames that are spare. That need not wait for searches: a large file that the kernel
// does not hold is read in while the process is idle, if memory is plentiful.

// Likelihood is how likely searches are to need a part of a file.
type Likelihood uint8

// The likelihoods, in the order of reading. A page that is only Possible is the first to go if nobody uses it.
const (
	Certain Likelihood = iota
	Likely
	Possible
	likelihoods
)

// Part is the bytes of a file from At to End.
type Part struct{ At, End uint64 }

// Forecast is the parts of a file that have each likelihood.
type Forecast [likelihoods][]Part

// Expect gives the file a function that makes its forecast. That is called before its first preload, and may read the file.
func (f *File) Expect(forecast func() Forecast) {
	if !f.InPlace() {
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		if f.outlook.forecast = forecast; len(f.bytes) >= largeFile {
			f.cache.wakeLocked()
		}
	}
}

// outlook is what is expected of a file. The cache's lock guards it.
type outlook struct {
	forecast    func() Forecast // until it is called
	unread      Forecast
	likelihoods []Likelihood // of each page, once there is a forecast
}

func newOutlook(forecast Forecast, pages int) outlook {
	o := outlook{unread: forecast, likelihoods: slices.Repeat([]Likelihood{Possible}, pages)}
	for how := range Possible {
		for _, p := range forecast[how] {
			for page := p.At / PageBytes; page < min(pageCount(p.End), uint64(pages)); page++ {
				o.likelihoods[page] = min(o.likelihoods[page], how)
			}
		}
	}
	return o
}

func (o *outlook) likelihoodOf(page uint32) Likelihood {
	if o.likelihoods == nil {
		return Possible
	}
	return o.likelihoods[page]
}

// While searches are behind, the preload starts a batch once in preloadStep, and has up to preloadDepth under way. It is what
// ends their trouble, and a disk that has run out of operations has bytes to spare. Six processes then read 100 MB a second.
const preloadStep, preloadDepth = 60 * time.Millisecond, 4

// largeFile is the size from which a file is read in before searches need the disk. They soon read a smaller one themselves.
const largeFile = 16 << 20

// appetite is what a preload takes: the likelihoods before upTo, and if it is idle, only of files that seem to be on the disk.
type appetite struct {
	upTo Likelihood
	idle bool
}

func (c *Cache) appetite() appetite {
	switch {
	case !c.Cold() || c.quiet.Load():
		return appetite{Likelihood(c.idleUpTo.Load()), true}
	case c.Behind() || c.disk.strain.level.Load() > 0:
		return appetite{upTo: Possible}
	}
	return appetite{upTo: likelihoods}
}

// takes is called under the cache's lock, which a file that is being closed has yet to get.
func (a appetite) takes(f *File) bool {
	if f.closed.Load() || a.upTo == 0 || a.idle && len(f.bytes) < largeFile {
		return false
	}
	const samples = 4
	for i := 0; i < samples && a.idle && !f.evicted; i++ {
		f.evicted = f.disk.Resident(uint64(len(f.bytes)/(2*samples)*(2*i+1)), 1) == nil
	}
	return f.evicted || !a.idle
}

// Preload reads expected pages, for as long as it has appetite and there is room. While searches keep up it has one batch
// under way, so they wait behind no more than that.
func (c *Cache) Preload() {
	if c.preloading.Swap(true) {
		return
	}
	defer c.preloading.Store(false)
	var r Reader
	var sent []*batch
	for {
		a := c.appetite()
		if c.forecastOne(a) {
			continue
		}
		f := c.wantExpected(&r, a)
		if f == nil {
			break
		}
		b, _ := c.claim(r.wanted)
		if r.Reset(); b != nil {
			b.start()
		}
		if f.disk.Release(); b == nil {
			continue
		}
		step := time.After(preloadStep)
		select {
		case <-step:
		case <-b.done:
			if c.Behind() {
				<-step
			}
		}
		if sent = slices.DeleteFunc(append(sent, b), (*batch).ended); len(sent) == preloadDepth {
			<-sent[0].done
		}
	}
	for _, b := range sent {
		<-b.done
	}
}

// forecastOne makes the forecast of some file, and reports whether any lacked its own.
func (c *Cache) forecastOne(a appetite) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if forecast := f.outlook.forecast; forecast != nil && a.takes(f) {
			f.disk.Retain()
			c.mu.Unlock()
			o := newOutlook(forecast(), len(f.slots))
			f.disk.Release()
			if c.mu.Lock(); !f.closed.Load() {
				f.outlook = o
			}
			return true
		}
	}
	return false
}

// wantExpected has a reader want a batch's worth of the likeliest parts of some file, if there is room. The caller releases the file.
func (c *Cache) wantExpected(r *Reader, a appetite) *File {
	const mostParts = batchRequests / 4
	c.mu.Lock()
	defer c.mu.Unlock()
	if fs := &c.frames; fs.limit-fs.size+fs.ends[freeQueue].len < 2*batchPages {
		if a.upTo = min(a.upTo, Possible); fs.quotaLeft() < batchPages {
			return nil
		}
	}
	for how := range a.upTo {
		for _, f := range c.files {
			parts := &f.outlook.unread[how]
			if len(*parts) == 0 || !a.takes(f) {
				continue
			}
			for n, room := 0, uint64(batchPages); n < mostParts && room > 0 && len(*parts) > 0; n++ {
				p := &(*parts)[0]
				end := min(p.End, (p.At/PageBytes+room)*PageBytes)
				r.Want(f, p.At, end-p.At)
				if room, p.At = room-(pageCount(end)-p.At/PageBytes), end; end == p.End {
					*parts = (*parts)[1:]
				}
			}
			f.disk.Retain()
			return f
		}
	}
	return nil
}
