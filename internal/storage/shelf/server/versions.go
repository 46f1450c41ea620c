package server

import (
	"slices"
	"sync"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// keptVersions is how many bitmaps a segment keeps. Requests that were sent at about one time may name different ones.
const keptVersions = 16

// versions is what a shelf has been told of one segment's deletions. It is safe for concurrent use.
type versions struct {
	mu      sync.Mutex
	known   layout.Deletions
	bitmaps []index.Bitmap // of the last few lengths that known has had
}

// at returns exactly the version that a request names, and reports false if the shelf cannot tell what that is.
func (v *versions) at(p *shelf.Part) (index.Bitmap, bool) {
	if p.Deleted == 0 {
		return index.Bitmap{}, true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.agrees(p) {
		if len(p.Last) < p.Deleted || layout.SumOf(p.Last) != p.Sum {
			return index.Bitmap{}, false
		}
		v.known, v.bitmaps = layout.Deletions{}, nil // they were of another history
	}
	if fresh := p.Deleted - len(v.known.Docs); fresh > 0 {
		docs := p.Last[len(p.Last)-fresh:]
		v.known, v.bitmaps = v.known.With(docs), append(v.bitmaps, v.latest(p.Deleted).With(docs...))
		v.bitmaps = slices.Delete(v.bitmaps, 0, max(len(v.bitmaps)-keptVersions, 0))
	}
	b := v.latest(p.Deleted)
	return b.With(v.known.Docs[b.Len():p.Deleted]...), true
}

// agrees reports whether what is known, cut short or continued by p.Last, has p's count and sum.
func (v *versions) agrees(p *shelf.Part) bool {
	fresh := p.Deleted - len(v.known.Docs)
	if fresh <= 0 {
		return v.known.Sum-layout.SumOf(v.known.Docs[p.Deleted:]) == p.Sum
	}
	return fresh <= len(p.Last) && v.known.Sum+layout.SumOf(p.Last[len(p.Last)-fresh:]) == p.Sum
}

// latest returns the last bitmap with at most so many docs.
func (v *versions) latest(docs int) index.Bitmap {
	for _, b := range slices.Backward(v.bitmaps) {
		if b.Len() <= docs {
			return b
		}
	}
	return index.Bitmap{}
}
