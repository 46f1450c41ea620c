package index

import (
	"archive/zip"
	"io/fs"
	"os"
	"slices"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// formatFour returns segments of 300 to 1,296 records in the format before this one, which nothing writes any more.
func formatFour(t *testing.T) (files [][]byte) {
	all := must(zip.OpenReader("testdata/format4.zip"))
	defer all.Close()
	for _, f := range all.File {
		files = append(files, must(fs.ReadFile(all, f.Name)))
	}
	if len(files) == 0 {
		t.Fatal("there are no segments")
	}
	return files
}

// addStored adds a segment, whose records are parsed anew from its bodies.
func (a *archive) addStored(file []byte) {
	s := must(openBytes(file))
	byDoc := make([]*record.Record, s.Len())
	if err := s.Records(Bitmap{}, func(doc uint32, r *record.Record) { byDoc[doc] = must(record.Parse(slices.Clone(r.JSON))) }); err != nil {
		panic(err)
	}
	a.add(s, byDoc)
}

func TestSearchAgreesWithScanInFormatFour(t *testing.T) {
	for i, file := range formatFour(t) {
		m, a := newMaker(uint64(i)), new(archive)
		a.addStored(file)
		all := a.records[0]
		a.deleteSome(m)
		for range 2 {
			for range 40 {
				q, p := m.query(all)
				a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
			}
			a.merge(a.parts[0].Source.(*Segment))
		}
	}
}

// The file has the first records of a maker, with their areas, long spans and tags, as 0.5.0 wrote them for a mirror of 0.3.0.
func TestSearchAgreesWithScanInFormatFourAmongAreasAndSpans(t *testing.T) {
	file := must(os.ReadFile("testdata/format-4.seg"))
	for seed := range uint64(2) {
		m, a, s := newMaker(4), new(archive), must(openBytes(file))
		// A maker's words are the same under any tokenizer, and cannot be derived again from its bodies.
		s.layout.sections[slices.IndexFunc(s.layout.sections, func(e sectionEntry) bool { return e.name == termsSection })].version = words.Version
		byDoc := make([]*record.Record, s.Len())
		for _, r := range m.records(s.Len()) {
			doc, ok, err := lookup(s, r.ID)
			if !ok || err != nil {
				t.Fatalf("the file lacks %s, as it would if the maker had changed: %v", r.ID, err)
			}
			byDoc[doc] = r
		}
		a.add(s, byDoc)
		checkDocs(t, s, byDoc)
		m.Rand = newMaker(seed).Rand
		a.write(m.records(300), s)
		a.deleteSome(m)
		for range 2 {
			for range 150 {
				q, p := m.query(byDoc)
				a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
			}
			a.merge(s)
		}
	}
}
