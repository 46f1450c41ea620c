package store

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/model/query"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/index"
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
	// parts hold each live id once. The last is the buffer that takes writes.
	parts    []index.Part
	origins  []origin // by part
	shelf    *shelf   // nil in a draft, until it is published
	wasteful bool     // some segment is due to be rewritten for its deletions
	err      error    // set in the snapshot of a closed store
	refs     atomic.Int32
}

// origin says where a part comes from.
type origin struct {
	segment *segment // nil for a buffer
	newest  uint64   // no record in the part was written later; not set in the open buffer
	// A buffer takes the batches that follow after, and once it is frozen none later than until.
	after, until uint64
}

// Snapshot returns the current state, which the caller releases.
func (s *Store) Snapshot() *Snapshot {
	for {
		snap := s.current.Load()
		if n := snap.refs.Load(); n > 0 && snap.refs.CompareAndSwap(n, n+1) {
			return snap
		}
	}
}

// Release ends the use of the snapshot.
func (snap *Snapshot) Release() {
	if snap.refs.Add(-1) == 0 {
		snap.shelf.release()
	}
}

func (snap *Snapshot) eachSegment(do func(*segment)) {
	for _, o := range snap.origins {
		if o.segment != nil {
			do(o.segment)
		}
	}
}

// draft returns a copy of the current snapshot to change and publish, under the turn.
func (s *Store) draft() *Snapshot {
	next := s.revision()
	next.origins, next.shelf = slices.Clone(next.origins), nil
	return next
}

// revision is a draft in which only records are added to the buffer or deleted.
func (s *Store) revision() *Snapshot {
	cur := s.current.Load()
	return &Snapshot{
		archive: cur.archive, seq: cur.seq, flushed: cur.flushed, removed: cur.removed, rewritten: cur.rewritten, era: cur.era, purges: cur.purges,
		runs: cur.runs, parts: slices.Clone(cur.parts), origins: cur.origins, shelf: cur.shelf, wasteful: cur.wasteful,
	}
}

func (s *Store) publish(next *Snapshot) {
	if next.shelf == nil {
		next.shelf, next.wasteful = newShelf(next, s.limits), slices.ContainsFunc(next.parts, wasteful)
	}
	next.shelf.refs.Add(1)
	next.refs.Store(1)
	if old := s.current.Swap(next); old != nil {
		old.Release()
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
	if snap.shelf != nil {
		if at, ok := snap.shelf.places[source]; ok {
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
func (snap *Snapshot) firstBuffer() int { return len(snap.shelf.segments) }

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
func (snap *Snapshot) Records() (n int64) {
	for _, part := range snap.parts {
		n += int64(live(part))
	}
	return n
}

// Search sets r to one page of matches, overwriting its earlier hits, ids and bodies.
// It gives up with ErrStopped once stop, which may be nil, says so.
func (snap *Snapshot) Search(r *Result, q *query.Query, p query.Page, f Fetch, stop func() bool) error {
	if snap.err != nil {
		return snap.err
	}
	return r.Search(snap.parts, snap.archive, q, p, f, stop)
}

// Get returns the stored JSON of a record.
func (snap *Snapshot) Get(id string) (body []byte, ok bool, err error) {
	at, err := snap.find(id)
	if !at.live {
		return nil, false, err
	}
	body, err = snap.parts[at.part].Source.AppendBody(nil, at.doc)
	return body, err == nil, err
}

// WordStats returns what ranking needs: how many live records there are, their length in words, and how many hold each
// of some words. It gives up with ErrStopped once stop says so.
func (snap *Snapshot) WordStats(words []string, stop func() bool) (records, totalWords int64, docFreq []int64, err error) {
	docFreq = make([]int64, len(words))
	for _, part := range snap.parts {
		n, err := part.Words()
		records, totalWords = records+int64(live(part)), totalWords+n
		for i := 0; i < len(words) && err == nil; i++ {
			if part.Deleted.Len() > 0 && stop() { // without deleted records a word takes one look
				return 0, 0, nil, ErrStopped
			}
			n, err = part.DocFreq(words[i])
			docFreq[i] += n
		}
		if err != nil {
			return 0, 0, nil, err
		}
	}
	return records, totalWords, docFreq, snap.err
}
