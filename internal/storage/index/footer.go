package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// A segment file is a body of sections, and a footer that lists them. Fixed-size
// numbers are little-endian, and checksums are CRC-32C.
//
//	+----------------------+  -+
//	| phrase book          |   |  book.go
//	| groups of rows       |   |  rows.go: ids, footprints, times and bodies
//	| heads of the groups  |  section "records"
//	| tree                 |   |  tree.go: a box and a time range over runs of docs
//	| ticks and pins       |   |  ticks.go, pins.go: roughly when and where each doc is
//	| id table             |   |  table.go
//	+----------------------+  -+
//	| section "id filter"  |  idfilter.go; a segment may lack it
//	+----------------------+  -+
//	| postings, terms      |   |  postings.go, dictionary.go
//	| term keys, blocks    |  section "postings"
//	| term table           |   |
//	+----------------------+  -+
//	| other sections       |  lasting.go, audience.go, written.go, bounds.go, outline.go, and those of sections.go
//	+----------------------+
//	| section "spare"      |  spare.go: the checksums and the footer once more; a segment may lack it
//	+----------------------+
//	| page checksums       |  u32 for each 4 KiB of the body, which is all above
//	| parity               |  parity.go
//	| copy of the footer   |  which is all below
//	| directory            |  wire fields: the lengths of the body and the parity, and an entry for each section
//	| directory length u32 |
//	| checksum u32         |  of the directory, its length and the format
//	| format u32           |
//	| "TWSG"               |
//	+----------------------+
//
// Every later format must end in the same way from the directory on, so that it can be told from damage.
//
// A section's name fixes how it is read, and its version says which code derived its content.
// A reader skips a section that it does not know, unless that is marked as required.
const (
	// Version is the segment format that this package writes.
	Version = 5
	// releasedVersion is the one before. Releases up to 0.5.0 could write it.
	releasedVersion = 4

	magic          = "TWSG"
	maxFooterBytes = 64 << 10 // as far as a copy is sought
	tailBytes      = 12       // from the checksum on

	recordsSection, recordsVersion = "records", 2
	// fixedRecords is the version whose entries have 22 bytes.
	fixedRecords = 1
	// A segment has its terms in one of these, whose version is that of the tokenizer. Releases up to 0.5.0 wrote termsSection.
	// They take a segment with the other to have no terms, and derive their own.
	postingsSection, termsSection = "postings", "terms"
)

// The fields of the directory, and of each entry in it.
const (
	tagBody      = 1*wire.Field | wire.Number | wire.Required
	tagSection   = 2*wire.Field | wire.Blob | wire.Required
	tagParity    = 3*wire.Field | wire.Number | wire.Required
	tagParitySum = 4*wire.Field | wire.Number | wire.Required
	tagCopied    = 5*wire.Field | wire.Number | wire.Required

	tagName     = 1*wire.Field | wire.Blob | wire.Required
	tagVersion  = 2*wire.Field | wire.Number | wire.Required
	tagRequired = 3*wire.Field | wire.Number | wire.Required
	tagAt       = 4*wire.Field | wire.Number | wire.Required
	tagLen      = 5*wire.Field | wire.Number | wire.Required
	tagHead     = 6*wire.Field | wire.Blob | wire.Required
)

// layout says where everything is.
type layout struct {
	Body, Parity uint64 // lengths in bytes
	format       uint32
	copied       bool // the footer is there twice
	badFooter    bool // one of those two is damaged, or both
	nearLists    bool // it has postingsSection
	ParitySum    uint32
	recordsHead
	termsHead
	sections []sectionEntry
}

// sectionEntry is one section as the directory lists it.
type sectionEntry struct {
	name     string
	version  uint64
	required bool
	extent
}

// recordsHead and termsHead are stored in their sections' entries, so that opening reads only the footer.
type recordsHead struct {
	Docs                           uint32
	BookInfo                       bookInfo
	UsualSort                      record.Time
	Book, Groups, Tree, Ticks, IDs extent
}

type termsHead struct {
	Words                          int64
	TermKeys, TermIndex, TermTable extent
}

// packed reports whether the segment has what came with format 5: narrow entries, pins, a packed book and positions apart.
func (l *layout) packed() bool { return l.format > releasedVersion }

// head returns the struct that a section's entry stores, or nil.
func (l *layout) head(name string) any {
	switch name {
	case recordsSection:
		return &l.recordsHead
	case postingsSection, termsSection:
		return &l.termsHead
	}
	return nil
}

// section returns the entry with that name, or the zero one. No version is zero.
func (l *layout) section(name string) sectionEntry {
	if i := slices.IndexFunc(l.sections, func(e sectionEntry) bool { return e.name == name }); i >= 0 {
		return l.sections[i]
	}
	return sectionEntry{}
}

