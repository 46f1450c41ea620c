package index

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// builder writes a segment's sections in order: the book, each row, each term with
// its postings, and the derived sections. A recordBuilder and a merge differ only in how they feed it.
type builder struct {
	out    pageWriter
	layout layout
	spill  func([]byte) ([]byte, error)

	coder  *coder
	bodies bodyWriter

	rows     rowWriter
	leaves   []envelope
	leaders  *leaderFinder
	spans    []record.Span // of the open leaf
	boxes    []geo.Box     // likewise
	leafIDs  []Key         // likewise, without their text; ids and idFilter take them once their lines have been fetched
	ticks    []byte
	fine     []byte // the fine ticks
	pins     []byte
	ids      table
	idFilter idFilter

	outline outlineWriter
	written writtenWriter
	lasting lastingWriter
	bounds  Bounds
	sample  []mark // for the bounds

	survey *survey // if the segment's sketch is wanted
	// mayRepeat, if not nil, is told of a few pairs of docs. Among them are all that have the same id.
	mayRepeat func(earlier, doc uint32)
	extras    property.Reader

	terms   dictionary
	derived []SectionWriter // in the order of the list of that name
}

// newBuilder starts a segment, to which exactly these records must then be added. It reuses the phrase book of like if
// that compresses them well enough, and otherwise trains a new one.
func newBuilder(w io.Writer, records bodies, like *Segment) (*builder, error) {
	docs := records.docs
	if docs > MaxDocs {
		return nil, tooManyDocs(docs)
	}
	to := outputOf(w)
	b := &builder{
		out:      pageWriter{w: to.Writer},
		layout:   layout{format: Version},
		spill:    to.Spill,
		outline:  outlineWriter{Outlines: Outlines{Clock: to.Clock}, runs: restrictions{}},
		written:  writtenWriter{horizon: to.Horizon},
		bounds:   Bounds{Docs: docs},
		leaves:   make([]envelope, leaves(uint32(docs))),
		leaders:  newLeaderFinder(uint32(docs)),
		ticks:    make([]byte, 0, leaves(uint32(docs))*tickBytes),
		pins:     make([]byte, 0, leaves(uint32(docs))*pinBytes),
		fine:     make([]byte, 0, leaves(uint32(docs))*leafDocs),
		ids:      newTable(docs),
		idFilter: emptyIDFilter(docs, idsPerBlock),
	}
	b.terms = dictionary{out: &b.out, outline: &b.outline}
	for _, d := range derived {
		section := d.Start(docs)
		if columns, ok := section.(*columnsWriter); ok {
			columns.scratch.spill = to.Spill
		}
		b.derived = append(b.derived, section)
	}
	if records.isRun = to.IsRun; like != nil {
		b.coder, b.layout.BookInfo = like.lend(records), like.layout.BookInfo
	}
	if b.coder == nil {
		b.coder, b.layout.BookInfo = train(records)
	}
	b.bodies.coder = b.coder
	b.rows = rowWriter{out: &b.out, ids: b.coder.ids}
	const docBytes = 640 // a little more than most take in a small segment
	b.out.buf = make([]byte, 0, min(len(b.coder.book)+docs*docBytes, writeBytes+spareBytes))
	b.layout.Book = b.out.write(b.coder.book)
	return b, nil
}

func tooManyDocs(docs int) error {
	return fmt.Errorf("%w: %d records, of at most %d", ErrTooLarge, docs, MaxDocs)
}

// addRecord gives a record to the outlines, and to each derived section that is not among those reused from its segment.
// It comes before the addRow of that doc. Its further properties are read once, for both the census and the columns.
func (b *builder) addRecord(doc uint32, r *record.Record, reused []*io.SectionReader) {
	census := b.outline.addRecord(doc, r)
	for i, section := range b.derived {
		switch columns, ok := section.(*columnsWriter); {
		case reused != nil && reused[i] != nil:
		case ok:
			columns.addAndCount(doc, r, census)
			census = nil
		default:
			section.Add(doc, r)
		}
	}
	if census != nil {
		b.extras.Extras(r, census.Add)
	}
}

// addRow adds the next doc and returns its number.
func (b *builder) addRow(r *row) uint32 {
	doc := b.layout.Docs
	b.layout.Docs++
	b.layout.Words += int64(r.words)
	b.rows.add(r)
	b.leaders.add(doc, r)
	b.outline.addRow(doc, r)
	b.written.add(r.seq)
	b.lasting.add(doc, r.reach())
	if b.bounds.addID(r.id); int(doc)*markSample >= len(b.sample)*b.bounds.Docs {
		b.sample = append(b.sample, PlaceOf(r.shape, r.sort).mark())
	}
	id := keyOf(r.id)
	b.leafIDs = append(b.leafIDs, Key{hash: id.hash, high: id.high})
	cpu.PrefetchAt(&b.ids[home(id.hash, uint64(len(b.ids)))])
	cpu.PrefetchAt(b.idFilter.block(b.idFilter.blockOf(id)))
	s := envelopeOf(r)
	if b.leaves[doc>>leafBits].add(&s); b.survey != nil {
		b.survey.addDoc(doc, r, &s)
	}
	if b.spans, b.boxes = append(b.spans, r.span), append(b.boxes, s.box); len(b.spans) == leafDocs {
		b.closeLeaf()
	}
	return doc
}

