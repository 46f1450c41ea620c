package index

import (
	"bytes"
	"io"
	"math"
	"slices"

	"tidewater/internal/base/vfs"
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
	// All from the spare footer on takes about 1/200 of a large file, and never more than this share and these bytes.
	tailShare, tailBesides = 128, gapBytes + stripBytes + 2*maxFooterBytes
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
	least := max(len(data)-len(data)/tailShare-tailBesides, 1)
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

// rebuildSpareSums is for a body that has lost both copies of its checksums. It reads all the pages before the spare
// section, and returns their checksums as they lie if those pages are sound, and otherwise nil.
//
// The spare section follows from those pages, so it is worked out again, and the whole must give a parity with the
// checksum that the footer has. Changes that cancel out in the parity still change the spare checksums.
func (f *pagefile) rebuildSpareSums(l layout) []byte {
	spare, paritySum := l.section(spareSection), l.ParitySum
	out, page := pageWriter{w: io.Discard}, make([]byte, pageBytes)
	var scan vfs.Scan
	for n := range uint32(spare.At / pageBytes) {
		if scan.Need(f.bytes, int(n)*pageBytes, pageBytes); !copyMapped(page, f.page(n)) {
			return nil
		}
		out.write(page)
	}
	l.sections, l.ParitySum = slices.Clone(l.sections[:len(l.sections)-1]), 0
	out.writeSpare(&l)
	if out.flush(len(out.buf)); out.err != nil || checksum(out.parity) != paritySum || len(out.parity) != len(f.parity) {
		return nil
	}
	// A CRC does not notice a change to some bytes that are followed by their own CRC. So where the parity has a page's
	// spare checksum right after that page, the stored parity must agree.
	stored := make([]byte, 4)
	for n := range spare.At / pageBytes {
		at := parityAt(spare.At + 4*n)
		if at == parityAt(n*pageBytes)+pageBytes && (!copyMapped(stored, f.parity[at:]) || !bytes.HasPrefix(out.parity[at:], stored)) {
			return nil
		}
	}
	return out.sums
}