// terms returns the section that has the terms.
func (l *layout) terms() sectionEntry {
	if l.nearLists {
		return l.section(postingsSection)
	}
	return l.section(termsSection)
}

// footer encodes the directory and what follows it.
func (l *layout) footer() (b []byte, err error) {
	b = wire.AppendUint(b, tagBody, l.Body)
	const fixedWidth = 1 << 32 // so that a footer has the same length with any checksum
	b = wire.AppendUint(wire.AppendUint(b, tagParity, l.Parity), tagParitySum, fixedWidth|uint64(l.ParitySum))
	b = wire.AppendFlag(b, tagCopied, true)
	for _, e := range l.sections {
		entry := wire.AppendUint(wire.AppendBlob(nil, tagName, e.name), tagVersion, e.version)
		entry = wire.AppendFlag(entry, tagRequired, e.required)
		entry = wire.AppendUint(wire.AppendUint(entry, tagAt, e.At), tagLen, e.Len)
		if head := l.head(e.name); head != nil {
			encoded, err := binary.Append(nil, le, head)
			if err != nil {
				return nil, err
			}
			entry = wire.AppendBlob(entry, tagHead, encoded)
		}
		b = wire.AppendBlob(b, tagSection, entry)
	}
	return appendTail(b, max(l.format, releasedVersion)), nil
}

func appendTail(directory []byte, format uint32) []byte {
	b := le.AppendUint32(directory, uint32(len(directory)))
	b = le.AppendUint32(b, footerSum(b, format))
	return append(le.AppendUint32(b, format), magic...)
}

func footerSum(directory []byte, format uint32) uint32 {
	return checksum(le.AppendUint32(slices.Clip(directory), format))
}

// readFooter returns a file's layout, and its body with the page checksums and the parity. It must run under guard.
func readFooter(data []byte) (l layout, rest []byte, err error) {
	l, start, err := readFooterAt(data, len(data))
	if err == nil && l.copied {
		footer := data[start:]
		l.badFooter = true
		unlessDamaged(func() { l.badFooter = !bytes.HasSuffix(data[:start], footer) })
		start -= len(footer)
	}
	if err == nil && (!l.fits(start) || l.footerAt() != uint64(start)) {
		err = fmt.Errorf("%w: its length is not what its footer says", ErrCorrupt)
	}
	if errors.Is(err, ErrCorrupt) {
		found := false
		if l, found = findFooterCopy(data); !found {
			l, found = findSpareFooter(data)
		}
		if l.badFooter = true; found {
			err = nil
		}
	}
	if err != nil {
		return layout{}, nil, err
	}
	return l, data[:l.footerAt()], nil
}

// findFooterCopy returns the layout that the first of a file's two footers gives, if that is sound.
func findFooterCopy(data []byte) (layout, bool) {
	from, tail := readTail(data, min(maxFooterBytes, len(data)-len(data)/2)+len(magic))
	for at := bytes.LastIndex(tail, []byte(magic)); at >= 0; at = bytes.LastIndex(tail[:at], []byte(magic)) {
		end := from + at + len(magic)
		l, start, err := readFooterAt(data, end)
		if err == nil && l.copied && end-start == len(data)-end && l.fits(start) && l.footerAt() == uint64(start) {
			return l, true
		}
	}
	return layout{}, false
}

// readTail copies up to n bytes from the end of a file, with zeros for what cannot be read, and returns where they start.
// Each page is read once, since a disk may take seconds to give up on one.
func readTail(data []byte, n int) (from int, tail []byte) {
	from = max(len(data)-n, 0)
	tail = make([]byte, len(data)-from)
	for at := from; at < len(data); at = at | (pageBytes - 1) + 1 {
		copyMapped(tail[at-from:], data[at:min(at|(pageBytes-1)+1, len(data))])
	}
	return from, tail
}

var errNoFooter = fmt.Errorf("%w: its footer is missing or cannot be read", ErrCorrupt)

// readFooterAt reads the footer that ends at an offset in data, and returns where it starts.
func readFooterAt(data []byte, end int) (l layout, start int, err error) {
	err = errNoFooter
	unlessDamaged(func() {
		if end < 4+tailBytes || string(data[end-len(magic):end]) != magic {
			return
		}
		rest, tail := data[:end-tailBytes], data[end-tailBytes:]
		sum, format := le.Uint32(tail), le.Uint32(tail[4:])
		if format == 2 || format == 3 {
			rest, err = l.readFixed(rest, sum)
		} else {
			rest, err = l.readTagged(rest, sum, format)
		}
		start = len(rest)
	})
	return l, start, err
}

