package pagecache

import (
	"slices"
	"time"
)

// A cache that starts empty takes tens of thousands of searches to fill, a few pages at a time. Even then most pages are
// used too seldom for their uses to tell which are worth their frames. So a file says which of its parts searches are likely
// to need. While they need the disk and there are frames to spare, those are read in large requests, and displace nothing.
// The likelier ones are also kept longer than other pages, if all of them fit.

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

// Expect gives the file a function that makes its forecast. That is called once searches need the disk, and may read the file.
func (f *File) Expect(forecast func() Forecast) {
	if !f.InPlace() {
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		f.outlook.forecast = forecast
	}
}

// outlook is what is expected of a file. The cache's lock guards it.
type outlook struct {
	forecast func() Forecast // until it is called
	unread   Forecast
	// likelihoods has one for each page, once there is a forecast, and pages counts those that are more than Possible.
	likelihoods []Likelihood
	pages       [Possible]int
}

func newOutlook(forecast Forecast, pages int) outlook {
	o := outlook{unread: forecast, likelihoods: make([]Likelihood, pages)}
	for i := range o.likelihoods {
		o.likelihoods[i] = Possible
	}
	for how := range Possible {
		for _, p := range forecast[how] {
			for page := p.At / PageBytes; page < min(pageCount(p.End), uint64(pages)); page++ {
				if o.likelihoods[page] == Possible {
					o.likelihoods[page] = how
					o.pages[how]++
				}
			}
		}
	}
	return o
}

func (c *Cache) setOutlookLocked(f *File, o outlook) {
	for how := range Possible {
		c.expected[how] += o.pages[how] - f.outlook.pages[how]
	}
	f.outlook = o
}

// favoursLocked reports whether a frame's page is to be kept longer than its uses warrant.
func (c *Cache) favoursLocked(n uint32) bool {
	frame := &c.frames.all[n]
	all, pages := c.files[frame.file].outlook.likelihoods, 0
	if all == nil || all[frame.page] == Possible {
		return false
	}
	for _, more := range c.expected[:all[frame.page]+1] {
		pages += more
	}
	return pages <= c.frames.limit/4*3
}

// While searches are behind, the preload starts a batch once in preloadStep, and has up to preloadDepth under way. It is what
// ends their trouble, and a disk that has run out of operations has bytes to spare. Six processes then read 100 MB a second.
const preloadStep, preloadDepth = 60 * time.Millisecond, 4

// Preload reads expected pages, for as long as searches need the disk and there is room. While they keep up it has one batch
// under way, so they wait behind no more than that. Otherwise it leaves what is only Possible for later.
func (c *Cache) Preload() {
	if c.preloading.Swap(true) {
		return
	}
	defer c.preloading.Store(false)
	var r Reader
	var sent []*batch
	for c.Cold() {
		if c.forecastOne() {
			continue
		}
		f := c.wantExpected(&r)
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
func (c *Cache) forecastOne() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if forecast := f.outlook.forecast; forecast != nil && !f.closed.Load() {
			f.disk.Retain() // a file that is being closed has yet to get the lock
			c.mu.Unlock()
			o := newOutlook(forecast(), len(f.slots))
			f.disk.Release()
			if c.mu.Lock(); !f.closed.Load() {
				c.setOutlookLocked(f, o)
			}
			return true
		}
	}
	return false
}

// wantExpected has a reader want a batch's worth of the likeliest parts of some file, if there is room. The caller releases the file.
func (c *Cache) wantExpected(r *Reader) *File {
	const mostParts = batchRequests / 4
	behind := c.Behind() || c.disk.strain.level.Load() > 0
	c.mu.Lock()
	defer c.mu.Unlock()
	if fs := &c.frames; fs.limit-fs.size+fs.ends[freeQueue].len < 2*batchPages {
		return nil
	}
	for how := range likelihoods {
		if how == Possible && behind {
			break
		}
		for _, f := range c.files {
			parts := &f.outlook.unread[how]
			if len(*parts) == 0 || f.closed.Load() {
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
