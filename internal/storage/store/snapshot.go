package store

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// Result is a page of hits.
type Result = index.Result

// Hit is one match. It belongs to the snapshot that found it.
type Hit = index.Hit

// Helper lets another goroutine take part in a costly search.
type Helper = index.Helper

// Fetch says which hits get their bodies.
type Fetch = index.Fetch

// Snapshot is the archive after one batch. It never changes, and is safe for
// concurrent use until it is released.
type Snapshot struct {
	archive string
	seq     uint64
	// flushed is the sequence number up to which no write needs the log.
	flushed   uint64
	removed   uint64
	rewritten uint64 // see Rewritten
	era       int    // how many purges have begun since the store was opened
	purges    int    // and how many have ended
	runs      []entry.Run
	past      past
	senders   senders
	clock     record.Time // see hidden.go
	hidings   uint64
	// shelvesExpose is as in Store.ShelvesExpose.
	shelvesExpose uint64
	tokens        string   // as in Store.Tokens
	readers       *readers // nil in a draft, or if no doc is restricted
	// parts hold each live id once. The last is the buffer that takes writes.
	parts    []index.Part
	origins  []origin      // by part
	lineup   *lineup       // nil in a draft, until it is published
	shelved  *layout.Table // nil if the archive has never had a shelf
	shelves  *shelf.Client
	wasteful bool  // some segment is due to be rewritten for its deletions
	err      error // set in the snapshot of a closed store
	refs     atomic.Int32
}

// origin says where a part comes from.
type origin struct {
	segment *segment // nil for a buffer
	newest  uint64   // no record in the part was written later; not set in the open buffer
	// A buffer takes the batches that follow after, and once it is frozen none later than until.
	after, until uint64
	// exposing is zero, or one more than the part's deletions once the last of its records was hidden. See exposing.go.
	exposing int
	narrowed narrowed
}

// Snapshot returns the current state, which the caller releases.
func (s *Store) Snapshot() *Snapshot { return s.current.hold() }

// Release ends the use of the snapshot.
func (snap *Snapshot) Release() {
	if snap.refs.Add(-1) == 0 {
		snap.lineup.release()
	}
}

func (snap *Snapshot) eachSegment(do func(*segment)) {
	for _, o := range snap.origins {
		if o.segment != nil {
			do(o.segment)
		}
	}
}

// addSegment puts a segment into a draft, as its first part.
func (snap *Snapshot) addSegment(seg *segment, newest uint64) {
	snap.parts = slices.Insert(snap.parts, 0, index.Part{Source: seg.Segment})
	snap.origins = slices.Insert(snap.origins, 0, origin{segment: seg, newest: newest})
}

// addBuffer gives a draft a new last part.
func (snap *Snapshot) addBuffer(b *index.Buffer) {
	snap.parts = append(snap.parts, index.Part{Source: b.View()})
	snap.origins = append(snap.origins, origin{after: snap.seq})
}

// kill deletes live docs from one part of a draft.
func (snap *Snapshot) kill(part int, docs ...uint32) {
	if len(docs) == 0 {
		return
	}
	snap.parts[part].Deleted = snap.parts[part].Deleted.With(docs...)
	if seg := snap.origins[part].segment; seg != nil {
		seg.recent = append(seg.recent, docs...)
		snap.wasteful = snap.wasteful || wasteful(snap.parts[part])
	}
}

// place is where a record lies in a snapshot.
type place struct {
	part int
	doc  uint32
	live bool
}

func (snap *Snapshot) find(id string) (at place, err error) {
	err = index.FindIDs(snap.parts, []index.Key{index.NewKey(id)}, func(_, part int, doc uint32) { at = place{part, doc, true} })
	if err != nil {
		return place{}, err
	}
	return at, snap.err
}

// partOf returns the part with a source, or -1.
func (snap *Snapshot) partOf(source index.Source) int {
	first := 0
	if snap.lineup != nil {
		if at, ok := snap.lineup.places[source]; ok {
			return at
		}
		first = snap.firstBuffer()
	}
	for at := first; at < len(snap.parts); at++ {
		if snap.parts[at].Source == source {
			return at
		}
	}
	return -1
}

// firstBuffer returns the first part of a published snapshot that is no segment.
func (snap *Snapshot) firstBuffer() int { return len(snap.lineup.segments) }

func live(part index.Part) int { return part.Source.Len() - part.Deleted.Len() }