// footerAt is where the parity ends.
func (l *layout) footerAt() uint64 { return l.Body + 4*pageCount(l.Body) + l.Parity }

// fits reports whether the layout is within the limits of the format, and all before its footer within that many bytes.
func (l *layout) fits(bytes int) bool {
	outside := func(e sectionEntry) bool { return e.At > l.Body || e.Len > l.Body-e.At }
	return bytes >= 0 && l.Docs <= MaxDocs && l.BookInfo.Phrases <= maxPhrases && !slices.ContainsFunc(l.sections, outside) &&
		l.Body <= uint64(bytes) && (l.Parity == 0 || l.Parity == parityLen(l.Body)) && l.footerAt() <= uint64(bytes)
}

var errFooterSum = fmt.Errorf("%w: its footer fails its checksum", ErrCorrupt)

// readTagged reads the directory that data ends with, and returns what is before it.
func (l *layout) readTagged(data []byte, sum, format uint32) (rest []byte, _ error) {
	end := len(data) - 4
	start := int64(end) - int64(le.Uint32(data[end:]))
	if start < 0 || footerSum(data[start:], format) != sum {
		return nil, errFooterSum
	}
	if l.format = format; format != Version && format != releasedVersion {
		return nil, vfs.FormatError("it", int(format), Version)
	}
	f := wire.NewFields(data[start:end])
	for f.Next() {
		switch f.Tag {
		case tagBody:
			l.Body = f.Uint()
		case tagParity:
			l.Parity = f.Uint()
		case tagParitySum:
			l.ParitySum = uint32(f.Uint())
		case tagCopied:
			l.copied = f.Flag()
		case tagSection:
			f.Check(l.readEntry(f.Blob()))
		default:
			f.Unknown()
		}
	}
	switch err := f.Err(); {
	case errors.Is(err, wire.ErrUnsupported):
		return nil, fmt.Errorf("it has a section that this version cannot do without, and cannot read; %w", vfs.ErrNewerFormat)
	case err != nil || l.section(recordsSection).version == 0:
		return nil, fmt.Errorf("%w: its directory is malformed", ErrCorrupt)
	}
	return data[:start], nil
}

func (l *layout) readEntry(entry []byte) error {
	var e sectionEntry
	var encoded []byte
	f := wire.NewFields(entry)
	for f.Next() {
		switch f.Tag {
		case tagName:
			e.name = string(f.Blob())
		case tagVersion:
			e.version = f.Uint()
		case tagRequired:
			e.required = f.Flag()
		case tagAt:
			e.At = f.Uint()
		case tagLen:
			e.Len = f.Uint()
		case tagHead:
			encoded = f.Blob()
		default:
			f.Unknown()
		}
	}
	if e.required && (e.name != recordsSection || e.version > recordsVersion) {
		return wire.ErrUnsupported
	}
	if head := l.head(e.name); head != nil && f.Err() == nil {
		_, err := binary.Decode(encoded, le, head)
		f.Check(err)
	}
	l.sections, l.nearLists = append(l.sections, e), l.nearLists || e.name == postingsSection
	return f.Err()
}

// fixedFooter is what formats 2 and 3 have in place of a directory and its length. Their checksum
// covers nothing else. They have the same two sections, and the first tokenizer derived their terms.
// Format 2 differs only in that its books have no facts.
type fixedFooter struct {
	Body                           uint64
	Docs                           uint32
	BookInfo                       bookInfo
	Words                          int64
	MeanSort                       record.Time
	Book, Groups, Tree, Ticks, IDs extent
	TermKeys, TermIndex, TermTable extent
}

// readFixed is readTagged for a fixedFooter.
func (l *layout) readFixed(data []byte, sum uint32) (rest []byte, _ error) {
	var f fixedFooter
	start := len(data) - binary.Size(&f)
	if start < 0 || checksum(data[start:]) != sum {
		return nil, errFooterSum
	}
	_, err := binary.Decode(data[start:], le, &f)
	terms := f.IDs.At + f.IDs.Len
	*l = layout{
		Body:        f.Body,
		recordsHead: recordsHead{f.Docs, f.BookInfo, f.MeanSort, f.Book, f.Groups, f.Tree, f.Ticks, f.IDs},
		termsHead:   termsHead{f.Words, f.TermKeys, f.TermIndex, f.TermTable},
		sections:    []sectionEntry{{recordsSection, fixedRecords, true, extent{0, terms}}, {termsSection, 1, false, extent{terms, f.Body - terms}}},
	}
	return data[:start], err
}
