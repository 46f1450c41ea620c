package index

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"reflect"
	"testing"

	"tidewater/internal/model/record"
	keys "tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

func TestKeysFromPostingsCoverThoseOfTheLiveRecordsAndNoOthers(t *testing.T) {
	for seed := range uint64(20) {
		a := new(archive)
		s, without := must(openBytes(a.write(newMaker(seed).parsed(500), nil))), Bitmap{}
		var live []*record.Record
		for doc, r := range a.records[0] {
			if doc%3 == 0 {
				without = without.With(uint32(doc))
			} else {
				live = append(live, r)
			}
		}
		var got map[keys.Key]*keys.Entry
		source := Part{Source: s, Deleted: without}.Summary()
		if err := source.Runs(0, func(run keys.Run) error { got = entrytest.Entries(run); return nil }); err != nil || source.Scan == nil {
			t.Fatalf("seed %d: it was not scanned: %v", seed, err)
		}
		for key, want := range entrytest.Entries(entrytest.Run(live)) {
			have := got[key]
			if delete(got, key); have != nil {
				want.Neighbours = want.Neighbours.Union(have.Neighbours) // a word beside a shared position may have more
			}
			if !reflect.DeepEqual(have, want) {
				t.Fatalf("seed %d: got %+v, want %+v", seed, have, want)
			}
		}
		if len(got) > 0 {
			t.Fatalf("seed %d: %d keys are of no live record", seed, len(got))
		}
	}
}

func TestTheSummaryThatAReleaseStoredIsDerivedByteForByte(t *testing.T) {
	cluster := must(zip.OpenReader("../../../cmd/tidewater/testdata/releases/0.3.0-dev.2.zip"))
	defer cluster.Close()
	s := must(openBytes(must(fs.ReadFile(cluster, "a0000/data/store/00000003.seg"))))
	if got, want := must(s.derive(summarySection)), must(readAll(s.Section(summarySection.Name, summarySection.Version))); !bytes.Equal(got, want) {
		t.Errorf("%d bytes were derived from %d records, which differ from the %d stored", len(got), s.Len(), len(want))
	}
}