func (snap *Snapshot) openBuffer() *index.View {
	return snap.parts[len(snap.parts)-1].Source.(*index.View)
}

// frozen returns the part that is the oldest buffer closed to writes, or -1.
func (snap *Snapshot) frozen() int {
	if at := snap.firstBuffer(); at < len(snap.parts)-1 {
		return at
	}
	return -1
}

func (snap *Snapshot) bufferBytes() (sum int) {
	for _, part := range snap.parts[snap.firstBuffer():] {
		sum += part.Source.(*index.View).Bytes()
	}
	return sum
}

// Seq returns the sequence number of the last batch that the snapshot shows.
func (snap *Snapshot) Seq() uint64 { return snap.seq }

// Records returns the number of live records.
func (snap *Snapshot) Records() int64 { return snap.ownRecords() + snap.Shelved().Records }

func (snap *Snapshot) ownRecords() int64 { return liveIn(snap.parts) }

func liveIn(parts []index.Part) (n int64) {
	for _, part := range parts {
		n += int64(live(part))
	}
	return n
}

// Search sets r to one page of matches, overwriting its earlier hits, ids and bodies.
// It gives up with ErrStopped once stop, which may be nil, says so.
func (snap *Snapshot) Search(r *Result, q *query.Query, p query.Page, f Fetch, stop func() bool) error {
	return snap.For(property.Own).SearchWithin(r, q, p, f, shelf.Patience{Stop: stop})
}

// SearchWithin is Search for a caller that says how it waits for shelves.
func (v View) SearchWithin(r *Result, q *query.Query, p query.Page, f Fetch, patience shelf.Patience) error {
	snap := v.snap
	if v.err != nil {
		return v.err
	}
	own := func(p query.Page) error { return r.Search(v.parts, snap.archive, q, p, f, patience.Stop) }
	if snap.Shelved().Records == 0 {
		return own(p)
	}
	return snap.shelves.Search(r, snap.shelved, q, p, f, patience, v.parts, own)
}

// FirstBody returns the stored JSON of the first of some hits of the snapshot, which were found without their bodies.
// If that is on a shelf, about so many bytes of the others are fetched with it, and kept in them for the next calls.
func (snap *Snapshot) FirstBody(hits []Hit, bytes int) (body []byte, err error) {
	switch first := &hits[0]; {
	case first.Part >= 0:
		return snap.parts[first.Part].Source.AppendBody(nil, first.Doc)
	case first.Body == nil:
		err = snap.shelves.Fetch(snap.shelved, hits, bytes)
	}
	body, hits[0].Body = hits[0].Body, nil
	return body, err
}

// Get returns the stored JSON of a record.
func (snap *Snapshot) Get(id string) (body []byte, ok bool, err error) {
	at, err := snap.find(id)
	switch {
	case at.live:
		body, err = snap.parts[at.part].Source.AppendBody(nil, at.doc)
	case err == nil && snap.shelved != nil:
		err = snap.getShelved([]place{at}, []Op{{Kind: Delete, ID: id}}, func(_ int, stored []byte) { body = stored })
	}
	return body, body != nil && err == nil, err
}

// WordStats returns what ranking needs: how many live records there are, their length in words, and how many hold each
// of some words. It gives up with ErrStopped once stop says so.
func (snap *Snapshot) WordStats(words []string, stop func() bool) (records, totalWords int64, docFreq []int64, err error) {
	return snap.For(property.Own).WordStatsWithin(words, shelf.Patience{Stop: stop})
}

// MeanWords returns the length of the public records that are not on shelves, or zero if that cannot be read.
func (snap *Snapshot) MeanWords(stop func() bool) float64 {
	v := snap.For(property.Public)
	if v.err != nil {
		return 0
	}
	words, _, _ := index.WordStats(v.parts, nil, stop) // a search reports any damage
	return float64(words) / float64(max(liveIn(v.parts), 1))
}

// WordStatsWithin is WordStats for a caller that says how it waits for shelves.
func (v View) WordStatsWithin(words []string, patience shelf.Patience) (records, totalWords int64, docFreq []int64, err error) {
	snap := v.snap
	totalWords, docFreq, err = index.WordStats(v.parts, words, patience.Stop)
	if err == nil && snap.Shelved().Records > 0 {
		err = snap.shelves.AddWordStats(&totalWords, docFreq, snap.shelved, words, patience)
	}
	if err = cmp.Or(err, v.err); err != nil {
		return 0, 0, nil, err
	}
	return v.Records(), totalWords, docFreq, nil
}
