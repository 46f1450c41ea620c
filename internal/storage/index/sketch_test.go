package index

import (
	"slices"
	"testing"

	"tidewater/internal/model/query"
)

func TestASketchHidesNoMatchAndRulesOutMoreThanBounds(t *testing.T) {
	var needless, spared int
	for seed, docs := range []int{1, 30, 60, 100, 700, 12_000} { // from all zones listed to too many zones
		m, a := newMaker(uint64(seed)), new(archive)
		a.write(m.records(docs), nil)
		seg := a.parts[0].Source.(*Segment)
		sketch, some := must(ParseSketch(must(seg.Sketch(nil)))), slices.Concat(a.records[0], m.records(docs))
		for range 500 {
			q, _ := m.query(some)
			found := must(Search(a.parts, ownArchive, q, query.Page{Limit: docs}, nil))
			sorts, may := sketch.MayMatch(q.Split())
			for _, hit := range found.Hits {
				if sort := a.records[0][hit.Doc].Sort; !may || sort < sorts.Start || sort > sorts.End {
					t.Fatalf("%v matches %s, and the sketch gives %v, %v", q, hit.ID, sorts, may)
				}
			}
			if _, bounded := must(seg.Bounds()).MayMatch(q.Split()); bounded && len(found.Hits) == 0 {
				needless, spared = needless+1, spared+int(bit(!may))
			}
		}
	}
	if spared < needless/4 {
		t.Errorf("sketches spared %d of %d needless searches", spared, needless)
	}
}

func FuzzParseSketch(f *testing.F) {
	m, a := newMaker(1), new(archive)
	a.write(m.records(5), nil)
	f.Add(must(a.parts[0].Source.(*Segment).Sketch(nil)), uint64(1))
	f.Fuzz(func(_ *testing.T, encoded []byte, seed uint64) {
		if k, err := ParseSketch(encoded); err == nil {
			q, _ := newMaker(seed).query(a.records[0])
			k.MayMatch(q.Split())
		}
	})
}
