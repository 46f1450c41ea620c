package sorted

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheSharesHoldEveryRecordOnceInSegmentsThatDoNotOverlap(t *testing.T) {
	const records, most = 20_000, 1500
	c, disk := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 3, Archives: 1, Records: records})), vfs.NewMem()
	for part := range 3 {
		share := Share{Corpus: c, Takes: func(n int) bool { return n%3 == part }, PieceRecords: most}
		for _, p := range must(share.Pieces()) {
			must(0, share.WritePiece(must(disk.Create(fmt.Sprint(p.Number, "-", p.Rest))), p.Records))
		}
	}
	var parts []index.Part
	var bounds []*index.Bounds
	for _, name := range disk.Names() {
		s := must(index.Open(must(disk.Map(name))))
		parts, bounds = append(parts, index.Part{Source: s}), append(bounds, must(s.Bounds()))
	}
	m, word, holders, sought := maker{Share: Share{Corpus: c}}, must(query.ParseText("the")), int64(0), 0
	var found index.Result
	for number := range uint32(records) {
		m.Corpus.Fill(&m.made, m.version(number))
		r := must(record.Parse(m.Corpus.AppendJSON(nil, &m.made)))
		must(0, found.Search(parts, "", query.AnyID(r.ID), query.Page{Limit: 2}, index.Fetch{Hits: 1, Bytes: 1 << 20}, nil))
		if len(found.Hits) != 1 || !bytes.Equal(found.Hits[0].Body, r.JSON) {
			t.Fatalf("record %d is stored as %v", number, found.Hits)
		}
		if word.Match(r) {
			holders++
		}
		for _, b := range bounds {
			if _, ok := b.MayMatch(query.Parts{Span: r.Span}); ok {
				sought++
			}
		}
	}
	must(0, found.Search(parts, "", word, query.Page{Count: true}, index.Fetch{}, nil))
	if found.Count != holders || holders == 0 {
		t.Errorf("a word is in %d records, and is found in %d", holders, found.Count)
	}
	if sought > records*len(parts)*3/4 {
		t.Errorf("the time of a record is in %d of %d segments", sought/records, len(parts))
	}
}

func TestPiecesAreEvenWhereABayHasManyRegions(t *testing.T) {
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 23, Archives: 1, Records: 300_000}))
	for _, p := range must(Share{Corpus: c, PieceRecords: 1000}.Pieces()) {
		if p.Rest > 1 {
			t.Fatalf("piece %d has over twice its share", p.Number)
		}
	}
}
