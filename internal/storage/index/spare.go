package index

import (
	"math"
	"slices"
)

// The checksums, the parity and the footers lie together at the end of a file, where one run of bad pages can take them
// all. So the last section of the body has spare copies of what the pages before it cannot be read without:
//
//	| zeros to the end of a page | checksum u32 of each page so far | zeros | footer | gap |
//	                                                       the end of a page ^
//
// The gap is three pages of zeros. So four pages in a row never reach both the spare copies and the end of the file, nor
// both a page of records and its parity. The spare footer lacks the checksum of the parity, which depends on it.
// A reader that does not know the section skips it.
const (
	spareSection, spareVersion = "spare", 1

	gapBytes = stripBytes - pageBytes
)

// writeSpare ends the body with the spare section, which it enters in l.
func (p *pageWriter) writeSpare(l *layout) {
	p.write(make([]byte, -p.offset()%pageBytes))
	p.flush(len(p.buf))
	sums := p.write(slices.Clone(p.sums))
	l.sections = append(l.sections, sectionEntry{name: spareSection, version: spareVersion, extent: sums})

	l.Body, l.Parity = math.MaxInt64, math.MaxInt64 // the longest that they can be
	room := uint64(len(p.footer(l)))
	l.Body = pageCount(p.offset()+room)*pageBytes + gapBytes
	l.Parity = parityLen(l.Body)
	footer := p.footer(l)
	p.write(make([]byte, l.Body-gapBytes-uint64(len(footer))-p.offset()))
	p.write(footer)
	p.write(make([]byte, gapBytes))
}

// findSpareFooter returns the layout that the spare footer of a file gives, if there is a sound one.
func findSpareFooter(data []byte) (layout, bool) {
	// What follows the body takes about 1/200 of a large file.
	const share, besides = 128, gapBytes + stripBytes + 2*maxFooterBytes
	least := max(len(data)-len(data)/share-besides, 1)
	for end := len(data) &^ (pageBytes - 1); end >= least; end -= pageBytes {
		l, start, err := readFooterAt(data, end)
		if err == nil && l.Body == uint64(end+gapBytes) && l.fits(len(data)) && l.footerAt()+2*uint64(end-start) == uint64(len(data)) {
			return l, true
		}
	}
	return layout{}, false
}

// spareSums returns the spare checksums in a body, or nil if it has none.
func (l *layout) spareSums(body []byte) []byte {
	if e := l.section(spareSection); e.version == spareVersion {
		return body[e.At:][:e.Len]
	}
	return nil
}
