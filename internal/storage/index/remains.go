package index

import (
	"fmt"
	"sync"
	"unique"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
)

// No record can be read without three things: the footer, the checksums and the phrase book. Wherever a file repeats
// them, one run of bad pages can take every copy and spare most of the records. So a store keeps them once more, in a
// file apart. With that, damage of any extent costs only the records that lie on it.

// Essentials returns what Remains needs to read the records of a file, however much else of it is damaged.
//
//	| length | footer | length | page checksums | length | phrase book |
func (s *Segment) Essentials() (_ []byte, err error) {
	defer guard(&err, trapFaults())
	footer, err := s.layout.footer()
	sums := s.body.sums[:4*pageCount(s.layout.Body)]
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, footer), sums), []byte(s.sharedBook())), err
}

// essentials is the decoded result of Essentials.
type essentials struct {
	layout
	sums, book []byte
}

func readEssentials(encoded []byte) (e essentials, ok bool) {
	r := wire.NewReader(encoded)
	footer := r.Bytes()
	e.sums, e.book = r.Bytes(), r.Bytes()
	l, _, err := readFooterAt(footer, len(footer))
	e.layout = l
	return e, err == nil && r.Done() == nil && uint64(len(e.sums)) == 4*pageCount(l.Body) && xxh3.Hash(e.book) == l.BookInfo.Hash
}

// With returns a segment of the same file that is fit only for Unreadable and Mend, and spares no effort to read it.
// Encoded is its Essentials. They may be missing, or another's.
func (s *Segment) With(encoded []byte) *Segment {
	helped := &Segment{layout: s.layout, body: s.body}
	helped.body.cached = nil
	helped.heldBook.Store(s.heldBook.Load())
	if e, ok := readEssentials(encoded); ok && e.Body == s.layout.Body && e.recordsHead == s.layout.recordsHead {
		helped.use(e)
	} else if s.body.rebuiltSums != nil {
		helped.body.rebuiltSums = sync.OnceValue(s.workOutSums)
	}
	return helped
}

func (s *Segment) use(e essentials) {
	s.body.sums = e.sums
	s.heldBook.Store(new(unique.Make(string(e.book))))
}

// BorrowBook has s read its records with another segment's phrase book, if that is the same one and is sound.
func (s *Segment) BorrowBook(from *Segment) {
	if s.layout.BookInfo == from.layout.BookInfo && from.coder() != nil {
		s.heldBook.Store(from.heldBook.Load())
	}
}

// Remains opens what is left of a damaged file that had size bytes. The result is fit only for Unreadable and Mend.
// Encoded is the file's Essentials, or nil.
func Remains(m vfs.Mapping, size int64, encoded []byte) (_ *Segment, err error) {
	defer guard(&err, trapFaults())
	data := m.Bytes()
	e, helped := readEssentials(encoded)
	helped = helped && e.fits(int(size)) && uint64(size)-e.footerAt() <= 2*maxFooterBytes
	own, _, err := readFooter(data)
	switch {
	case err == nil && int64(len(data)) == size:
		return newSegment(m, data, own).With(encoded), nil
	case !helped:
		return withoutFooter(m)
	case e.footerAt() <= uint64(len(data)):
		return newSegment(m, data, e.layout).With(encoded), nil
	}
	if e.Body > uint64(len(data)) {
		e.Body = uint64(len(data)) &^ (pageBytes - 1)
	}
	s := &Segment{layout: e.layout, body: mappedBody(m, data[:e.Body:e.Body], nil)}
	s.body.cutShort = true
	s.use(e)
	return s, nil
}

// withoutFooter works out where the records of a file are from its checksums, which begin with that of its first page,
// and from the pages that pass those.
func withoutFooter(m vfs.Mapping) (*Segment, error) {
	data := m.Bytes()
	from, tail := readTail(data, len(data)/tailShare+tailBesides)
	first := make([]byte, min(len(data), pageBytes))
	copyMapped(first, data)
	sum := checksum(first)
	for end := len(data) - 4; end >= max(from, 1); end-- {
		if end < len(first) {
			sum = checksum(first[:end])
		}
		if le.Uint32(tail[end-from:]) != sum {
			continue
		}
		for _, find := range []func(*Segment) bool{(*Segment).findRecordsByHeads, (*Segment).findRecords} {
			if s := (&Segment{layout: layout{Body: uint64(end)}, body: mappedBody(m, data[:end:end], data[end:])}); find(s) {
				return s, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: nothing that is left says where its records are", ErrCorrupt)
}

// findRecords fills in the head of the records section, from the offsets of the groups. Those follow the zero that ends
// the last group (rows.go), and the parts after them have sizes that depend only on the number of docs.
func (s *Segment) findRecords() (found bool) {
	r, l := s.scanner(), &s.layout
	for at := uint64(4); at+8 <= l.Body && !found; at = (at/pageBytes + 1) * pageBytes {
		unlessDamaged(func() {
			for ; at+8 <= l.Body && !found; at++ {
				found = r.pages.uint32(at-4) == 0 && r.groupsEndAt(at) && r.idsLeadToDocs()
			}
		})
	}
	if found {
		l.BookInfo.Hash = xxh3.Hash(s.sharedBook())
	}
	return found
}

// groupsEndAt reports whether an offset has those of groups that end there, and if so sets the layout by them.
func (s *reader) groupsEndAt(end uint64) bool {
	const whole = groupDocs*entryBytes + 4
	l, groups, last := &s.layout, uint64(0), uint64(0)
	for ; groups == 0 || end-last > whole; groups++ {
		if end+8*groups+8 > l.Body || groups == MaxDocs/groupDocs {
			return false
		}
		next := s.pages.uint64(end + 8*groups)
		if next <= last || next >= end-4 {
			return false
		}
		last = next
	}
	first := s.pages.uint64(end)
	if (end-4-last)%entryBytes != 0 || uint64(s.pages.uint32(first)) > first {
		return false
	}
	l.Docs = uint32((groups-1)*groupDocs + (end-4-last)/entryBytes)
	l.Book, l.Groups = extent{0, first - uint64(s.pages.uint32(first))}, extent{end, 8 * groups}
	shape, tree := levelsOver(l.Docs), (end+8*groups+cacheLine-1)&^(cacheLine-1)
	l.IDs = extent{tree + uint64(shape.start[shape.top]+1)*envelopeBytes + uint64(leaves(l.Docs))*tickBytes, tableLen(int(l.Docs))}
	return l.IDs.At+l.IDs.Len <= l.Body
}

// idsLeadToDocs reports whether the id table, which does not depend on the groups, agrees with the layout about its two ends.
func (s *reader) idsLeadToDocs() (agrees bool) {
	var misread error
	defer guard(&misread, trapFaults())
	for _, doc := range []uint32{0, s.layout.Docs - 1} {
		if found, ok := s.findID(NewKey(string([]byte(s.id(doc))))); !ok || found != doc {
			return false
		}
	}
	return true
}
