package index

import (
	"cmp"
	"os"
	"slices"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// The file was written from these records, with slices of 8 docs and packed bodies. No later code may read it otherwise.
func TestAStoredSegmentOfFormat5StillGivesItsRecords(t *testing.T) {
	m, a := newMaker(55), new(archive)
	records := m.records(600)
	s, byDoc := must(openBytes(must(os.ReadFile("testdata/format-5.seg")))), slices.Clone(records)
	for _, r := range records {
		doc, ok, err := lookup(s, r.ID)
		if !ok {
			t.Fatalf("%s is not found: %v", r.ID, err)
		}
		byDoc[doc] = r
	}
	a.add(s, byDoc)
	checkDocs(t, s, byDoc)
	for range 200 {
		q, p := m.query(records)
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}

// A busy patch is in order of time, so its newest docs lie together. A quiet one beside it stays in order of place.
func TestOnlyACrowdedPatchIsSliced(t *testing.T) {
	const crowded, quiet = 4 * sliceDocs, sliceDocs
	m, places := newMaker(56), make([]Place, crowded+quiet)
	for i := range places {
		places[i] = PlaceOf(geo.Point(float64(i/crowded*90)+m.Float64(), m.Float64()), record.Time(m.Int64N(1<<eraBits)))
	}
	order := Arrange(places)
	bySort := func(i, j int32) int { return cmp.Compare(places[i].Sort, places[j].Sort) }
	if bySort(slices.MinFunc(order[:sliceDocs], bySort), slices.MaxFunc(order[sliceDocs:crowded], bySort)) < 0 {
		t.Error("the first slice lacks some of the newest docs")
	}
	for run := range slices.Chunk(order, sliceDocs) {
		if !slices.IsSortedFunc(run, func(i, j int32) int { return cmp.Compare(places[i].Cell, places[j].Cell) }) {
			t.Error("a slice, or the quiet patch, is not in order of place")
		}
	}
}

func TestCountsInOneRegionAgreeWithAScanOnceItsDocsAreKnown(t *testing.T) {
	m, a := newMaker(57), new(archive)
	a.write(m.records(20_000), nil)
	a.parts[0].Deleted = Bitmap{}.With(1, 2, 3)
	region := must(geo.NewRegion(must(geo.ParseGeoJSON([]byte(`{"type":"Polygon","coordinates":[[[-77,36.5],[-74.5,37.5],[-76,39],[-77,36.5]]]}`)))))
	for i := range 150 {
		q := query.All(query.Intersecting(region))
		for range min(i, 1+i%3) {
			q = query.All(q, &query.Query{Op: query.Word, Words: []string{m.word()}})
		}
		if i%50 == 49 {
			a.deleteSome(m)
		}
		p := query.Page{Limit: i % 4, Count: true}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
	if a.parts[0].Source.(*Segment).memoOf(query.Parts{Intersects: region}, true).inside.Load() == nil {
		t.Error("the docs of the region were never found")
	}
}
