package sorted

import (
	"math/bits"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// feed makes the records of a piece. Most are a point with the core properties, and the generator knows all their parts. It
// puts those together itself, which spares a ninth of a build, and parses the others. A test holds the two ways to one result.
type feed struct {
	maker
	numbers []uint32 // of each doc
	parsed  record.Batch
	json    []byte

	// These have the parts of the records that are put together. One that grows leaves its old memory to those that use it.
	records []record.Record
	bytes   []byte
	tags    []string
}

func (f *feed) Reset() {
	f.parsed.Reset()
	f.records, f.bytes, f.tags = f.records[:0], f.bytes[:0], f.tags[:0]
}

func (f *feed) Record(doc int) (*record.Record, error) {
	made := &f.made
	f.Corpus.Fill(made, f.version(f.numbers[doc]))
	if parts := made.Footprint.Parts; len(parts) == 1 && parts[0].Kind == corpus.Dot && made.Readings == nil {
		return f.point(made), nil
	}
	f.json = f.Corpus.AppendJSON(f.json[:0], made)
	return f.parsed.Parse(f.json)
}

var instrumentTerms = sync.OnceValue(func() (terms []string) {
	for _, name := range corpus.Instruments {
		terms = append(terms, record.InstrumentTerm(name))
	}
	return terms
})

var keywordMark = record.KeywordTerm("")

func (f *feed) point(made *corpus.Record) *record.Record {
	b, at := f.bytes, made.Footprint.Points[0]
	since := func(start int) []byte { return b[start:len(b):len(b)] }
	start, span := len(b), record.Span{Start: record.Time(made.Start * micro), End: record.Time(made.End * micro)}
	f.records = append(f.records, record.Record{Sort: span.Start, Span: span, Undated: span.Start != span.End})
	r := &f.records[len(f.records)-1]

	b = append(made.Footprint.AppendJSON(append(b, `{"geometry":`...)), `,"type":"Feature","id":"`...)
	id := len(b)
	b = f.Corpus.Members[made.Archive].AppendID(b, made.Index)
	r.ID = wire.Lent(since(id))
	b, texts := made.AppendProperties(append(b, '"'))
	r.JSON, start = since(start), len(b)

	b = geo.AppendPoint(b, float64(at.X)/micro, float64(at.Y)/micro)
	r.Shape, start = since(start), len(b)

	for _, field := range [...][2]int{texts.Title, texts.Description} {
		b = append(words.Append(b, wire.Lent(b[field[0]:field[1]])), '\n')
	}
	keywords, tags := made.Words[made.Keywords:], len(f.tags)
	for _, keyword := range keywords {
		f.json = keyword.Append(f.json[:0])
		b = append(words.Append(b, wire.Lent(f.json)), '\n')
	}
	b = b[:len(b)-1]
	r.Text = wire.Lent(since(start))

	for set := made.Instruments; set != 0; set &= set - 1 {
		f.tags = append(f.tags, instrumentTerms()[bits.TrailingZeros32(set)])
	}
	for _, keyword := range keywords {
		start, f.json = len(b), keyword.Append(f.json[:0])
		b = words.AppendTag(append(b, keywordMark...), wire.Lent(f.json))
		f.tags = append(f.tags, wire.Lent(since(start)))
	}
	if len(f.tags) > tags {
		slices.Sort(f.tags[tags:])
		r.Tags = slices.Compact(slices.Clip(f.tags[tags:]))
	}
	f.bytes = b
	return r
}
