package index

import (
	"math/bits"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/transport/wire"
)

// leafRows reads the entries and rows of one leaf, by the segment's doc numbers.
type leafRows struct {
	pages   *pages
	window  *window // for the entries
	group   uint64
	entries uint64 // the offset of the leaf's first
}

func (s *reader) rowsOf(leaf uint32) leafRows {
	doc := leaf << leafBits
	group := s.groupOffset(doc / groupDocs)
	return leafRows{&s.pages, &s.pages.entries, group, group + uint64(doc%groupDocs)*entryBytes}
}

// entriesOf returns the place of the entries from the first doc of a mask, which must not be empty, to its last.
func (l *leafRows) entriesOf(mask uint64) extent {
	first, end := uint64(bits.TrailingZeros64(mask)), uint64(bits.Len64(mask))
	return extent{l.entries + first*entryBytes, (end-first)*entryBytes + 4}
}

func (s *reader) warmEntries(leaf uint32, mask uint64) {
	rows := s.rowsOf(leaf)
	e := rows.entriesOf(mask)
	s.pages.warm(e.At, e.Len)
}

// entry includes the `back` of the next doc, which is where this one's row ends. It is valid until the next call.
func (l *leafRows) entry(doc uint32) *[entryBytes + 4]byte {
	return (*[entryBytes + 4]byte)(l.pages.read(l.window, l.entries+uint64(doc%leafDocs)*entryBytes, entryBytes+4))
}

func (l *leafRows) sort(doc uint32) record.Time { return record.Time(le.Uint64(l.entry(doc)[4:])) }
func (l *leafRows) reach(doc uint32) byte       { return l.entry(doc)[12] &^ exactBit }
func (l *leafRows) length(doc uint32) byte      { return l.entry(doc)[13] }

func (l *leafRows) locator(doc uint32) (_ locator, exact bool) { return locatorIn(l.entry(doc)[:]) }

func locatorIn(entry []byte) (_ locator, exact bool) {
	return locator(le.Uint64(entry[14:])), entry[12]&exactBit != 0
}

func (l *leafRows) extent(doc uint32) extent {
	e := l.entry(doc)
	start, end := le.Uint32(e[:]), le.Uint32(e[entryBytes:])
	return extent{l.group - uint64(start), uint64(start - end)}
}

func (l *leafRows) words(doc uint32) uint32 {
	if n := l.length(doc); n < longText {
		return uint32(n)
	}
	return l.row(doc).words
}

// head reads a row, and splits off its start. The results are valid until another row is read.
func (l *leafRows) head(doc uint32) (id, packedShape, rest []byte) {
	e := l.extent(doc)
	id, rest = field(l.pages.read(&l.pages.row, e.At, e.Len))
	packedShape, rest = field(rest)
	return id, packedShape, rest
}

// footprint returns a doc's footprint, reusing buf.
func (l *leafRows) footprint(buf geo.Shape, doc uint32) geo.Shape {
	if where, exact := l.locator(doc); exact {
		lon, lat := where.point()
		return geo.AppendPoint(buf[:0], lon, lat)
	}
	_, packed, _ := l.head(doc)
	return geo.AppendUnpacked(buf[:0], packed)
}

// row returns a doc's row without its shape.
func (l *leafRows) row(doc uint32) row {
	r := row{sort: l.sort(doc), words: uint32(l.length(doc))}
	r.id, _, r.body = l.head(doc)
	var before, after, words uint64
	if l.reach(doc) != instant {
		before, r.body = uvarint(r.body)
		after, r.body = uvarint(r.body)
	}
	r.span = record.Span{Start: r.sort - record.Time(before), End: r.sort + record.Time(after)}
	if r.words == longText {
		words, r.body = uvarint(r.body)
		r.words = uint32(words)
	}
	return r
}

// run returns the entries from the first doc of a mask, which must not be empty, to its last. A doc's starts at
// entryBytes times its place in the leaf, less skipped.
func (l *leafRows) run(mask uint64) (entries []byte, skipped int) {
	e := l.entriesOf(mask)
	return l.pages.read(l.window, e.At, e.Len), int(e.At - l.entries)
}

// sortedIn returns the docs of mask whose sort time is in span.
func (l *leafRows) sortedIn(mask uint64, span record.Span) (in uint64) {
	if mask == 0 || span.Start > span.End {
		return 0
	}
	for entries, skipped := l.run(mask); mask != 0; mask &= mask - 1 {
		sort := le.Uint64(entries[bits.TrailingZeros64(mask)*entryBytes-skipped+4:])
		// One unsigned comparison tests both ends. A branch on it would often be mispredicted.
		_, outside := bits.Sub64(uint64(span.End-span.Start), sort-uint64(span.Start), 0)
		in |= mask & -mask & (outside - 1)
	}
	return in
}

// near returns the docs of mask, which must not be empty, whose locators may meet a frame.
func (l *leafRows) near(mask uint64, f *frame) (near uint64) {
	for entries, skipped := l.run(mask); mask != 0; mask &= mask - 1 {
		near |= mask & -mask & -uint64(f.meets(locatorIn(entries[bits.TrailingZeros64(mask)*entryBytes-skipped:])))
	}
	return near
}

// pointsIn returns the docs of mask, which must not be empty, that are exact points, and those of them that lie in b.
func (l *leafRows) pointsIn(mask uint64, b geo.Box) (points, inside uint64) {
	for entries, skipped := l.run(mask); mask != 0; mask &= mask - 1 {
		where, exact := locatorIn(entries[bits.TrailingZeros64(mask)*entryBytes-skipped:])
		lon, lat := where.point()
		points |= mask & -mask & -uint64(bit(exact))
		inside |= mask & -mask & -uint64(bit(b.West <= lon)&bit(lon <= b.East)&bit(b.South <= lat)&bit(lat <= b.North))
	}
	return points, points & inside
}

// overlaps reports whether a doc's span overlaps span.
func (l *leafRows) overlaps(doc uint32, span record.Span) bool {
	switch sort, reach := l.sort(doc), l.reach(doc); {
	case sort < span.Start:
		if distance(sort, span.Start) > reach {
			return false
		}
	case sort > span.End:
		if distance(span.End, sort) > reach {
			return false
		}
	case reach != strayReach:
		return true
	}
	return l.row(doc).span.Overlaps(span)
}

// row returns a doc's whole row, reusing buf for the shape.
func (s *reader) row(buf geo.Shape, doc uint32) row {
	rows := s.rowsOf(doc >> leafBits)
	r := rows.row(doc)
	r.shape = rows.footprint(buf, doc)
	return r
}

func (s *reader) id(doc uint32) string {
	rows := s.rowsOf(doc >> leafBits)
	id, _, _ := rows.head(doc)
	return wire.Lent(id)
}

func (s *reader) warmRow(doc uint32) {
	rows := s.rowsOf(doc >> leafBits)
	e := rows.extent(doc)
	s.pages.warm(e.At, min(e.Len, warmBytes))
}
