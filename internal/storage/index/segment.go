package index

import (
	"sync/atomic"
	"unique"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Segment is an index of up to MaxDocs records in one mapped file; footer.go has the layout. Its content never changes:
// deleted docs are listed outside it, in a Part, until a merge leaves them out. It is safe for concurrent use.
//
// What does change is caches that searches fill, on which only speed depends. Once it is searched, it takes on the heap
// a byte for every seven docs, its phrase book, its memos and its tallies.
type Segment struct {
	root         envelope
	badRoot      bool                     // the stored one cannot be read, and root rules nothing out
	foundOffsets atomic.Pointer[[]uint64] // see offsets.go
	body         pagefile
	layout       layout
	staleTags    bool                 // see stale.go
	ideographs   atomic.Pointer[bool] // see hasIdeographs
	plain        plainDocs
	levels       levels
	idFilter     idFilter
	idFilterAt   uint64
	fineTicks    extent // empty if it has none
	allSieves    atomic.Pointer[[]sieve]
	heldBook     atomic.Pointer[unique.Handle[string]] // a checked copy, which segments with the same book share
	heldTables   atomic.Pointer[tables]
	lent         atomic.Pointer[coder] // once a new segment has borrowed the book
	bounds       atomic.Pointer[Bounds]
	audiences    audiences
	memos        memos
	tallies      tallies
	groupTallies groupTallies
	dead         deadRows
}

// Open reads a segment's footer. The segment refers to m from then on.
// A file that only a later version can read is vfs.ErrNewerFormat.
func Open(m vfs.Mapping) (_ *Segment, err error) {
	defer guard(&err, trapFaults())
	data, err := m.Scattered()
	if err != nil {
		return nil, err
	}
	vfs.PageIn(data[max(len(data)-pageBytes, 0):])
	l, _, err := readFooter(data)
	if err != nil {
		return nil, err
	}
	s := newSegment(m, data, l)
	if e := l.section(idFilterSection); e.version == idFilterVersion {
		s.idFilterAt = e.At + e.Len%cacheLine
		s.idFilter = s.body.bytes[s.idFilterAt : e.At+e.Len]
	}
	if e := l.section(fineTicksSection); e.version == fineTicksVersion {
		s.fineTicks = extent{e.At + e.Len%cacheLine, e.Len - e.Len%cacheLine}
	}
	if l.Docs > 0 && !unlessDamaged(func() { s.wary().envelope(s.levels.top, 0, &s.root) }) {
		s.root, s.badRoot = widestEnvelope, true
	}
	s.body.openCached()
	s.body.cached.Expect(s.forecast)
	return s, nil
}

// newSegment returns a segment with the body that a layout describes in data, which is m's content.
func newSegment(m vfs.Mapping, data []byte, l layout) *Segment {
	s := &Segment{layout: l, levels: levelsOver(l.Docs), body: openPagefile(m, data, l)}
	s.staleTags = !s.hasTags()
	return s
}

// Verify checks every page, the parity and both footers.
func (s *Segment) Verify() (err error) {
	defer guard(&err, trapFaults())
	r := s.scanner()
	r.pages.strict = true
	for page := range uint32(pageCount(s.layout.Body)) {
		r.pages.checkedPage(page)
	}
	sound := false
	s.body.pageIn(s.body.parity, 0, s.layout.Parity)
	if unlessDamaged(func() { sound = checksum(s.body.parity) == s.layout.ParitySum }); !sound || s.layout.badFooter {
		s.body.raiseAlarm()
		panic(damage("its parity or one copy of its footer fails its checksum"))
	}
	return nil
}

// Size is the length of the file.
func (s *Segment) Size() int64 { return int64(len(s.body.whole())) }

// Fullness is the share that s takes of what one segment may hold, in bytes of postings or in
// distinct terms. A merge of segments whose shares come to no more than 1 is within both limits.
func (s *Segment) Fullness() float64 {
	// The size is doubled to allow for gaps, which widen as a merge spreads a list's docs out.
	postings := 2 * float64(s.layout.terms().Len) / float64(maxListBytes)
	return max(postings, float64(s.layout.TermKeys.Len/8)/maxTermBlocks)
}

// Len implements Source.
func (s *Segment) Len() int { return int(s.layout.Docs) }

// Words implements Source.
func (s *Segment) Words() int64 { return s.layout.Words }

func (s *Segment) usualSort() record.Time { return s.layout.UsualSort }

// DocFreq implements Source.
func (s *Segment) DocFreq(word string) (_ int64, err error) {
	r := beginReading()
	defer r.end()
	defer guard(&err, trapFaults())
	return int64(r.of(s).findTerm(NewKey(word)).docs), nil
}

// AppendBody implements Source.
func (s *Segment) AppendBody(dst []byte, doc uint32) (_ []byte, err error) {
	r := beginReading()
	defer r.end()
	defer guard(&err, trapFaults())
	return r.of(s).appendBody(dst, doc), nil
}

func (s *reader) appendBody(dst []byte, doc uint32) []byte {
	r := s.row(s.shape, doc)
	s.shape = r.shape
	f := s.facts.of(r.id, r.sort, r.shape)
	if d := s.tables().bodies; d != nil {
		if s.phrases == nil { // each symbol would otherwise wait for its own cache miss
			d.warm()
		}
		return s.book().unpack(dst, r.body, d, f)
	}
	return s.book().decode(dst, r.body, f)
}

// book returns the phrase book. It is a copy on the heap, since one body uses bytes from all over it.
func (s *reader) book() book {
	if s.phrases == nil {
		s.phrases = s.bookUntil(s.pages.cache.Stop)
	}
	return s.phrases
}

func (s *Segment) sharedBook() book { return s.bookUntil(nil) }

func (s *Segment) bookUntil(stop func() bool) book {
	held := s.heldBook.Load()
	if e := s.layout.Book; held == nil {
		read := beginReading().until(stop)
		defer read.end()
		held = new(unique.Make(wire.Lent(read.of(s).pages.read(new(window), e.At, e.Len))))
		s.heldBook.Store(held)
	}
	return wire.Borrowed(held.Value())
}
