package index

import (
	"io"
	"math"

	"tidewater/internal/model/record"
)

// Build writes a segment of that many records in one pass, and holds few of them at a time. They must have distinct ids,
// and should be in the order of Arrange. At returns the i'th. It is called for a sample, and then for each in turn.
func Build(w io.Writer, docs int, at func(i int) *record.Record, like *Segment) (err error) {
	defer guard(&err, trapFaults())
	var f facts
	b, err := newBuilder(w, bodies{docs, func(i int) ([]byte, *facts) {
		r := at(i)
		return r.JSON, f.ofRecord(r)
	}}, like)
	if err != nil {
		return err
	}
	anew := rederiver{builder: b}
	in := &input{newTerms: true, sections: make([]*io.SectionReader, len(derived))}
	// Parsing, inverting and coding each take a batch in turn, since all their tables would not fit in the CPU's cache.
	var batch []*record.Record
	var rows []row
	for next := 0; next < docs && b.out.err == nil; {
		batch, rows = batch[:0], rows[:0]
		for size := 0; next < docs && size < writeBytes; next++ {
			r := at(next)
			batch, rows, size = append(batch, r), append(rows, row{shape: r.Shape, sort: r.Sort, span: r.Span}), size+len(r.JSON)
		}
		for i, r := range batch {
			anew.add(in, b.layout.Docs+uint32(i), &rows[i], r)
		}
		for i, r := range batch {
			rows[i].body = b.encode(r.JSON, f.ofRecord(r))
			rows[i].id = f.id
			b.addRow(&rows[i])
		}
	}
	anew.closeRun()
	b.startTerms()
	var poll poller
	if mergeTerms([]*builder{b}, anew.runs, &poll); poll.err != nil {
		return poll.err
	}
	return b.finish()
}

// Division deals records out to segments as a Cut would, before any is written. It goes by a sample, so the sizes of
// its pieces are only estimates.
type Division struct {
	regions *Regions
	starts  []uint64               // the least key of each piece but the first
	before  [math.MaxUint8 + 2]int // how many of those lie in earlier regions
}

// NewDivision divides that many records, of which sample is a random part, into pieces of about pieceDocs.
func NewDivision(sample []Place, docs, pieceDocs int) *Division {
	all := &Bounds{Docs: docs}
	for _, p := range sample {
		all.marks = append(all.marks, p.mark())
	}
	d := &Division{regions: RegionsOf([]*Bounds{all}, pieceDocs)}
	keys, pieces := d.regions.Keys(all), (docs+pieceDocs-1)/pieceDocs
	for piece := 1; piece < pieces; piece++ {
		d.starts = append(d.starts, keys[len(keys)*piece/pieces])
	}
	for region := range len(d.before) - 1 {
		d.before[region+1] = countUpTo(d.starts, cutKey(uint8(region), record.MinTime))
	}
	return d
}

// Pieces is the number of pieces. Some may get no record.
func (d *Division) Pieces() int { return len(d.starts) + 1 }

// RegionOf returns the number of the region that a record lies in.
func (d *Division) RegionOf(p Place) uint8 { return d.regions[p.mark().tile] }

// PieceOf returns the piece of a record of that region and sort time.
func (d *Division) PieceOf(region uint8, sort record.Time) int {
	first, end := d.before[region], d.before[int(region)+1]
	return first + countUpTo(d.starts[first:end], cutKey(region, sort))
}
