package index

import (
	"sync"

	"tidewater/internal/model/geo"
)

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

// wary returns a reader of the mapping, for a few bytes that no search waits for.
func (s *Segment) wary() *reader {
	return &reader{Segment: s, pages: pages{pagefile: &s.body, windows: new(windows), mapped: s.body.bytes}}
}

// scanner is like wary, for reading much of the segment in order.
func (s *Segment) scanner() *reader {
	r := s.wary()
	r.pages.mapped = s.body.inOrder()
	return r
}

func (s *Segment) open(r *reading) contents { return r.of(s) }

// reading is the readers of one search or look-up, and the windows that they share.
type reading struct {
	readers []*reader
	n       int // in use
	windows windows
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// beginReading starts a reading, which the caller must end.
func beginReading() *reading { return readings.Get().(*reading) }

// until has the reading's waits for the disk end with ErrStopped once stop, which may be nil, says so.
func (r *reading) until(stop func() bool) *reading {
	r.windows.cache.Stop = stop
	return r
}

func (r *reading) of(s *Segment) *reader {
	if r.n == len(r.readers) {
		r.readers = append(r.readers, new(reader))
	}
	next := r.readers[r.n]
	r.n++
	next.Segment, next.pages = s, pages{pagefile: &s.body, windows: &r.windows, mapped: s.body.bytes, searches: s.body.cached != nil}
	return next
}

func (r *reading) end() {
	for _, s := range r.readers[:r.n] {
		*s = reader{shape: s.shape, facts: facts{coordinates: s.facts.coordinates, padded: s.facts.padded}}
	}
	r.n = 0
	r.windows.empty()
	readings.Put(r)
}
