package index

import (
	"math/bits"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// leafRows reads the entries and rows of one leaf, by the segment's doc numbers.
type leafRows struct {
	reader  *reader
	window  *window // for the entries
	entries uint64  // the offset of the leaf's first
	shape   entryShape
}

func (s *reader) rowsOf(leaf uint32) (l leafRows) {
	l.start(s, leaf, &s.pages.entries)
	return l
}

func (l *leafRows) start(s *reader, leaf uint32, w *window) {
	doc := leaf << leafBits
	if s.layout.packed() {
		l.shape.read((*[groupHeadBytes]byte)(s.pages.read(&s.pages.groups, s.headAt(doc/packedGroupDocs), groupHeadBytes)))
		doc %= packedGroupDocs
	} else {
		l.shape = fixedEntries
		l.shape.offset, doc = s.groupOffset(doc/groupDocs), doc%groupDocs
	}
	l.reader, l.window, l.entries = s, w, l.shape.offset+uint64(doc)*uint64(l.shape.bytes)
}

// entriesOf returns the place of the entries from the first doc of a mask, which must not be empty, to its last.
func (l *leafRows) entriesOf(mask uint64) extent {
	first, end, each := uint64(bits.TrailingZeros64(mask)), uint64(bits.Len64(mask)), uint64(l.shape.bytes)
	return extent{l.entries + first*each, (end-first)*each + uint64(l.shape.slack)}
}

func (s *reader) warmEntries(leaf uint32, mask uint64) {
	rows := s.rowsOf(leaf)
	e := rows.entriesOf(mask)
	s.pages.warm(e.At, e.Len)
}

// entry includes the `back` of the next doc, which is where this one's row ends. It is valid until the next call.
func (l *leafRows) entry(doc uint32) []byte {
	each := uint64(l.shape.bytes)
	return l.reader.pages.read(l.window, l.entries+uint64(doc%leafDocs)*each, each+uint64(l.shape.slack))
}

func (l *leafRows) sort(doc uint32) record.Time { return record.Time(l.shape.sortIn(l.entry(doc))) }
func (l *leafRows) reach(doc uint32) byte       { return byte(l.shape.reach.in(l.entry(doc))) }
func (l *leafRows) length(doc uint32) byte      { return byte(l.shape.words.in(l.entry(doc))) }

func (l *leafRows) locator(doc uint32) (_ locator, exact bool) {
	return l.shape.locatorIn(l.entry(doc))
}

func (l *leafRows) extent(doc uint32) extent {
	e := l.entry(doc)
	start, end := l.shape.backIn(e), l.shape.backIn(e[l.shape.bytes:])
	return extent{l.shape.offset - uint64(start), uint64(start - end)}
}

func (l *leafRows) words(doc uint32) uint32 {
	if n := l.length(doc); n < longText {
		return uint32(n)
	}
	return l.row(doc).words
}

// stored reads a row. It is valid until another row is read.
func (l *leafRows) stored(doc uint32) []byte {
	e := l.extent(doc)
	return l.reader.pages.read(&l.reader.pages.row, e.At, e.Len)
}

// head reads a row, and splits it after the footprint.
func (l *leafRows) head(doc uint32) (packedShape, rest []byte) {
	return field(l.reader.tables().ids.skip(l.stored(doc)))
}

// id is valid until another row is read.
func (l *leafRows) id(doc uint32) []byte {
	return l.reader.tables().ids.read(l.stored(doc), &l.reader.pages.id)
}

// footprint returns a doc's footprint, reusing buf.
func (l *leafRows) footprint(buf geo.Shape, doc uint32) geo.Shape {
	if where, exact := l.locator(doc); exact {
		lon, lat := where.point()
		return geo.AppendPoint(buf[:0], lon, lat)
	}
	packed, _ := l.head(doc)
	return geo.AppendUnpacked(buf[:0], packed)
}

// row returns a doc's row without its shape.
func (l *leafRows) row(doc uint32) row {
	e, stored, ids := l.entry(doc), l.stored(doc), l.reader.tables().ids
	r := row{id: ids.read(stored, &l.reader.pages.id), sort: record.Time(l.shape.sortIn(e)), words: uint32(l.shape.words.in(e))}
	_, r.body = field(ids.skip(stored))
	var before, after, words uint64
	if l.shape.reach.in(e) != instant {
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
// the length of an entry times its place in the leaf, less skipped.
func (l *leafRows) run(mask uint64) (entries []byte, skipped int) {
	e := l.entriesOf(mask)
	return l.reader.pages.read(l.window, e.At, e.Len), int(e.At - l.entries)
}

// sortedIn returns the docs of mask whose sort time is in span.
func (l *leafRows) sortedIn(mask uint64, span record.Span) (in uint64) {
	if mask == 0 || span.Start > span.End {
		return 0
	}
	entries, skipped := l.run(mask)
	each, at, shift, keep := int(l.shape.bytes), int(l.shape.sort.at/8)-skipped, l.shape.sort.at%8, uint64(1)<<l.shape.sort.width-1
	for base, unit := l.shape.sortBase, l.shape.sortUnit; mask != 0; mask &= mask - 1 {
		sort := base + le.Uint64(entries[bits.TrailingZeros64(mask)*each+at:])>>shift&keep*unit
		// One unsigned comparison tests both ends. A branch on it would often be mispredicted.
		_, outside := bits.Sub64(uint64(span.End-span.Start), sort-uint64(span.Start), 0)
		in |= mask & -mask & (outside - 1)
	}
	return in
}

// near returns the docs of mask, which must not be empty, whose locators may meet a frame.
func (l *leafRows) near(mask uint64, f *frame) (near uint64) {
	for entries, skipped := l.run(mask); mask != 0; mask &= mask - 1 {
		near |= mask & -mask & -uint64(f.meets(l.shape.locatorIn(entries[bits.TrailingZeros64(mask)*int(l.shape.bytes)-skipped:])))
	}
	return near
}

// pointsIn returns the docs of mask, which must not be empty, that are exact points, and those of them that lie in b.
func (l *leafRows) pointsIn(mask uint64, b geo.Box) (points, inside uint64) {
	for entries, skipped := l.run(mask); mask != 0; mask &= mask - 1 {
		where, exact := l.shape.locatorIn(entries[bits.TrailingZeros64(mask)*int(l.shape.bytes)-skipped:])
		lon, lat := where.point()
		points |= mask & -mask & -uint64(bit(exact))
		inside |= mask & -mask & -uint64(bit(b.West <= lon)&bit(lon <= b.East)&bit(b.South <= lat)&bit(lat <= b.North))
	}
	return points, points & inside
}

// overlaps reports whether a doc's span overlaps span.
func (l *leafRows) overlaps(doc uint32, span record.Span) bool {
	maybe, sure := l.mayOverlap(doc, span)
	return sure || maybe && l.row(doc).span.Overlaps(span)
}

// mayOverlap is what a doc's entry tells of that.
func (l *leafRows) mayOverlap(doc uint32, span record.Span) (maybe, sure bool) {
	switch sort, reach := l.sort(doc), l.reach(doc); {
	case sort < span.Start:
		return distance(sort, span.Start) <= reach, false
	case sort > span.End:
		return distance(span.End, sort) <= reach, false
	default:
		return true, reach != strayReach
	}
}

// warmRows prefetches the starts of some docs' rows.
func (l *leafRows) warmRows(leaf uint32, mask uint64) {
	for ; mask != 0; mask &= mask - 1 {
		l.reader.pages.warm(l.extent(firstDoc(leaf, mask)).At, 1)
	}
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
	return wire.Lent(rows.id(doc))
}

func (s *reader) warmRow(doc uint32) {
	rows := s.rowsOf(doc >> leafBits)
	e := rows.extent(doc)
	s.pages.warm(e.At, min(e.Len, warmBytes))
}
