package index

import (
	"bytes"
	"io"

	"tidewater/internal/model/record"
)

// runOccurrences is how many uses of terms a merge inverts at a time, at up to 20 bytes each.
var runOccurrences = 4 << 20

// rederiver derives from the records, during a merge, the terms and sections that an input lacks or has in an outdated
// form. It gathers terms into runs. A run is a terms section for a range of the new docs, and is merged like that of
// any input.
type rederiver struct {
	builder *builder
	open    *inverter // nil until some record needs it
	runs    []*input
}

// reusableSections returns, for each derived section, the input's own if a merge may build on it.
func reusableSections(s *Segment, dropped int) []*io.SectionReader {
	sections := make([]*io.SectionReader, len(derived))
	for i, d := range derived {
		if d.Reusable == nil || d.Reusable(s.Len(), dropped) {
			sections[i] = s.Section(d.Name, d.Version)
		}
	}
	return sections
}

// add takes a record of an input, whose row is about to become that doc of the new segment.
func (d *rederiver) add(in *input, doc uint32, next *row, r *record.Record) {
	if d.builder.addRecord(doc, r, in.sections); !in.newTerms {
		return
	}
	if d.open == nil {
		d.open = newInverter(max(int(in.layout.Words), len(r.Text)), nil)
	}
	var added [1]row
	d.open.add(doc, []*record.Record{r}, added[:])
	if next.words = added[0].words; d.open.count >= runOccurrences {
		d.closeRun()
	}
}

// closeRun encodes the terms gathered so far as a run.
func (d *rederiver) closeRun() {
	if d.open == nil || d.open.count == 0 {
		return
	}
	var file bytes.Buffer
	uses := d.open.count
	file.Grow(uses * 11 / 4) // a little more than most text takes
	out, run := pageWriter{w: &file}, new(Segment)
	terms := dictionary{out: &out}
	d.open.write(&terms)
	terms.finish(&run.layout.termsHead)
	if out.flush(len(out.buf)); out.err != nil {
		d.builder.out.fail(out.err)
	}
	data := file.Bytes()
	if spill := d.builder.spill; spill != nil && uses >= runOccurrences { // the last run may stay
		var err error
		if data, err = spill(data); err != nil {
			d.builder.out.fail(err)
		}
	}
	run.layout.format, run.layout.nearLists = Version, true
	run.body = newBody(data, out.sums)
	d.runs = append(d.runs, &input{reader: run.wary(), end: exhausted})
}
