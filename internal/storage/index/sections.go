package index

import (
	"io"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary"
)

// derived lists the sections that every segment has besides its records, its terms and its description (builder.go). To add one,
// or to change how one is derived, add its line here or raise its version. New segments then
// have it, and older ones are Outdated until the store has passed them through Merge.
var derived = []Section{columnsSection}

// Section describes a part of a segment that can always be derived anew from the segment's records.
type Section struct {
	// Name is stored, and is never used again for anything else.
	Name string
	// Version starts at 1. A stored section of any other version counts as missing.
	Version uint64
	// Start begins the section of a new segment of that many docs.
	Start func(docs int) SectionWriter
	// Reusable reports whether a merge that drops some of an input's docs may build on
	// that input's section. Otherwise it reads the input's records. Nil means always.
	Reusable func(docs, dropped int) bool
}

// SectionWriter builds one section. Each doc of the new segment reaches it through either Add or Merge.
type SectionWriter interface {
	// Add takes one record. Docs come in ascending order, and before any call of Merge.
	Add(doc uint32, r *record.Record)
	// Merge takes the section of a merge's input. moved[doc] is the new number of a doc of that input, or Dropped.
	Merge(section *io.SectionReader, moved []uint32) error
	// Finish writes the section.
	Finish(w io.Writer) error
}

// Outdated reports whether the segment's format is before the given one, or a section is missing, or was derived by other
// code than this. Such a segment gives the same answers, but slowly, in more room or with less protection from damage.
// Merge writes it anew with every section current.
func (s *Segment) Outdated() bool { return !s.layout.packed() || s.LacksSections() }

// LacksSections is Outdated for any reason but the format of the file.
func (s *Segment) LacksSections() bool {
	return !s.hasTerms() || !s.has(spareSection, spareVersion) ||
		!s.has(outlineSection, outlineVersion) && !s.has(summary.SectionName, summary.SectionVersion) ||
		slices.ContainsFunc(derived, func(d Section) bool { return !s.has(d.Name, d.Version) })
}

func (s *Segment) has(name string, version uint64) bool {
	return s.layout.section(name).version == version
}

func (s *Segment) hasTerms() bool { return s.layout.terms().version == words.Version }

// hasTags holds if the terms have today's tags, whatever their words.
func (s *Segment) hasTags() bool {
	version := s.layout.terms().version
	return words.BeforeRadicals <= version && version <= words.Version
}

// Section returns a derived section, or nil if the segment has none of that name and version.
// Each read checks the pages that it touches, and reports damage as ErrCorrupt.
func (s *Segment) Section(name string, version uint64) *io.SectionReader {
	e := s.layout.section(name)
	if e.version != version {
		return nil
	}
	return io.NewSectionReader(checkedBody{s}, int64(e.At), int64(e.Len))
}

func readAll(section *io.SectionReader) ([]byte, error) {
	content := make([]byte, section.Size())
	_, err := io.ReadFull(section, content)
	return content, err
}

// checkedBody reads a segment's body, within its bounds.
type checkedBody struct{ segment *Segment }

func (b checkedBody) ReadAt(p []byte, at int64) (n int, err error) {
	defer guard(&err, trapFaults())
	from := uint64(at)
	read := beginReading()
	defer read.end()
	pages := &read.of(b.segment).pages
	pages.searches = false
	for part := range slices.Chunk(p, spareBytes) {
		n += copy(part, pages.read(&pages.brief, from+uint64(n), uint64(len(part))))
	}
	return n, nil
}

// Records yields each live doc with its record, parsed from the stored body. That takes
// microseconds a record, so it is for what an Outdated segment lacks.
func (s *Segment) Records(deleted Bitmap, yield func(doc uint32, r *record.Record)) (err error) {
	defer guard(&err, trapFaults())
	r := s.scanner()
	for doc := range s.layout.Docs {
		if deleted.Has(doc) {
			continue
		}
		parsed, err := r.record(doc)
		if err != nil {
			return err
		}
		yield(doc, parsed)
	}
	return nil
}
