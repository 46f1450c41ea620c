package index

import (
	"archive/zip"
	"io/fs"
	"slices"
	"testing"

	"tidewater/internal/model/record"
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
			for range 100 {
				q, p := m.query(all)
				a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
			}
			a.merge(a.parts[0].Source.(*Segment))
		}
	}
}
