package index

import (
	"errors"
	"slices"
	"sync"

	"tidewater/internal/model/geo"
	"tidewater/internal/storage/vfs"
)

// A page that has passed its check can still go bad: someone writes the file, or the kernel drops the page and reads it
// again from a failing disk. The mapping's stamp is a number that changes when that may have happened;
// vfs.Mapping.Stamp says which cases it misses.
//
// A scan uses each page once, and checks every one. That would be too slow for a search. So a search relies on checks
// made under the last known stamp, and notes the pages for which it does. If the stamp has changed by its end, it
// checks those pages before it returns a result.

// reader reads a segment for one goroutine, which runs under guard.
type reader struct {
	*Segment
	pages   pages
	phrases book    // once it has read a body
	sieves  []sieve // once it has used one
	// Of the last body read.
	shape geo.Shape
	facts facts
	text  []byte // if it was parsed
}

// wary returns a reader that relies on no earlier check.
func (s *Segment) wary() *reader {
	return &reader{Segment: s, pages: pages{body: s.body, wary: true}}
}

// scanner is like wary, for reading much of the segment in order.
func (s *Segment) scanner() *reader {
	r := s.wary()
	r.pages.bytes = s.mapping.Bytes()[:s.layout.Body:s.layout.Body]
	return r
}

func (s *Segment) open(r *reading) contents { return r.of(s) }

// confirm checks the pages that the reader relied on, if the stamp has changed or suspect is set. It also updates
// Segment.cold. readers is how many readers the search has.
func (s *reader) confirm(now *vfs.Moment, readers int, suspect bool) (err error) {
	if !s.pages.begun {
		return nil
	}
	stamp := s.mapping.Stamp(now)
	// Fetching ahead costs a system call in each segment. So it is turned on only if the stamp has moved by more than
	// half the number of segments, and not for one page read among hundreds of them.
	if cold := stamp-s.pages.since > uint64(readers/2); cold != s.cold.Load() {
		s.cold.Store(cold)
	}
	if stamp == s.pages.since && !suspect {
		return nil
	}
	defer guard(&err, trapFaults())
	s.stamp.Store(stamp)
	slices.Sort(s.pages.relied)
	for _, page := range slices.Compact(s.pages.relied) {
		if !s.body.check(page) {
			panic(badPage(page))
		}
		s.body.trust(page, stamp)
	}
	return nil
}

// reading is the readers of one search or look-up. What they give counts only if end finds no error.
type reading struct {
	readers []*reader
	n       int // in use
	now     vfs.Moment
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// beginReading starts a reading. The caller must defer its end and then defer guard, so that end sees guard's error.
func beginReading() *reading { return readings.Get().(*reading) }

func (r *reading) of(s *Segment) *reader {
	if r.n == len(r.readers) {
		r.readers = append(r.readers, new(reader))
	}
	next := r.readers[r.n]
	r.n++
	next.Segment, next.pages.since, next.pages.body = s, s.stamp.Load(), s.body
	if s.cold.Load() {
		next.pages.disk = s.mapping
	}
	return next
}

func (r *reading) end(err *error) {
	suspect := errors.Is(*err, ErrInternal) // a page that went bad unnoticed looks like a bug
	for _, s := range r.readers[:r.n] {
		if damaged := s.confirm(&r.now, r.n, suspect); damaged != nil {
			s.forget()
			*err = damaged
		}
		*s = reader{pages: pages{relied: s.pages.relied[:0]}, shape: s.shape, facts: facts{coordinates: s.facts.coordinates}}
	}
	r.n, r.now = 0, vfs.Moment{}
	readings.Put(r)
}

// forget drops the segment's caches and page checks. A search has used a damaged page, so they may be wrong.
func (s *Segment) forget() {
	s.Distrust(0, 1)
	s.allSieves.Store(nil)
	s.plain.forget()
	s.groupTallies.forget()
	s.memos.mu.Lock()
	clear(s.memos.all[:])
	s.memos.mu.Unlock()
	s.tallies.mu.Lock()
	clear(s.tallies.all)
	s.tallies.mu.Unlock()
}
