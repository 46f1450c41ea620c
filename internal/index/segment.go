package index

import (
	"sync/atomic"

	"tidewater/internal/record"
	"tidewater/internal/vfs"
)

// Segment is an immutable index over mapped bytes. Its heap is a bit for each
// 4 KiB of the file, a byte for every seven docs, its memos and its tallies.
type Segment struct {
	root        envelope
	mapping     vfs.Mapping
	cold        atomic.Bool // the stamp changed during the last reading, or since the one before
	body        body
	stamp       atomic.Uint64 // of the mapping, before any of the checks that body has noted
	layout      layout
	staleTerms  bool // see stale.go
	plain       plainDocs
	levels      levels
	sieves      []sieve
	bookChecked atomic.Bool           // spares a search the bits of its many pages
	lent        atomic.Pointer[coder] // once a new segment has borrowed the book
	memos       memos
	tallies     tallies
}

// Open reads a segment's footer. The segment refers to m from then on.
// A file that only a later version can read is vfs.ErrNewerFormat.
func Open(m vfs.Mapping) (_ *Segment, err error) {
	defer guard(&err, trapFaults())
	data, err := m.Scattered()
	if err != nil {
		return nil, err
	}
	l, rest, err := readFooter(data)
	if err != nil {
		return nil, err
	}
	s := &Segment{layout: l, levels: levelsOver(l.Docs), mapping: m}
	s.stamp.Store(m.Stamp(new(vfs.Moment)))
	s.body, s.staleTerms = newBody(rest[:l.Body:l.Body], rest[l.Body:]), !s.hasTerms()
	s.body.parity = rest[uint64(len(rest))-l.Parity:]
	s.sieves = make([]sieve, s.levels.start[s.levels.top]>>fanBits+uint32(s.levels.top)+1)
	if l.Docs > 0 {
		s.wary().envelope(s.levels.top, 0, &s.root)
	}
	return s, nil
}

// Verify checks every page, and the parity.
func (s *Segment) Verify() (err error) {
	defer guard(&err, trapFaults())
	r := s.scanner()
	r.pages.strict = true
	r.pages.read(0, s.layout.Body)
	if checksum(s.body.parity) != s.layout.ParitySum {
		s.body.raiseAlarm()
		panic(damage("its parity fails its checksum"))
	}
	return nil
}

// Size is the length of the file.
func (s *Segment) Size() int64 { return int64(len(s.mapping.Bytes())) }

// Fullness is the share that s takes of what one segment may hold, in bytes of postings or in
// distinct terms. A merge of segments whose shares come to no more than 1 is within both limits.
func (s *Segment) Fullness() float64 {
	// The half to spare is for gaps, which widen as a merge spreads a list's docs out.
	postings := 2 * float64(s.layout.section(termsSection).Len) / float64(maxListBytes)
	return max(postings, float64(s.layout.TermKeys.Len/8)/maxTermBlocks)
}

// Len implements Source.
func (s *Segment) Len() int { return int(s.layout.Docs) }

// Words implements Source.
func (s *Segment) Words() int64 { return s.layout.Words }

func (s *Segment) meanSort() record.Time { return s.layout.MeanSort }

// DocFreq implements Source.
func (s *Segment) DocFreq(word string) (_ int64, err error) {
	r := beginReading()
	defer r.end(&err)
	defer guard(&err, trapFaults())
	return int64(r.of(s).findTerm(NewKey(word)).docs), nil
}

// Lookup implements Source.
func (s *Segment) Lookup(id Key) (doc uint32, ok bool, err error) {
	r := beginReading()
	defer r.end(&err)
	defer guard(&err, trapFaults())
	doc, ok = r.of(s).findID(id)
	return doc, ok, nil
}

// LookupAll implements Source.
func (s *Segment) LookupAll(ids []Key, yield func(i int, doc uint32)) (err error) {
	r := beginReading()
	defer r.end(&err)
	defer guard(&err, trapFaults())
	r.of(s).findIDs(ids, yield)
	return nil
}

func (s *reader) findIDs(ids []Key, yield func(i int, doc uint32)) {
	const ahead = 16
	for i := -min(ahead, len(ids)); i < len(ids); i++ {
		if next := i + min(ahead, len(ids)); next < len(ids) {
			s.pages.warmSlot(s.layout.IDs, ids[next].hash)
		}
		if i < 0 {
			continue
		}
		if doc, ok := s.findID(ids[i]); ok {
			yield(i, doc)
		}
	}
}

// AppendBody implements Source.
func (s *Segment) AppendBody(dst []byte, doc uint32) (_ []byte, err error) {
	r := beginReading()
	defer r.end(&err)
	defer guard(&err, trapFaults())
	return r.of(s).appendBody(dst, doc), nil
}

func (s *reader) appendBody(dst []byte, doc uint32) []byte {
	r := s.row(s.shape, doc)
	s.shape = r.shape
	return s.book().decode(dst, r.body, s.facts.of(r.id, r.sort, r.shape))
}

func (s *reader) book() book {
	e := s.layout.Book
	if !s.bookRead && (s.pages.wary || !s.bookChecked.Load()) {
		if s.pages.disk != nil {
			s.pages.fetch(e.At, e.Len)
		}
		whole := s.pages.read(e.At, e.Len)
		if s.pages.patches != nil {
			s.restoredBook = whole
		}
		s.bookChecked.Store(s.restoredBook == nil)
	}
	if s.bookRead = true; s.restoredBook != nil {
		return s.restoredBook
	}
	return s.pages.bytes[e.At : e.At+e.Len]
}

// Distrust has the pages of the i'th of n shares checked again at their next use.
func (s *Segment) Distrust(i, n uint64) {
	s.body.distrust(i, n)
	s.bookChecked.Store(false)
}
