package shelver

import (
	"slices"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// sketchRoom returns how many bytes of sketches a head keeps. Segments beyond that are judged by their bounds alone.
var sketchRoom = sync.OnceValue(func() int64 { return memory.Physical() / 8 })

// unsketched returns the segments whose sketches this machine has yet to fetch.
func (p *plan) unsketched() (segments []layout.Segment) {
	room := sketchRoom()
	for _, seg := range p.Segments {
		if k := seg.Sketch.Load(); k == nil {
			segments = append(segments, seg)
		} else if room -= int64(k.Size()); room <= 0 {
			return nil
		}
	}
	return segments
}

// sketch fetches sketches, one at a time from each shelf. Both machines of the archive do so, after each start.
func (p *plan) sketch() {
	segments := p.unsketched()
	// Each round begins elsewhere, so that a segment which always fails holds up no other.
	first := int(p.now/roundEvery) % max(len(segments), 1)
	for _, seg := range slices.Concat(segments[first:], segments[:first]) {
		confirmed := p.confirmed(seg)
		if len(confirmed) == 0 || p.now < p.seen[confirmed[0]].sketchAt {
			continue
		}
		w, from := p.seen[confirmed[0]], &p.Shelves[confirmed[0]]
		w.sketchAt, p.due = never, append(p.due, func() { p.fetchSketch(seg.File, from, w) })
	}
}

func (s *Shelver) fetchSketch(file *layout.File, from *layout.Shelf, w *watch) {
	began := s.cfg.Host.Now()
	payload, err := shelf.Do(s.cfg.Host, from, &shelf.Request{Op: shelf.OpSketch, Digest: file.Digest}, func() bool { return s.closed.Load() || s.isDown(from) })
	var k *index.Sketch
	if err == nil {
		k, err = index.ParseSketch(payload)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := s.cfg.Host.Now(); err != nil {
		if w.sketchAt = now + firstRetry; !passing(err) {
			w.sketchAt = now + 10*max(now-began, firstRetry)
			s.cfg.Log.Warn("cannot get the sketch of a segment, so searches call its shelf more often", "error", err)
		}
		return
	}
	file.Sketch.Store(k)
	w.sketchAt = 0
	s.wake.Notify()
}