func (b *builder) closeLeaf() {
	for i, id := range b.leafIDs {
		b.ids.add(id.hash, b.layout.Docs-uint32(len(b.leafIDs)-i), b.mayRepeat)
		b.idFilter.add(id)
	}
	b.leafIDs = b.leafIDs[:0]
	leaf := &b.leaves[(b.layout.Docs-1)>>leafBits]
	b.ticks, b.pins = appendTicks(b.ticks, b.spans, leaf.spans), appendPins(b.pins, b.boxes, leaf)
	b.fine = appendFineTicks(b.fine, b.spans, leaf.spans)
	b.spans, b.boxes = b.spans[:0], b.boxes[:0]
}

// startTerms completes the records section and writes the id filter. It must be called after the last addRow.
func (b *builder) startTerms() {
	b.layout.UsualSort = usualSort(b.leaves)
	b.layout.Groups = b.rows.finish()
	if len(b.spans) > 0 {
		b.closeLeaf()
	}
	b.layout.Tree, b.bounds.envelopes = writeTree(&b.out, b.leaves, b.leaders.levels)
	// Neither the ticks nor the pins of a leaf may lie in two chunks.
	b.out.write(make([]byte, -b.out.offset()%chunkBytes))
	b.ticks = append(b.ticks, make([]byte, len(b.ticks)%chunkBytes)...)
	b.layout.Ticks = b.out.write(b.ticks)
	b.layout.Ticks.Len += b.out.write(b.pins).Len
	b.layout.IDs = b.out.write(b.ids)
	b.bodies = bodyWriter{}
	b.coder, b.leaves, b.leaders, b.ticks, b.pins, b.ids = nil, nil, nil, nil, nil, nil
	b.endSection(recordsSection, recordsVersion)
	b.out.align()
	b.out.write(b.idFilter.finish())
	b.idFilter = nil
	b.endSection(idFilterSection, idFilterVersion)
}

// usualSort returns the median of the leaves' latest times. A few old or mistyped dates do not move it, as they would a mean.
func usualSort(leaves []envelope) record.Time {
	ends := make([]record.Time, max(len(leaves), 1))
	for i := range leaves {
		ends[i] = leaves[i].sorts.End
	}
	slices.Sort(ends)
	return ends[len(ends)/2]
}

// endSection enters what was written since the last section in the directory, under this name.
func (b *builder) endSection(name string, version uint64) {
	e := sectionEntry{name: name, version: version, required: name == recordsSection}
	if n := len(b.layout.sections); n > 0 {
		e.At = b.layout.sections[n-1].At + b.layout.sections[n-1].Len
	}
	e.Len = b.out.offset() - e.At
	b.layout.sections = append(b.layout.sections, e)
}

// finish completes the terms section, and writes the derived sections and the footer. It must be called after the last
// term.
func (b *builder) finish() error {
	b.terms.finish(&b.layout.termsHead)
	b.endSection(postingsSection, words.Version)
	if int(b.layout.Docs) >= leastLastingDocs {
		b.lasting.write(&b.out)
		b.endSection(lastingSection, lastingVersion)
		b.out.align()
		b.out.write(b.fine)
		b.endSection(fineTicksSection, fineTicksVersion)
	}
	if err := b.writeDescription(); err != nil {
		return err
	}
	for i, d := range derived {
		if err := b.derived[i].Finish(&b.out); err != nil {
			return fmt.Errorf("section %s: %w", d.Name, err)
		}
		b.endSection(d.Name, d.Version)
	}
	b.out.writeSpare(&b.layout)
	return b.out.finish(&b.layout)
}

// writeDescription writes the sections that say who may see the docs, when they were written, and where they lie.
func (b *builder) writeDescription() error {
	section := func(name string, version uint64, content []byte) {
		b.out.write(content)
		b.endSection(name, version)
	}
	restricted, clock := b.outline.runs.sorted(), b.outline.Clock
	for _, r := range restricted {
		if r.At(clock) != property.Public {
			b.bounds.Hidden += len(r.Docs)
		}
		if b.bounds.LastEmbargo = r.Embargo; r.Embargo > clock {
			b.bounds.Embargo = cmp.Or(b.bounds.Embargo, r.Embargo)
		}
	}
	b.bounds.Words, b.bounds.Newest, b.bounds.marks = b.layout.Words, b.written.newest, chooseMarks(b.sample)
	outlines, err := b.outline.finish()
	section(audienceSection, audienceVersion, appendRestrictions(nil, restricted))
	section(writtenSection, writtenVersion, b.written.finish())
	section(boundsSection, boundsVersion, b.bounds.Append(nil))
	section(outlineSection, outlineVersion, outlines)
	return err
}
